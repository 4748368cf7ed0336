#include "transfer/stream_sender.h"

#include "base/logging.h"

namespace ftnat::transfer {

void StreamSender::start_stream(std::unique_ptr<group::BulkChannel> channel, RunningSnapshot& snapshot) {
  const std::lock_guard guard(mutex_);
  new_channel_.swap(channel);  // The earlier one is closed outside the lock.
  snapshot_ = &snapshot;
  wake();
}

void StreamSender::end_scan() {
  const std::lock_guard guard(mutex_);
  snapshot_ = nullptr;
}

MonotonicNs StreamSender::measure_scan_stall_ns(MonotonicNs now_ns) {
  const std::uint64_t count = scan_count_.get();
  const MonotonicNs stall_ns = scan_detector_.measure_stall_ns(now_ns);
  return count % 2 == 1 ? stall_ns : 0;
}

MonotonicNs StreamSender::step(MonotonicNs now_ns) {
  std::unique_lock lock(mutex_);
  std::unique_ptr<group::BulkChannel> new_channel = std::move(new_channel_);
  // The receiver may leave a stream unread until the first channel has ended.
  if (snapshot_ != nullptr || new_channel) timeout_.restart();
  lock.unlock();
  if (new_channel) channel_ = std::move(new_channel);
  if (const auto next_step_ns = channel_ ? advance_stream(now_ns) : std::nullopt) return *next_step_ns;
  channel_.reset();
  buffer_ = std::vector<std::uint8_t>();
  return MonotonicNs{INT64_MAX};
}

std::optional<MonotonicNs> StreamSender::advance_stream(MonotonicNs now_ns) try {
  if (!channel_->try_flush()) {
    timeout_.check_progress(*channel_, now_ns);
    return now_ns + kTransferPollIntervalNs;
  }
  std::unique_lock lock(mutex_);
  if (snapshot_ == nullptr || new_channel_) return std::nullopt;
  scan_count_.add();
  const Bytes chunk = snapshot_->scan_rows_chunk(buffer_);
  scan_count_.add();
  lock.unlock();
  if (chunk.empty()) return std::nullopt;
  const bool is_sent = channel_->try_send(chunk);
  FTNAT_ASSERT(is_sent);
  return now_ns;
} catch (const std::runtime_error& error) {
  scan_count_.add(scan_count_.get() % 2);
  log_debug("an extra stream to a peer failed: {}", error.what());
  return std::nullopt;
}

void StreamSender::wait_for_work(MonotonicNs timeout_ns) {
  if (!channel_) return Task::wait_for_work(timeout_ns);
  channel_->wait_until_ready(timeout_ns);
}

}  // namespace ftnat::transfer

#include "node/disk_log_writer.h"

#include "nat/records.h"

namespace ftnat {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{96} << 20;
constexpr std::chrono::milliseconds kIdleInterval(50);

}  // namespace

DiskLogWriter::DiskLogWriter(DiskStore& store, Options options)
    : store_(store), options_(std::move(options)) {
  queued_bytes_.reserve(kMaxQueuedBytes);
  written_bytes_.reserve(kMaxQueuedBytes);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    configure_thread("disk-log", {});
    while (!stop_token.stop_requested()) {
      wakeup_.wait_for(kIdleInterval);
      const auto start_time = std::chrono::steady_clock::now();
      try {
        write_queued_batches();
      } catch (const std::system_error& error) {
        options_.on_error(error);
      }
      std::this_thread::sleep_until(start_time + options_.sync_interval);
    }
  });
}

// The queue stays consecutive. The store detects the gap before it.
void DiskLogWriter::queue_batches(std::span<const BatchView> batches, std::uint64_t history) {
  {
    const std::lock_guard guard(mutex_);
    if (std::exchange(queued_history_, history) != history) queued_bytes_.clear();
    for (const BatchView batch : batches) {
      if (queued_bytes_.size() + batch.get_bytes().size() > kMaxQueuedBytes) queued_bytes_.clear();
      append_state_records(batch, queued_bytes_);
      queued_last_batch_ = batch.get_header().position.batch;
    }
  }
  wakeup_.signal();
}

void DiskLogWriter::write_queued_batches() {
  written_bytes_.clear();
  std::unique_lock lock(mutex_);
  written_bytes_.swap(queued_bytes_);
  const std::uint64_t history = queued_history_;
  const BatchIndex last_batch = queued_last_batch_;
  lock.unlock();
  if (written_bytes_.empty() || is_paused_) return;
  store_.append_log(history, written_bytes_, last_batch);
  store_.sync_log();
  durable_batch_ = store_.get_durable_batch(history);
  durable_history_ = history;
  options_.on_sync();
}

}  // namespace ftnat

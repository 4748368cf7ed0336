#include "replica/disk_log_writer.h"

#include "base/clock.h"
#include "nat/records.h"

namespace ftnat::replica {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{96} << 20;
constexpr std::chrono::milliseconds kIdleInterval(50);
constexpr MonotonicNs kSlowWriteNs = 100'000'000;

}  // namespace

DiskLogWriter::DiskLogWriter(recovery::DiskStore& store, Options options)
    : store_(store), options_(std::move(options)) {
  queued_bytes_.reserve(kMaxQueuedBytes);
  written_bytes_.reserve(kMaxQueuedBytes);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    configure_thread("disk-log", {});
    const std::stop_callback end_interval(stop_token, [this] { awaited_batch_.signal(); });
    while (!stop_token.stop_requested()) {
      if (!wakeup_.wait_for(kIdleInterval)) continue;
      const auto start_time = std::chrono::steady_clock::now();
      try {
        write_queued_batches();
      } catch (const std::system_error& error) {
        options_.on_error(error);
      }
      write_start_ns_.set(0);
      awaited_batch_.wait_for(std::chrono::duration_cast<std::chrono::microseconds>(
          start_time + options_.sync_interval - std::chrono::steady_clock::now()));
    }
  });
}

// The queue stays consecutive. The store detects the gap before it.
void DiskLogWriter::queue_batches(std::span<const log::BatchView> batches, std::uint64_t log_id) {
  bool is_awaited = false;
  {
    const std::lock_guard guard(mutex_);
    if (std::exchange(queued_log_id_, log_id) != log_id) queued_bytes_.clear();
    for (const log::BatchView batch : batches) {
      if (queued_bytes_.size() + batch.get_bytes().size() > kMaxQueuedBytes) queued_bytes_.clear();
      is_awaited |= nat::append_state_records(batch, queued_bytes_, options_.keeps_counts);
      queued_last_batch_ = batch.get_header().position.batch;
    }
  }
  wakeup_.signal();
  if (is_awaited) awaited_batch_.signal();
}

void DiskLogWriter::write_queued_batches() {
  written_bytes_.clear();
  std::unique_lock lock(mutex_);
  written_bytes_.swap(queued_bytes_);
  const std::uint64_t log_id = queued_log_id_;
  const BatchIndex last_batch = queued_last_batch_;
  lock.unlock();
  if (written_bytes_.empty() || is_paused_) return;
  write_start_ns_.set(get_monotonic_ns());
  store_.append_log(log_id, written_bytes_, last_batch);
  store_.sync_log();
  options_.on_sync();
}

MonotonicNs DiskLogWriter::get_write_duration_ns() const {
  const MonotonicNs start_ns = write_start_ns_.get();
  return start_ns == 0 ? 0 : get_monotonic_ns() - start_ns;
}

bool DiskLogWriter::is_current(std::uint64_t log_id) const {
  return !is_paused_ && get_durable_batch(log_id) != 0 && !store_.has_log_gap() &&
         get_write_duration_ns() < kSlowWriteNs;
}

}  // namespace ftnat::replica

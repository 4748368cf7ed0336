// The thread that writes and syncs a node's committed log as it arrives. By default nothing waits for it: if
// the disk is slow or full, the log on disk gets a gap, which the next snapshot repairs.
#pragma once

#include <thread>

#include "base/event.h"
#include "recovery/disk_store.h"

namespace ftnat::replica {

class DiskLogWriter {
 public:
  struct Options {
    // The least time between the starts of two syncs, unless a packet waits for a queued batch. A longer one
    // saves I/O, and a power loss loses more.
    std::chrono::microseconds sync_interval;
    // The thread calls these two.
    std::function<void()> on_sync;
    std::function<void(const std::system_error&)> on_error;
    // Otherwise traffic counts reach the disk with snapshots only.
    bool keeps_counts = false;
  };

  DiskLogWriter(recovery::DiskStore& store, Options options);
  void stop_thread() { thread_ = {}; }

  // Queues the state records of `batches`.
  void queue_batches(std::span<const log::BatchView> batches, std::uint64_t log_id);
  // While it is paused it discards the batches. Returns the previous value.
  bool set_paused(bool is_paused) { return is_paused_.exchange(is_paused); }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // The next three take no lock. `log_id` is the node's current one.
  [[nodiscard]] BatchIndex get_durable_batch(std::uint64_t log_id) const {
    return store_.get_durable_batch(log_id);
  }
  // How long the running write and sync have taken so far, or 0.
  [[nodiscard]] MonotonicNs get_write_duration_ns() const;
  // Whether a batch that is queued now would soon be durable: the disk has a snapshot of `log_id` and the
  // log since, and responds.
  [[nodiscard]] bool is_current(std::uint64_t log_id) const;

 private:
  void write_queued_batches();

  recovery::DiskStore& store_;
  const Options options_;

  std::mutex mutex_;  // Covers the next three.
  std::vector<std::uint8_t> queued_bytes_;
  std::uint64_t queued_log_id_ = 0;
  BatchIndex queued_last_batch_ = 0;

  std::vector<std::uint8_t> written_bytes_;
  std::atomic<bool> is_paused_{false};
  Relaxed<MonotonicNs> write_start_ns_;  // 0 between writes.
  Event wakeup_;
  Event awaited_batch_;  // Ends the sync interval.
  std::jthread thread_;
};

}  // namespace ftnat::replica

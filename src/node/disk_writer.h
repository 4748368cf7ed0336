// The thread that writes a node's committed log and its periodic snapshots to disk. Nothing waits for it: if
// the disk is slow or full, the copy on disk falls behind and the next snapshot repairs it.
#pragma once

#include "node/snapshot_source.h"

namespace ftnat {

class DiskWriter {
 public:
  DiskWriter(DiskStore& store, SnapshotSource& source, LogFollower& follower, NodeIndex self,
             std::uint32_t snapshot_interval_s);

  // Queues the state records of `batches`. Traffic counts reach the disk with snapshots only.
  void queue_batches(std::span<const BatchView> batches, std::uint64_t history);
  // Stops the thread and writes a snapshot of the state, which no longer changes. Throws std::runtime_error.
  void write_final_snapshot();

  [[nodiscard]] bool is_snapshot_running() const { return is_snapshot_running_; }
  // When the last snapshot was completed, or 0.
  [[nodiscard]] MonotonicNs get_last_snapshot_ns() const { return last_snapshot_ns_.get(); }
  // The last disk error, until a snapshot succeeds.
  [[nodiscard]] std::string get_error() const;

 private:
  void run(const std::stop_token& stop_token);
  void write_queued_batches();
  [[nodiscard]] bool is_snapshot_due() const;
  void write_snapshot(const std::stop_token& stop_token, bool waits_for_commit);
  void set_error(std::string error);

  DiskStore& store_;
  SnapshotSource& source_;
  LogFollower& follower_;
  NodeIndex self_;
  MonotonicNs snapshot_interval_ns_;

  mutable std::mutex mutex_;  // Covers the next four.
  std::vector<std::uint8_t> queued_bytes_;
  std::uint64_t queued_history_ = 0;
  BatchIndex queued_last_batch_ = 0;
  std::string error_;

  std::atomic<bool> has_log_gap_{false};
  std::atomic<bool> is_snapshot_running_{false};
  Relaxed<MonotonicNs> last_snapshot_ns_;
  std::vector<std::uint8_t> written_bytes_;
  std::uint64_t snapshot_history_ = 0;
  bool is_disk_full_ = false;
  MonotonicNs last_sync_ns_ = 0;
  MonotonicNs retry_time_ns_ = 0;
  std::jthread thread_;
};

}  // namespace ftnat

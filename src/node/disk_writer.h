// Keeps a node's state on disk: a thread that writes the periodic snapshots, and a DiskLogWriter for the log
// since. After a disk error the log is paused until the next snapshot.
#pragma once

#include "node/disk_log_writer.h"
#include "node/snapshot_source.h"
#include "telemetry/audit_trail.h"

namespace ftnat {

class DiskWriter {
 public:
  // With config.wait_for_disk, it wakes the link thread through `network` after each sync.
  DiskWriter(DiskStore& store, SnapshotSource& source, LogFollower& follower, NodeIndex self,
             const ReplicationConfig& config, PeerNetwork& network, AuditTrail* audit_trail);

  [[nodiscard]] DiskLogWriter& get_log() { return log_; }
  // Stops the threads and writes a snapshot of the state, which no longer changes. Throws std::runtime_error.
  void write_final_snapshot();

  [[nodiscard]] bool is_snapshot_running() const { return is_snapshot_running_; }
  // When the last snapshot was completed, or 0.
  [[nodiscard]] MonotonicNs get_last_snapshot_ns() const { return last_snapshot_ns_.get(); }
  // The last disk error, until a snapshot succeeds.
  [[nodiscard]] std::string get_error() const;

 private:
  void run(const std::stop_token& stop_token);
  void handle_error(const std::system_error& error);
  [[nodiscard]] bool is_snapshot_due() const;
  void write_snapshot(const std::stop_token& stop_token, bool waits_for_commit);
  void set_error(std::string error);

  DiskStore& store_;
  SnapshotSource& source_;
  LogFollower& follower_;
  AuditTrail* audit_trail_;  // Null if disabled.
  NodeIndex self_;
  MonotonicNs snapshot_interval_ns_;

  mutable std::mutex error_mutex_;
  std::string error_;
  std::atomic<bool> is_disk_full_{false};
  std::atomic<bool> is_snapshot_running_{false};
  Relaxed<MonotonicNs> last_snapshot_ns_;
  std::uint64_t snapshot_history_ = 0;
  MonotonicNs retry_time_ns_ = 0;
  DiskLogWriter log_;
  std::jthread thread_;
};

}  // namespace ftnat

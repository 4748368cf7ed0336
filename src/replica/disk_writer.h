// Keeps a node's state on disk: a thread that writes the periodic snapshots, and a DiskLogWriter for the log
// since. After a disk error the log is paused. Once the disk works again the log resumes, and a snapshot
// covers the gap.
//
// A restart restores audit records from the log, so no log is removed or replaced by a snapshot before the
// audit trail has synced its records.
#pragma once

#include "audit/audit_trail.h"
#include "replica/disk_log_writer.h"
#include "replica/snapshot_source.h"

namespace ftnat::replica {

class DiskWriter {
 public:
  // With config.wait_for_disk, it wakes the link thread through `network` after each sync.
  DiskWriter(recovery::DiskStore& store, SnapshotSource& source, LogFollower& follower, NodeIndex self,
             const config::ReplicationConfig& config, group::PeerNetwork& network,
             audit::AuditTrail* audit_trail);

  [[nodiscard]] DiskLogWriter& get_log() { return log_; }
  // Stops the threads and writes a snapshot of the state, which no longer changes. Throws std::runtime_error.
  void write_final_snapshot();

  // The batch that the state must reach before a snapshot can cover the gap in the log on disk.
  [[nodiscard]] BatchIndex get_required_batch() const;
  // When the last snapshot was completed, or 0.
  [[nodiscard]] MonotonicNs get_last_snapshot_ns() const { return last_snapshot_ns_.get(); }
  // The last disk error, until a snapshot succeeds; or that the disk hangs.
  [[nodiscard]] std::string get_error() const;

 private:
  void run(const std::stop_token& stop_token);
  void handle_error(const std::system_error& error);
  [[nodiscard]] bool is_snapshot_due() const;
  void resume_log(const std::stop_token& stop_token);
  void free_disk_space(const std::stop_token& stop_token);
  void write_snapshot(const std::stop_token& stop_token);
  // Scans the state into the store's unfinished snapshot.
  SnapshotSource::Result write_chunks(const std::stop_token& stop_token);
  // Throws SnapshotError if the node is stopping or has left `log_id`.
  void check_snapshot(const std::stop_token& stop_token, std::uint64_t log_id) const;
  // Throws std::system_error if the audit trail cannot be written.
  void flush_audit_trail(const std::stop_token& stop_token);
  void set_error(std::string error);

  recovery::DiskStore& store_;
  SnapshotSource& source_;
  LogFollower& follower_;
  audit::AuditTrail* audit_trail_;  // Null if disabled.
  NodeIndex self_;
  MonotonicNs snapshot_interval_ns_;

  mutable std::mutex error_mutex_;
  std::string error_;
  std::atomic<bool> is_disk_full_{false};
  Relaxed<MonotonicNs> last_snapshot_ns_;
  Relaxed<BatchIndex> discarded_batch_;  // The last one that the paused log may have discarded.
  std::uint64_t snapshot_log_id_ = 0;    // 0 if a snapshot is needed whatever the log_id.
  bool buffers_chunks_ = false;          // The disk was too slow for the last scan.
  DiskLogWriter log_;
  std::jthread thread_;
};

}  // namespace ftnat::replica

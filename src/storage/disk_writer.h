// The task that writes a node's periodic snapshots to its disk. It owns the DiskLogWriter, a second task, for
// the log since the last snapshot. After a disk error the log is paused. Once the disk works again the log
// resumes with the batches that it has kept, and a snapshot covers any gap and replaces the torn files.
//
//   After an error:  kIdle --> kResumingLog --> kIdle
//   A snapshot:      kIdle --> kScanning --> kWritingBuffer --> kAwaitingCommit --> kFinishing --> kIdle
//   During a fetch:  kIdle --> kCopying --> kAwaitingCommit --> kFinishing --> kIdle
//   A clean stop:    kFlushingAudit --> kScanning --> kWritingBuffer --> kStopped
//
// A full disk is no error while the reserve lasts (recovery/space_reserve.h): the log continues, and early
// snapshots keep it short. No file is removed before a snapshot that supersedes it is synced.
//
// A restart restores audit records from the log, so a snapshot replaces the log only once the audit trail has
// synced its records: kFlushingAudit, kResumingLog and kFinishing each wait for a flush first. While the
// trail fails, the log grows instead, and each snapshot starts with kFlushingAudit. One that cannot wait
// retains the old files (recovery/retained_state.h), unless there is no room for them.
#pragma once

#include <deque>

#include "audit/audit_cursor.h"
#include "audit/audit_sink.h"
#include "storage/disk_log_writer.h"
#include "storage/paced_snapshot_output.h"
#include "transfer/fetched_snapshot.h"
#include "transfer/snapshot_source.h"

namespace ftnat::storage {

class DiskWriter final : public Task {
 public:
  struct Options {
    NodeIndex self = 0;
    audit::AuditSink* audit_sink = nullptr;            // Null without a trail.
    const audit::AuditCursor* audit_cursor = nullptr;  // Saved with each snapshot.
    // With wait_for_disk, the DiskLogWriter calls it after each sync.
    std::function<void()> wake_link;
    std::size_t max_queued_log_bytes = DiskLogWriter::kDefaultMaxQueuedBytes;
    std::size_t min_sync_window_bytes = recovery::SyncPacer::kMinWindowBytes;
    std::size_t max_queued_fetch_bytes = 0;  // See FetchedSnapshot.
  };

  DiskWriter(const config::ReplicationConfig& config, recovery::DiskStore& store,
             transfer::SnapshotSource& source, const transfer::LogFollower& follower, const Clock& clock,
             const Options& options);

  // Throws std::runtime_error if the final snapshot fails, and otherwise never.
  MonotonicNs step(MonotonicNs now_ns) override;
  // For a clean stop, between two steps, once the state no longer changes and the DiskLogWriter no longer
  // runs. The next steps write a snapshot of the state, until has_final_snapshot().
  void begin_final_snapshot();
  [[nodiscard]] bool has_final_snapshot() const { return phase_ == Phase::kStopped; }

  // Any thread calls the remaining functions.
  [[nodiscard]] DiskLogWriter& get_log() { return log_; }
  [[nodiscard]] transfer::FetchedSnapshot& get_fetched_snapshot() { return fetched_snapshot_; }
  // The batch that the state must reach before a snapshot can cover the gap in the log on disk.
  [[nodiscard]] BatchIndex get_required_batch() const;
  // When the last snapshot was completed, or 0.
  [[nodiscard]] MonotonicNs get_last_snapshot_ns() const { return last_snapshot_ns_.get(); }
  // The last disk error, until a snapshot succeeds; or that the disk hangs or is full.
  [[nodiscard]] std::string get_error() const;

 private:
  enum class Phase : std::uint8_t {
    kIdle,
    kFlushingAudit,
    kResumingLog,
    kScanning,
    kCopying,
    kWritingBuffer,
    kAwaitingCommit,
    kFinishing,
    kStopped
  };
  struct AuditFlush {
    std::uint64_t ticket = 0;
    std::uint64_t error_count = 0;  // Of the audit trail, at the request.
    MonotonicNs deadline_ns = 0;
  };

  // Each of these does one step's work of its phase. Those with a result return false if they must wait.
  bool run_phase(MonotonicNs now_ns);
  bool start_attempt(MonotonicNs now_ns);
  bool flush_audit(MonotonicNs now_ns);
  bool resume_log(MonotonicNs now_ns);
  bool scan_chunk();
  bool copy_fetched_segment();
  void write_buffered_chunk();
  bool await_commit();
  bool finish_snapshot(MonotonicNs now_ns);
  void publish_snapshot();

  [[nodiscard]] bool is_snapshot_due(MonotonicNs now_ns) const;
  [[nodiscard]] MonotonicNs get_snapshot_interval_ns() const;
  [[nodiscard]] bool needs_repair() const;
  // Whether the log has used its share of the disk, so that it can continue only after a snapshot.
  [[nodiscard]] bool is_log_too_long() const;
  [[nodiscard]] bool needs_audit_flush() const;
  [[nodiscard]] bool can_retain_log() const;
  void update_reserve(MonotonicNs now_ns);
  void probe_disk(MonotonicNs now_ns);
  bool defers_first_snapshot(MonotonicNs now_ns);
  void start_snapshot();
  // Returns false if the node is fetching no snapshot that it can copy.
  bool start_copy();
  // Returns whether the fetch has ended, and then sets snapshot_log_id_.
  bool confirm_copy();
  // Whether the fetch has continued with an increment, so that the log does not extend the copy.
  [[nodiscard]] bool is_outdated_copy() const;
  // Throws SnapshotError if the node has left the log of the unfinished snapshot.
  void check_log_id() const;
  // Requests a flush unless one is pending, and returns whether it has completed. If the audit trail cannot
  // be written, it throws std::runtime_error if needs_audit_flush(), and otherwise returns true.
  bool poll_audit_flush(MonotonicNs now_ns);
  void abandon_attempt();
  void schedule_retry();
  void report_error(const std::runtime_error& error);
  void handle_error(const std::system_error& error);
  void set_error(std::string error);

  recovery::DiskStore& store_;
  transfer::SnapshotSource& source_;
  const replica::ReplicaState& state_;
  const replica::CommitDispatcher& dispatcher_;
  const Clock& clock_;
  PacedSnapshotOutput output_;
  audit::AuditSink* const audit_sink_;
  const audit::AuditCursor* const audit_cursor_;
  const NodeIndex self_;
  const MonotonicNs snapshot_interval_ns_;

  Phase phase_ = Phase::kIdle;
  bool is_final_ = false;
  MonotonicNs attempt_start_ns_ = 0;           // When the task last left kIdle.
  std::size_t attempt_bytes_ = 0;              // Scanned since then.
  MonotonicNs retry_time_ns_ = 0;              // No snapshot starts until then.
  MonotonicNs next_resume_ns_ = 0;             // A paused log stays paused until then.
  std::optional<MonotonicNs> first_probe_ns_;  // Since the log last resumed.
  bool has_failed_snapshot_ = false;           // Since the last one that succeeded.
  std::optional<AuditFlush> audit_flush_;
  std::optional<MonotonicNs> first_snapshot_ns_;  // See defers_first_snapshot().
  std::uint64_t stored_log_id_ = 0;  // Of the last snapshot; 0 if a snapshot is needed whatever the log ID.
  bool has_audit_error_ = false;     // The last flush failed.
  bool is_first_interval_ = false;   // The last snapshot was neither periodic nor fetched.
  recovery::ReserveStatus reserve_;
  std::uint64_t snapshot_bytes_ = 0;  // The estimated size of the next full snapshot.
  MonotonicNs next_reserve_update_ns_ = 0;
  MonotonicNs next_file_check_ns_ = 0;
  // DiskLogWriter::get_total_bytes() at the start of the last finished snapshot.
  std::uint64_t superseded_log_bytes_ = 0;

  // The unfinished snapshot.
  std::uint64_t snapshot_log_bytes_ = 0;
  std::unique_ptr<transfer::RunningSnapshot> scan_;
  recovery::SnapshotInfo snapshot_info_;
  std::uint64_t snapshot_log_id_ = 0;
  // A scan that waits for a slow disk is outrun by the writers, and would be so every time. The next one goes
  // to buffered_chunks_ first.
  bool buffers_chunks_ = false;
  std::deque<std::vector<std::uint8_t>> buffered_chunks_;
  bool is_copy_ = false;  // Of fetched_snapshot_.
  std::unique_ptr<transfer::FetchedSnapshot::Segment> copied_segment_;

  // Shared with the DiskLogWriter's steps and with other threads.
  mutable std::mutex error_mutex_;
  std::string error_ GUARDED_BY(error_mutex_);
  std::string full_disk_warning_ GUARDED_BY(error_mutex_);
  Relaxed<MonotonicNs> last_snapshot_ns_;
  Relaxed<BatchIndex> discarded_batch_;  // The last one that the paused log may have discarded.
  transfer::FetchedSnapshot fetched_snapshot_;
  DiskLogWriter log_;
};

}  // namespace ftnat::storage

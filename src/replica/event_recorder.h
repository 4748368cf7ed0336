// Extracts the NAT events of each committed batch, and reports them to the audit trail and the exporter.
#pragma once

#include "audit/audit_cursor.h"
#include "audit/audit_sink.h"
#include "audit/connection_store.h"
#include "audit/event_exporter.h"
#include "nat/record_index.h"
#include "nat/state/state.h"

namespace ftnat::replica {

// One thread at a time calls the functions that are not const.
class EventRecorder {
 public:
  // audit_sink, event_exporter and connection_store are null if disabled. get_last_wall_time_ms() starts at
  // last_wall_time_ms.
  EventRecorder(const nat::NatState& rows, audit::AuditSink* audit_sink, audit::EventExporter* event_exporter,
                WallTimeMs last_wall_time_ms = 0, audit::ConnectionStore* connection_store = nullptr);

  // `batch` is committed, and follows the last one or the position of skip_to().
  void record_batch(log::BatchView batch, const nat::RecordIndex& index = {});
  // `batch` is the next one, but may never commit, or only by a recovery. It is reported with a later batch.
  // was_committed: it is from the log on disk.
  void hold_batch(log::BatchView batch, bool was_committed = false);
  // `header` is of the last held batch or of the next one, and is committed.
  void record_held_batches(const log::BatchHeader& header);
  // The next batch follows `position`, which is of a peer's snapshot or of this node's saved state.
  void skip_to(LogPosition position, bool is_from_disk = false);
  // The next batch follows that of `header`, which is from the log on disk. An earlier process has reported
  // it, and every batch before it.
  void resume_after(const log::BatchHeader& header);
  // See AuditCursor::adopt_held_batches(). It also stores their connection records.
  void adopt_held_batches(Bytes encoded_cursor);
  // Tells the audit trail, if it does not know yet, that the batches belong to the group of the rows' policy,
  // and the connection store which subscribers that logs.
  void identify_group(bool is_from_disk) { identify_group(rows_, is_from_disk); }
  void identify_group(const nat::NatState& rows, bool is_from_disk);
  // Only the primary exports to the collectors.
  void set_primary(bool is_primary);
  // This node is about to begin `epoch` of `history`. It then exports every allocation if is_recovery, or if
  // the list of the history's last recovery was lost with its winner. Any thread may call it, while nothing
  // writes the rows.
  void prepare_epoch(Epoch epoch, bool is_recovery, const log::History& history);

  // To save it with a snapshot, and to restore it before the first skip_to().
  [[nodiscard]] audit::AuditCursor& get_cursor() { return cursor_; }
  [[nodiscard]] std::uint64_t get_max_branch_id() const { return cursor_.get_max_branch_id(); }
  // When the last recorded batch was sealed, or 0.
  [[nodiscard]] WallTimeMs get_last_wall_time_ms() const { return last_wall_time_ms_.get(); }
  // The same, or until a batch is recorded the approximate time of the loaded snapshot.
  [[nodiscard]] WallTimeMs estimate_commit_time_ms() const {
    const WallTimeMs time_ms = get_last_wall_time_ms();
    return time_ms != 0 ? time_ms : snapshot_time_ms_;
  }
  // Before any other thread runs.
  void set_snapshot_time(WallTimeMs time_ms) { snapshot_time_ms_ = time_ms; }
  // The last policy batch recorded since skip_to(), or 0.
  [[nodiscard]] BatchIndex get_last_policy_batch() const { return last_policy_batch_; }
  // The last batch since skip_to() whose events and connection records have been passed on, or 0.
  [[nodiscard]] BatchIndex get_last_reported_batch() const {
    return last_reported_batch_.load(std::memory_order_acquire);  // Acquire: those calls.
  }

 private:
  void record_connections(log::BatchView batch, const nat::RecordIndex& index, bool is_committed);
  void set_logging_settings(const nat::NatSettings& settings);
  void forget_logging_settings();
  void report_events(const log::BatchHeader& header, std::span<const nat::NatEvent> events);
  void report_recovered_allocations(const log::BatchHeader& header);
  [[nodiscard]] audit::QuotaLimits get_quota_limits() const;

  const nat::NatState& rows_;
  audit::AuditSink* const audit_sink_;
  audit::EventExporter* const event_exporter_;
  audit::ConnectionStore* const connection_store_;
  std::vector<nat::ConnectionEvent> connection_events_;  // Of one batch.
  bool has_logged_class_ = false;
  bool has_logging_settings_ = true;      // Those of the next batch are known. A log begins with a policy.
  BatchIndex last_connection_batch_ = 0;  // Of record_connections() or skip_to().
  audit::AuditCursor cursor_;
  std::vector<nat::NatEvent> events_;  // Of one batch; kept for its capacity.
  Relaxed<WallTimeMs> last_wall_time_ms_;
  WallTimeMs snapshot_time_ms_ = 0;
  std::atomic<BatchIndex> last_policy_batch_{0};
  std::atomic<BatchIndex> last_reported_batch_{0};
  std::mutex recovery_mutex_;
  Relaxed<Epoch> recovery_epoch_;  // Its first batch reports the list. Changed under recovery_mutex_.
  WallTimeMs recovery_time_ms_ GUARDED_BY(recovery_mutex_) = 0;
  std::vector<nat::NatEvent> recovered_allocations_ GUARDED_BY(recovery_mutex_);
};

}  // namespace ftnat::replica

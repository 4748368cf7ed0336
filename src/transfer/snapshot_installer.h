// Moves a replica's rows to a snapshot of the primary, in place of replaying the log up to its cut.
//
//   A node without usable rows:  try_reset(), ReplicaState::write_rows() for each chunk, adopt_state()
//   A node with a lost tail:     try_truncate(), which usually makes the snapshot unnecessary
//   A cold replica, periodically: get_held_snapshot() as the base of an increment, compare_snapshot(),
//   update_state()
#pragma once

#include "recovery/snapshot_diff.h"
#include "replica/commit_dispatcher.h"
#include "replica/replay_driver.h"

namespace ftnat::transfer {

// The link task calls try_reset() and try_truncate(), and the task that fetches snapshots calls the rest.
class SnapshotInstaller {
 public:
  SnapshotInstaller(nat::NatState& rows, const log::BatchLog& log, replica::ReplicaState& state,
                    replica::ReplayDriver& replay, replica::CommitDispatcher& dispatcher)
      : rows_(rows), log_(log), state_(state), replay_(replay), dispatcher_(dispatcher), diff_(rows) {}

  // Invalidates the rows and empties the log, so that it ends at `position`. Returns the new log ID; or
  // nothing, without blocking, if another task is reading the log.
  std::optional<std::uint64_t> try_reset(LogPosition position);
  // The same for rows that storage::LogTailFetcher will advance to `position`. The log ID stays.
  bool try_begin_extension(LogPosition position);
  // For that task: validates those rows, unless they have been given up. Returns false, and must be repeated,
  // while the log ends at `position`: no ready state lacks the first batch of its recovery.
  bool try_finish_extension(std::uint64_t log_id, recovery::StatePosition position);
  // Removes the uncommitted batches after last_batch from the log, and has their changes undone. If they
  // cannot be, it marks the state as missing instead. Returns false, without blocking, if another task is
  // reading the log.
  bool try_truncate(BatchIndex last_batch);
  // Validates the rows that write_rows() has loaded and linked, once the log has reached their cut. Returns
  // false if the snapshot does not fit the log or the node's role any more. audit_cursor came with it.
  // slot_layout_id is log_id by default.
  bool adopt_state(std::uint64_t log_id, const recovery::SnapshotInfo& info, Bytes audit_cursor = {},
                   std::optional<std::uint64_t> slot_layout_id = {});
  void report_failed_fetch(std::uint64_t log_id);

  // The info of the primary's snapshot that equals the rows, on which the next one can build.
  [[nodiscard]] std::optional<recovery::SnapshotInfo> get_held_snapshot();
  // Only reads the rows, so neither a takeover nor the workers wait for it. `snapshot` must outlive the next
  // update_state(). Throws SnapshotError if it is invalid.
  void compare_snapshot(Bytes snapshot);
  // Moves the rows to that snapshot, once the log has reached its cut. Returns false if it does not fit the
  // log, the rows or the node's role any more.
  bool update_state(std::uint64_t log_id);

 private:
  [[nodiscard]] bool can_install(std::uint64_t log_id, const recovery::SnapshotInfo& info) const;
  [[nodiscard]] bool holds_last_snapshot() const;

  const nat::NatState& rows_;
  const log::BatchLog& log_;
  replica::ReplicaState& state_;
  replica::ReplayDriver& replay_;
  replica::CommitDispatcher& dispatcher_;
  recovery::SnapshotDiff diff_;
  // The rows' position and count of lost tails before the comparison.
  std::optional<std::pair<LogPosition, std::uint64_t>> compared_version_;
  // The last one installed since the log's reset.
  std::optional<recovery::SnapshotInfo> last_snapshot_ GUARDED_BY(state_.get_step_mutex());
};

}  // namespace ftnat::transfer

#include "transfer/snapshot_installer.h"

namespace ftnat::transfer {

std::optional<std::uint64_t> SnapshotInstaller::try_reset(LogPosition position) {
  const std::unique_lock lock(state_.get_step_mutex(), std::try_to_lock);
  if (!lock || !dispatcher_.try_reset_log(position, [&] { state_.reset(position); })) return std::nullopt;
  last_snapshot_.reset();
  return state_.get_identity().log_id;
}

bool SnapshotInstaller::try_begin_extension(LogPosition position) {
  const std::unique_lock lock(state_.get_step_mutex(), std::try_to_lock);
  return lock && dispatcher_.try_extend_log(position, [&] { state_.begin_extension(position); });
}

bool SnapshotInstaller::try_finish_extension(std::uint64_t log_id, recovery::StatePosition position) {
  const std::lock_guard guard(state_.get_step_mutex());
  if (log_id != state_.get_identity().log_id || state_.get_status() != group::StateStatus::kLoading)
    return true;
  if (log_.get_last_batch() == position.position.batch) return false;
  state_.finish_extension(position);
  replay_.publish_lag();
  replay_.wake();
  return true;
}

bool SnapshotInstaller::try_truncate(BatchIndex last_batch) {
  const std::unique_lock lock(state_.get_step_mutex(), std::try_to_lock);
  if (!lock) return false;
  const auto policy = rows_.share_policy();
  if (last_batch < state_.get_undo_limit() ||
      (policy && last_batch < policy->get_batch() && !rows_.policy_undo.can_undo(*policy, last_batch))) {
    state_.mark_missing();
    return true;
  }
  const auto retreat_rows = [&] {
    if (last_batch < state_.get_applied_batch()) state_.retreat_to(log_.get_position());
  };
  if (!dispatcher_.try_truncate_log(last_batch, retreat_rows)) return false;
  replay_.wake();
  return true;
}

bool SnapshotInstaller::can_install(std::uint64_t log_id, const recovery::SnapshotInfo& info) const {
  const BatchIndex cut = info.position.batch;
  return log_id == state_.get_identity().log_id && state_.is_following() && !state_.has_lost_tail() &&
         cut > state_.get_applied_batch() && cut <= log_.get_last_batch() &&
         log_.get_batch(cut).get_header().position == info.position;
}

bool SnapshotInstaller::holds_last_snapshot() const {
  return state_.is_following() && state_.has_valid_rows() && last_snapshot_ &&
         last_snapshot_->position == state_.get_position().position;
}

bool SnapshotInstaller::adopt_state(std::uint64_t log_id, const recovery::SnapshotInfo& info,
                                    Bytes audit_cursor, std::optional<std::uint64_t> slot_layout_id) {
  const std::lock_guard guard(state_.get_step_mutex());
  if (!can_install(log_id, info) || info.base_batch != 0) return false;
  dispatcher_.skip_folding_to(info.position.batch);
  dispatcher_.adopt_held_batches(audit_cursor);  // Before this node can make a batch commit.
  state_.adopt_rows({info.position, info.group_time_ms}, slot_layout_id.value_or(log_id));
  last_snapshot_ = info;
  replay_.publish_lag();
  replay_.wake();
  return true;
}

void SnapshotInstaller::report_failed_fetch(std::uint64_t log_id) {
  const std::lock_guard guard(state_.get_step_mutex());
  if (log_id == state_.get_identity().log_id) state_.mark_missing();
}

std::optional<recovery::SnapshotInfo> SnapshotInstaller::get_held_snapshot() {
  const std::lock_guard guard(state_.get_step_mutex());
  return holds_last_snapshot() ? last_snapshot_ : std::nullopt;
}

void SnapshotInstaller::compare_snapshot(Bytes snapshot) {
  compared_version_.reset();
  std::unique_lock lock(state_.get_step_mutex());
  if (!state_.is_following() || state_.has_lost_tail()) return;
  const std::pair version(state_.get_position().position, state_.get_lost_tail_count());
  lock.unlock();
  diff_.compute(snapshot, replay_.get_update_threads().thread_count);
  compared_version_ = version;
}

bool SnapshotInstaller::update_state(std::uint64_t log_id) {
  const std::lock_guard guard(state_.get_step_mutex());
  const LogPosition start = state_.get_position().position;
  if (std::exchange(compared_version_, std::nullopt) != std::pair(start, state_.get_lost_tail_count()))
    return false;
  const recovery::SnapshotInfo& info = diff_.get_info();
  const bool has_base = info.base_batch == 0 || (holds_last_snapshot() && info.base_batch == start.batch &&
                                                 info.slot_layout_id == last_snapshot_->slot_layout_id);
  if (state_.get_status() != group::StateStatus::kReady || !can_install(log_id, info) || !has_base) {
    return false;
  }
  diff_.link_policy(log_, start.batch);
  // A running snapshot may still need the counters of its cut. Nothing is folded from here until the rows
  // advance, so the update is the counters' only writer.
  dispatcher_.fold_applied_batches();
  state_.begin_snapshot_update(/*is_full=*/info.base_batch == 0);
  const std::size_t change_count = diff_.count_changes();
  const bool is_consistent = diff_.apply([&]() -> const recovery::ReplayOptions& {
    replay_.report_update_step(change_count);
    return replay_.get_update_threads();
  });
  replay_.report_update_step(0);
  if (!is_consistent) {
    state_.discard("the rows of its snapshot contradict each other");
    return false;
  }
  dispatcher_.skip_folding_to(info.position.batch);
  state_.jump_to({info.position, info.group_time_ms});
  last_snapshot_ = info;
  replay_.publish_lag();
  dispatcher_.wake();  // It can release the log up to the cut.
  return true;
}

}  // namespace ftnat::transfer

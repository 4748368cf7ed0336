#include "replica/replica_state.h"

#include "base/logging.h"

namespace ftnat::replica {

ReplicaState::ReplicaState(const log::BatchLog& log, recovery::StatePosition start, std::uint64_t log_id,
                           RandomSource random)
    : log_(log),
      random_(std::move(random)),
      position_(start),
      position_batch_(start.position.batch),
      loaded_batch_(start.position.batch),
      copy_batch_(start.position.batch),
      undo_limit_(start.position.batch),
      log_id_(log_id),
      slot_layout_id_(random_()) {}

BatchIndex ReplicaState::get_applied_batch() const {
  // Read before the role: after a demotion the log has batches that the rows lack.
  const BatchIndex last_batch = log_.get_last_batch();
  return is_writing() ? last_batch : position_batch_.load();
}

void ReplicaState::run_between_steps(
    const std::function<void(std::optional<recovery::StatePosition>)>& function) {
  const std::lock_guard guard(step_mutex_);
  const bool has_position =
      is_following() && has_valid_rows_ && !has_lost_tail_ && position_.position.batch > 0;
  function(has_position ? std::optional(position_) : std::nullopt);
}

bool ReplicaState::read_rows(const StateIdentity& identity, const std::function<void()>& function) const {
  if (identity != get_identity()) return false;  // Before the lock too, so that readers cannot starve a load.
  const std::shared_lock lock(load_mutex_);
  if (identity != get_identity() || !has_valid_rows_) return false;
  function();
  return true;
}

bool ReplicaState::write_rows(std::uint64_t log_id, const std::function<void()>& function) {
  const std::lock_guard guard(load_mutex_);
  if (log_id != log_id_) return false;
  FTNAT_ASSERT(!has_valid_rows_);
  function();
  return true;
}

void ReplicaState::demote(std::optional<recovery::StatePosition> end) {
  if (end) {
    FTNAT_ASSERT(is_writing());
    advance_to(*end);
  }
  // A promotion may finish at any moment, and a lost tail must be marked before the role changes.
  for (Role role = role_; role != Role::kWriting;) {
    if (role_.compare_exchange_weak(role, Role::kFollowing)) return;
  }
  mark_lost_tail();
  role_ = Role::kFollowing;
}

void ReplicaState::mark_lost_tail() {
  for (std::atomic<BatchIndex>& kept_batch : kept_batches_)
    kept_batch = std::min(kept_batch.load(), position_batch_.load());
  has_lost_tail_ = true;
  ++lost_tail_count_;
}

void ReplicaState::retreat_to(LogPosition end) {
  FTNAT_ASSERT(is_following() && end.batch >= get_undo_limit() && end.batch < position_.position.batch);
  set_position({end, position_.group_time_ms});
  mark_lost_tail();
}

void ReplicaState::begin_snapshot_update(bool is_full) {
  if (is_full) copy_batch_ = log_.get_last_batch();
  ++snapshot_update_count_;
}

void ReplicaState::jump_to(recovery::StatePosition position) {
  undo_limit_ = position.position.batch;  // First: whoever sees the position sees this too.
  advance_to(position);
}

void ReplicaState::advance_to(recovery::StatePosition position) {
  FTNAT_ASSERT(position.position.batch >= position_.position.batch);
  FTNAT_ASSERT(position.position.batch <= log_.get_last_batch());
  set_position(position);
}

void ReplicaState::set_position(recovery::StatePosition position) {
  position_ = position;
  position_batch_ = position.position.batch;
}

bool ReplicaState::begin_promotion() {
  Role role = role_;
  return role == Role::kPromoting ||
         (role == Role::kPromotionRequested && role_.compare_exchange_strong(role, Role::kPromoting));
}

bool ReplicaState::finish_promotion() {
  FTNAT_ASSERT(has_valid_rows_);
  Role expected = Role::kPromoting;
  return role_.compare_exchange_strong(expected, Role::kWriting);
}

void ReplicaState::mark_ready() {
  FTNAT_ASSERT(has_valid_rows_);
  auto expected = group::StateStatus::kLoading;
  if (status_ == expected) status_.compare_exchange_strong(expected, group::StateStatus::kReady);
}

void ReplicaState::discard(std::string_view reason) {
  log_error("discarding the state: {}", reason);
  divergence_count_.add();
  invalidate_rows();
}

void ReplicaState::invalidate_rows() {
  has_valid_rows_ = false;
  mark_missing();
}

void ReplicaState::reset(LogPosition position) {
  FTNAT_ASSERT(is_following());
  reset_count_.add();
  has_valid_rows_ = false;
  has_lost_tail_ = false;
  undo_limit_ = position.batch;
  status_ = group::StateStatus::kLoading;
  log_id_ = random_();
  set_position({position});
}

void ReplicaState::begin_extension(LogPosition position) {
  FTNAT_ASSERT(is_following() && !has_lost_tail_);
  has_valid_rows_ = false;
  // A truncation of the next batch then makes the state missing, as it does after a fetch.
  undo_limit_ = position.batch + 1;
  status_ = group::StateStatus::kLoading;
  slot_layout_id_ = random_();
  set_position({position});
}

void ReplicaState::finish_extension(recovery::StatePosition position) {
  const std::lock_guard guard(load_mutex_);
  FTNAT_ASSERT(!has_valid_rows_);
  advance_to(position);
  loaded_batch_ = position.position.batch;
  copy_batch_ = log_.get_last_batch();
  has_valid_rows_ = true;
}

void ReplicaState::adopt_rows(recovery::StatePosition position, std::uint64_t slot_layout_id) {
  const std::lock_guard guard(load_mutex_);
  FTNAT_ASSERT(!has_valid_rows_);
  slot_layout_id_ = slot_layout_id;  // As in the copy of the fetched snapshot on disk.
  jump_to(position);
  loaded_batch_ = position.position.batch;
  copy_batch_ = log_.get_last_batch();
  has_valid_rows_ = true;
}

}  // namespace ftnat::replica

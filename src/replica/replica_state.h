// Says what a node's rows (its NatState) currently are, and who may read and write them.
//
// The rows are at a position of the log, or are invalid. Their writer depends on the role:
//
//   kFollowing --request_promotion()--> kPromotionRequested --begin_promotion()--> kPromoting
//       ^          ReplayDriver and SnapshotInstaller write, under get_step_mutex()    |
//       |                                                                      finish_promotion()
//       +--demote(), from any role-- kWriting: the workers and LogWriter write <-------+
//
// A demotion or a truncation leaves a *lost tail*: changes that the rows have and the log does not. The
// ReplayDriver undoes them before anything else.
//
// Atomics are sequentially consistent unless they are Relaxed. Lock order: the step mutex, CommitDispatcher's
// mutex, load_mutex_.
#pragma once

#include <shared_mutex>

#include "base/errors.h"
#include "base/hash.h"
#include "group/state_host.h"
#include "log/batch_log.h"
#include "recovery/disk_store.h"
#include "replica/step_mutex.h"

namespace ftnat::replica {

// Tells whether work that spans several locks still concerns the same rows.
struct StateIdentity {
  std::uint64_t log_id = 0;          // Changes when the log is reset.
  std::uint64_t slot_layout_id = 0;  // Changes when the state is fetched after a reset.
  bool operator==(const StateIdentity&) const = default;
};

// Changes whenever a connection may have moved to another slot.
struct SlotVersion {
  StateIdentity identity;
  std::uint64_t snapshot_update_count = 0;
  bool operator==(const SlotVersion&) const = default;
};

class ReplicaState {
 public:
  // The rows are valid and at `start`, where `log` ends. log_id lasts until the first reset().
  ReplicaState(const log::BatchLog& log, recovery::StatePosition start, std::uint64_t log_id,
               RandomSource random);

  // For any thread.
  [[nodiscard]] group::StateStatus get_status() const { return status_; }
  [[nodiscard]] StateIdentity get_identity() const { return {log_id_, slot_layout_id_}; }
  [[nodiscard]] SlotVersion get_slot_version() const { return {get_identity(), snapshot_update_count_}; }
  [[nodiscard]] bool has_valid_rows() const { return has_valid_rows_; }
  [[nodiscard]] bool is_following() const { return role_ == Role::kFollowing; }
  [[nodiscard]] bool is_writing() const { return role_ == Role::kWriting; }
  [[nodiscard]] bool has_lost_tail() const { return has_lost_tail_; }
  // Rises after has_lost_tail() has become true, and before a batch that replaces the tail commits.
  [[nodiscard]] std::uint64_t get_lost_tail_count() const { return lost_tail_count_; }
  // The snapshot with capture_index is about to choose its cut.
  void watch_cut(std::size_t capture_index) { kept_batches_[capture_index] = kMaxBatchIndex; }
  // Whether `cut` has been in a lost tail since watch_cut().
  [[nodiscard]] bool has_lost_cut(std::size_t capture_index, BatchIndex cut) const {
    return cut > kept_batches_[capture_index];
  }
  // The last batch of the log that the rows contain.
  [[nodiscard]] BatchIndex get_applied_batch() const;
  // The batch at which the rows were last loaded whole. Until it is released, none of them may be readable.
  [[nodiscard]] BatchIndex get_loaded_batch() const { return loaded_batch_; }
  // The end of the log when the rows were last replaced by a copy, from the disk or from a peer. 0 if they
  // have only followed the log.
  [[nodiscard]] BatchIndex get_copy_batch() const { return copy_batch_; }
  // The earliest batch to which the undo log can return the rows: that of the last snapshot that replaced
  // any.
  [[nodiscard]] BatchIndex get_undo_limit() const { return undo_limit_; }
  // The epoch at the end of the log when the commit index last rose. 0 before the first commit.
  [[nodiscard]] Epoch get_log_epoch() const { return log_epoch_; }
  // How often discard() and reset() were called.
  [[nodiscard]] std::uint64_t get_divergence_count() const { return divergence_count_.get(); }
  [[nodiscard]] std::uint64_t get_reset_count() const { return reset_count_.get(); }
  // Makes the group protocol fetch the state again.
  void mark_missing() { status_ = group::StateStatus::kMissing; }

  // Calls function(position) between two steps of replay. `position` is that of the rows on a replica that
  // has applied a batch, and empty otherwise.
  void run_between_steps(const std::function<void(std::optional<recovery::StatePosition>)>& function);
  // Calls function() while no snapshot is being loaded. Returns false, without the call, if the rows are
  // invalid or their identity is no longer `identity`.
  bool read_rows(const StateIdentity& identity, const std::function<void()>& function) const;
  // For loading a snapshot after reset(): calls function() with exclusive access to the rows. Returns false,
  // without the call, if the log ID is no longer log_id.
  bool write_rows(std::uint64_t log_id, const std::function<void()>& function);

  // For the link task, through ReplayDriver.
  void report_commit() {
    if (const Epoch epoch = log_.get_position().epoch; epoch != log_epoch_) log_epoch_ = epoch;
  }
  void request_promotion() { role_ = Role::kPromotionRequested; }
  // `end` is the end of the log, or empty if this node has appended nothing since its promotion. The workers
  // may still be writing the records of a batch that will not be sealed.
  void demote(std::optional<recovery::StatePosition> end);

  // The rest is for the holder of this mutex.
  [[nodiscard]] StepMutex& get_step_mutex() { return step_mutex_; }
  // While is_writing(), only the link task calls it, without the mutex, and gets the position of the
  // promotion.
  [[nodiscard]] recovery::StatePosition get_position() const { return position_; }
  void advance_to(recovery::StatePosition position);
  // A cold replica's rows are about to get the slots of a snapshot.
  void begin_snapshot_update(bool is_full);
  // A snapshot, which saves no pre-images, has moved the rows to `position`.
  void jump_to(recovery::StatePosition position);
  // The log now ends at `end`, before the rows' position.
  void retreat_to(LogPosition end);
  void finish_undo() { has_lost_tail_ = false; }
  // Returns whether a promotion is requested or running.
  bool begin_promotion();
  // Gives the rows to the workers. Returns false if demote() was called since begin_promotion().
  bool finish_promotion();
  // Ends the status kLoading.
  void mark_ready();
  // Makes the group protocol fetch the state, and ends the use of the rows.
  void invalidate_rows();
  // The same, for rows that are inconsistent with the log.
  void discard(std::string_view reason);
  // Invalidates the rows, for a log that now ends at `position`.
  void reset(LogPosition position);
  // Validates the rows that write_rows() has loaded.
  void adopt_rows(recovery::StatePosition position, std::uint64_t slot_layout_id);
  // Like reset() and adopt_rows(), for rows that batches from a peer's disk advance. The log ID stays.
  void begin_extension(LogPosition position);
  void finish_extension(recovery::StatePosition position);

 private:
  enum class Role : std::uint8_t { kFollowing, kPromotionRequested, kPromoting, kWriting };

  void set_position(recovery::StatePosition position);
  void mark_lost_tail();

  const log::BatchLog& log_;
  const RandomSource random_;

  StepMutex step_mutex_;
  recovery::StatePosition position_ GUARDED_BY(step_mutex_);
  std::atomic<BatchIndex> position_batch_;  // Of position_, for other threads.
  std::atomic<BatchIndex> loaded_batch_;
  std::atomic<BatchIndex> copy_batch_;
  std::atomic<BatchIndex> undo_limit_;  // Written under step_mutex_.
  // By capture index: the lowest end of the log at a demotion or truncation since watch_cut().
  std::array<std::atomic<BatchIndex>, kGroupSize> kept_batches_{};
  Counter divergence_count_;
  Counter reset_count_;
  mutable std::shared_mutex load_mutex_;  // Exclusive while a snapshot is being loaded.

  // The link task reads these in each step, and they rarely change.
  alignas(kCacheLineBytes) std::atomic<Role> role_{Role::kFollowing};
  std::atomic<group::StateStatus> status_{group::StateStatus::kReady};
  std::atomic<bool> has_valid_rows_{true};
  std::atomic<bool> has_lost_tail_{false};
  std::atomic<std::uint64_t> lost_tail_count_{0};
  std::atomic<std::uint64_t> snapshot_update_count_{0};
  std::atomic<Epoch> log_epoch_{0};
  std::atomic<std::uint64_t> log_id_;
  std::atomic<std::uint64_t> slot_layout_id_;
};

}  // namespace ftnat::replica

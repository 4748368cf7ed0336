// The task that passes a node's log to everything but replay, on the primary as on a replica.
//
// It folds (adds up) the traffic counts of the batches that the rows contain, delivers the committed batches
// to the EventRecorder and the disk, and releases the batches that have had both. Delivery does not wait for
// replay, and a takeover does not wait for this task.
#pragma once

#include "base/clock.h"
#include "base/task.h"
#include "replica/commit_history.h"
#include "replica/event_recorder.h"
#include "replica/log_reading.h"
#include "replica/replica_state.h"

namespace ftnat::replica {

class CommitDispatcher final : public Task {
 public:
  // Queues the next committed batches for the disk. They are valid only during the call. It may add
  // them to `index`, which saves the other readers a pass.
  using StoreBatches = std::function<void(std::span<const log::BatchView> batches, std::uint64_t log_id,
                                          nat::RecordIndex& index)>;

  // `counters` and `recorder` have had every batch up to the end of `log`.
  CommitDispatcher(nat::CounterTable& counters, log::BatchLog& log, const ReplicaState& state,
                   EventRecorder& recorder, const Clock& clock, StoreBatches store_batches);

  MonotonicNs step(MonotonicNs now_ns) override;
  // For a clean stop: delivers the committed batches, and has the recorder hold the rest. A clean restart may
  // commit those without reading them again.
  void dispatch_to_end();

  // Only the link task calls it. It wakes the task if that is idle, as it is after an election: the next
  // reservations of ports must reach the disks before the subscribers have used up their last ones.
  void set_committed_batch(BatchIndex batch) {
    committed_batch_ = batch;
    if (is_idle_ && is_idle_.exchange(false)) wake();
  }

  // For a promotion; see EventRecorder.
  void prepare_epoch(Epoch epoch, bool is_recovery, const log::History& history) {
    recorder_.prepare_epoch(epoch, is_recovery, history);
  }

  // For SnapshotInstaller, which holds ReplicaState's step mutex.
  // Calls invalidate_rows() and empties the log, so that it ends at `position`. Returns false, with no
  // effect, during a step.
  bool try_reset_log(LogPosition position, const std::function<void()>& invalidate_rows);
  // The same, but the batches up to `position` will go to record_stored_batches(). No later one is delivered
  // until resume_delivery() or try_reset_log().
  bool try_extend_log(LogPosition position, const std::function<void()>& invalidate_rows);
  // Removes the batches after last_batch from the counters and from the log, and calls retreat_rows() before
  // the next step.
  // Returns false, with no effect, during a step.
  bool try_truncate_log(BatchIndex last_batch, const std::function<void()>& retreat_rows);
  // Folds every batch that the rows contain.
  void fold_applied_batches();
  // A snapshot has supplied the counters up to `cut`.
  void skip_folding_to(BatchIndex cut);
  // `encoded_cursor` came with the snapshot of a whole state. See AuditCursor::adopt_held_batches().
  void adopt_held_batches(Bytes encoded_cursor);

  // Any thread calls the rest.
  // `batches` are from a peer's disk, and follow the last recorded one. Returns false, with no effect, if the
  // log has been reset since try_extend_log().
  bool record_stored_batches(std::span<const log::BatchView> batches);
  void resume_delivery();
  // For the receiver of a snapshot, which may commit its batches without this node: the audit cursor with the
  // events of every unrecorded batch up to `cut`. Empty if `cut` is committed. Returns nothing during a step.
  std::optional<std::vector<std::uint8_t>> try_encode_held_batches(BatchIndex cut);
  [[nodiscard]] BatchIndex get_committed_batch() const { return committed_batch_; }
  [[nodiscard]] BatchIndex get_folded_batch() const { return folded_batch_; }
  [[nodiscard]] BatchIndex get_delivered_batch() const { return delivered_batch_; }
  [[nodiscard]] BatchIndex get_last_policy_batch() const { return recorder_.get_last_policy_batch(); }
  [[nodiscard]] bool is_overloaded(MonotonicNs now_ns) const { return backpressure_.is_active(now_ns); }
  // Of the delivered batches.
  [[nodiscard]] const CommitHistory& get_history() const { return history_; }
  // Advances in each step, and while fold_applied_batches() keeps the steps waiting.
  [[nodiscard]] const Counter& get_progress_counter() const { return progress_count_; }
  // Whether a snapshot's installation waits for the running step. A promotion would wait for that too.
  [[nodiscard]] bool has_waiters() const { return mutex_.has_waiters(); }

 private:
  void restart_log(LogPosition position, const std::function<void()>& invalidate_rows);
  // Each takes one step's share of the batches, and returns their size in bytes.
  std::size_t fold_batches(BatchIndex last_batch = kMaxBatchIndex);
  std::size_t deliver_batches(BatchIndex last_batch);

  nat::CounterTable& counters_;
  log::BatchLog& log_;
  const ReplicaState& state_;
  EventRecorder& recorder_ GUARDED_BY(mutex_);
  const Clock& clock_;
  const StoreBatches store_batches_;

  nat::RecordIndex index_ GUARDED_BY(mutex_);  // Of the batches that were delivered last.
  bool awaits_stored_batches_ GUARDED_BY(mutex_) = false;
  LogBackpressure backpressure_;
  CommitHistory history_;
  StepMutex mutex_;
  Counter progress_count_;  // Written under mutex_.
  // Written under mutex_. Sequentially consistent: a reader also sees the effects of the batches.
  std::atomic<BatchIndex> folded_batch_;
  std::atomic<BatchIndex> delivered_batch_;
  alignas(kCacheLineBytes) std::atomic<BatchIndex> committed_batch_{0};
  // Sequentially consistent: either the link task sees it set, or the step sees the new commit index.
  std::atomic<bool> is_idle_{false};
};

}  // namespace ftnat::replica

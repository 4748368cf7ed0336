// The task that decides when a node replays its log, and on which CPUs.
//
// The replay lag is the part of the log that the rows do not contain yet. A hot replica replays each batch
// once it is committed. A cold replica leaves its lag to SnapshotInstaller, and replays only if snapshots
// fail to bound it. A promotion replays all of the log, and then gives the rows to the workers.
#pragma once

#include "base/clock.h"
#include "base/task.h"
#include "config/config.h"
#include "recovery/replayer.h"
#include "replica/commit_dispatcher.h"
#include "replica/policy_backlog.h"
#include "replica/replay_lag_meter.h"

namespace ftnat::replica {

class ReplayDriver final : public Task {
 public:
  struct Options {
    config::Standby standby = config::Standby::kHot;
    config::Replay replay = config::Replay::kApply;  // A cold replica always executes.
    recovery::ReplayOptions takeover_replay;    // On the workers' CPUs, which are idle on a cold replica.
    recovery::ReplayOptions background_replay;  // On the task's own CPUs.
    recovery::ReplayOptions lagging_replay;     // The same, and it borrows the workers' CPUs.
    // The CPU time of the thread that runs the task. Any thread calls it.
    std::function<MonotonicNs()> read_cpu_time_ns;
    // A step calls it when a promotion has brought the rows to the end of the log.
    std::function<void(recovery::StatePosition)> prepare_promotion;
    // A step calls it once ReplicaState::is_writing(), and after an undo.
    std::function<void()> on_role_change;
  };

  ReplayDriver(nat::NatState& rows, const log::BatchLog& log, ReplicaState& state,
               const CommitDispatcher& dispatcher, const Clock& clock, Options options);

  MonotonicNs step(MonotonicNs now_ns) override;
  // For a clean stop. Returns false if the state is not ready, or diverges.
  bool replay_to_end();

  // For the link task. None of these blocks.
  // Replays to the end of the log. The workers own the rows once ReplicaState::is_writing().
  void request_promotion();
  // See ReplicaState::demote().
  void demote(std::optional<recovery::StatePosition> end);
  // The commit index has risen.
  void report_commit();
  // Makes a cold replica replay like a hot one until end_ns, so that it can forward during a switchover.
  void stay_hot_until(MonotonicNs end_ns) { hot_end_ns_.set(std::max(end_ns, hot_end_ns_.get())); }

  // Reports a step of a cold replica's snapshot update, which has change_count rows to change in all; 0 at
  // its end. A takeover waits for the update, so it counts as lag.
  void report_update_step(std::size_t change_count);
  // The threads for the next step of that update, or of replay. A cold takeover gets the workers' CPUs.
  [[nodiscard]] const recovery::ReplayOptions& get_update_threads() const {
    const bool is_cold_takeover = options_.standby == config::Standby::kCold && !state_.is_following();
    return is_cold_takeover ? options_.takeover_replay : options_.background_replay;
  }
  // A cold replica then replays its log if has_excessive_lag(), since no snapshot has reduced the lag.
  void report_failed_update() { has_failed_update_ = true; }
  // For the holder of the step mutex, after it has moved the rows.
  void publish_lag();

  // Any thread calls the rest.
  [[nodiscard]] bool is_hot(MonotonicNs time_ns) const { return time_ns < hot_end_ns_.get(); }
  [[nodiscard]] bool is_late(MonotonicNs now_ns) const;
  // A cold replica never is: it replays only around a switchover, which must cost no connection.
  [[nodiscard]] bool is_overloaded(MonotonicNs now_ns) const {
    return options_.standby == config::Standby::kHot && backpressure_.is_active(now_ns);
  }
  [[nodiscard]] std::uint64_t get_lag_bytes() const { return lag_bytes_.get(); }
  // Whether a cold replica's rows lack a committed policy batch.
  [[nodiscard]] bool has_pending_policy() const { return pending_policy_bytes_.get() != 0; }
  // See ReplayLagMeter. 0 unless the node is a ready hot replica.
  [[nodiscard]] MonotonicNs get_recent_lag_ns() const {
    return !measures_lag_.get() ? 0 : lag_meter_.get_recent_lag_ns(clock_.get_monotonic_ns());
  }
  // Whether a takeover would replay, compile or wait for a snapshot update for over about half a second.
  [[nodiscard]] bool has_excessive_lag() const { return compute_lag_ratio() > 1; }
  // The lag as a share of that limit.
  [[nodiscard]] double compute_lag_ratio() const;
  [[nodiscard]] std::uint64_t get_replayed_record_count() const { return replayed_record_count_.get(); }
  // Keeps changing while replay works or waits for a snapshot update that does, and not while it waits for
  // a stalled thread.
  [[nodiscard]] std::uint64_t get_progress() const {
    if (awaits_workers_.get()) return 0;
    return options_.read_cpu_time_ns().get_value() + update_step_count_.get() +
           rows_.replay_pool.get_unfinished_count();
  }

 private:
  [[nodiscard]] bool is_log_nearly_full() const;
  // Pauses the workers until pause_ is reset. Returns whether they have all left their bursts.
  bool poll_worker_pause();
  // Each of these two must be repeated until it returns true.
  bool undo_lost_tail();
  bool catch_up();
  void promote();
  [[nodiscard]] std::size_t estimate_lag_records() const;
  [[nodiscard]] bool has_long_lag() const;
  // Each of these three returns whether it has read any batch.
  bool replay_hot();
  bool replay_cold();
  bool replay_batches(BatchIndex last_batch, std::size_t max_bytes, const recovery::ReplayOptions& options);

  nat::NatState& rows_;
  const log::BatchLog& log_;
  ReplicaState& state_;
  const CommitDispatcher& dispatcher_;
  const Clock& clock_;
  const Options options_;

  recovery::Replayer replayer_ GUARDED_BY(state_.get_step_mutex());
  std::optional<log::WorkerPause> pause_ GUARDED_BY(state_.get_step_mutex());
  // These two are of the batches that were last replayed.
  std::size_t step_bytes_ = 1;
  double records_per_byte_ = 0;
  // A cold replica replays up to this batch, as long as the log has this ID.
  BatchIndex cold_end_batch_ = 0;
  std::uint64_t cold_log_id_ = 0;
  PolicyBacklog policy_backlog_ GUARDED_BY(state_.get_step_mutex());  // Of that log too.

  ReplayLagMeter lag_meter_;
  LogBackpressure backpressure_;
  BatchIndex reported_batch_ = 0;  // Of the link task: the commit index at the last report_commit().
  Relaxed<bool> measures_lag_;

  // Sequentially consistent: either the link task sees it set, or the next step sees the new commit index.
  alignas(kCacheLineBytes) std::atomic<bool> is_idle_{false};
  Relaxed<MonotonicNs> hot_end_ns_;
  alignas(kCacheLineBytes) std::atomic<bool> has_failed_update_{false};
  Relaxed<bool> awaits_workers_;
  Counter lag_bytes_;
  Counter pending_policy_bytes_;
  Counter update_change_count_;
  Counter update_step_count_;
  Counter replayed_record_count_;
};

}  // namespace ftnat::replica

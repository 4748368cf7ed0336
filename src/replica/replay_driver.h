// The task that decides when a node replays its log, and on which CPUs.
//
// The replay lag is the part of the log that the rows do not contain yet. A hot replica keeps it near zero. A
// cold replica leaves it to SnapshotInstaller, and replays only if snapshots fail to bound it. A promotion
// replays all of it, and then gives the rows to the workers.
#pragma once

#include "base/clock.h"
#include "base/task.h"
#include "config/config.h"
#include "recovery/replayer.h"
#include "replica/replica_state.h"

namespace ftnat::replica {

class ReplayDriver final : public Task {
 public:
  struct Options {
    config::Standby standby = config::Standby::kHot;
    recovery::ReplayOptions takeover_replay;    // On the workers' CPUs, which are idle on a replica.
    recovery::ReplayOptions background_replay;  // On the task's own CPUs.
    // The CPU time of the thread that runs the task. Any thread calls it.
    std::function<MonotonicNs()> read_cpu_time_ns;
    // A step calls it when a promotion has brought the rows to the end of the log.
    std::function<void(recovery::StatePosition)> prepare_promotion;
    // A step calls it once ReplicaState::is_writing().
    std::function<void()> on_promotion;
  };

  ReplayDriver(nat::NatState& rows, const log::BatchLog& log, ReplicaState& state, const Clock& clock,
               Options options);

  MonotonicNs step(MonotonicNs now_ns) override;
  // For a clean stop. Returns false if the state is not ready, or diverges.
  bool replay_to_end();

  // Only the link task changes the role. Neither function blocks.
  // Replays to the end of the log. The workers own the rows once ReplicaState::is_writing().
  void request_promotion();
  // See ReplicaState::demote().
  void demote(std::optional<recovery::StatePosition> end);

  // Reports a step of a cold replica's snapshot update, which has change_count rows to change in all; 0 at
  // its end. A takeover waits for the update, so it counts as lag.
  void report_update_step(std::size_t change_count);
  // The threads for the next step of that update. A takeover lends it the workers' CPUs.
  [[nodiscard]] const recovery::ReplayOptions& get_update_threads() const {
    return state_.is_following() ? options_.background_replay : options_.takeover_replay;
  }
  // A cold replica then replays its log if has_excessive_lag(), since no snapshot has reduced the lag.
  void report_failed_update() { has_failed_update_ = true; }
  // For the holder of the step mutex, after it has moved the rows.
  void publish_lag();

  // Any thread calls the rest.
  [[nodiscard]] std::uint64_t get_lag_bytes() const { return lag_bytes_.get(); }
  // Whether a takeover would replay, or wait for a snapshot update, for more than about half a second.
  [[nodiscard]] bool has_excessive_lag() const { return compute_lag_ratio() > 1; }
  // The lag as a share of that limit.
  [[nodiscard]] double compute_lag_ratio() const;
  [[nodiscard]] std::uint64_t get_replayed_record_count() const { return replayed_record_count_.get(); }
  // Keeps growing while replay or a snapshot update runs. The task's thread takes part in all replay.
  [[nodiscard]] std::uint64_t get_progress() const {
    return options_.read_cpu_time_ns().get_value() + update_step_count_.get();
  }

 private:
  void promote();
  bool catch_up();
  // Each replay function returns the bytes of log that it has replayed.
  std::size_t replay_hot();
  std::size_t replay_cold();
  std::size_t replay_batches(BatchIndex last_batch, std::size_t max_bytes,
                             const recovery::ReplayOptions& options);

  const nat::PortPool& pool_;
  const log::BatchLog& log_;
  ReplicaState& state_;
  const Clock& clock_;
  const Options options_;

  recovery::Replayer replayer_ GUARDED_BY(state_.get_step_mutex());
  double records_per_byte_ = 0;  // In the batches that were last replayed.
  MonotonicNs last_step_ns_ = 0;
  // A cold replica replays up to this batch, as long as the log has this ID.
  BatchIndex cold_end_batch_ = 0;
  std::uint64_t cold_log_id_ = 0;

  std::atomic<bool> has_failed_update_{false};
  Counter lag_bytes_;
  Counter update_change_count_;
  Counter update_step_count_;
  Counter replayed_record_count_;
};

}  // namespace ftnat::replica

// The four objects that consume a node's log, wired together.
//
//   BatchLog --> ReplayDriver ------> rows <-- SnapshotInstaller      ReplicaState says who may use the rows
//           \--> CommitDispatcher --> counters, EventRecorder, disk
#pragma once

#include "base/thread_cpu_clock.h"
#include "node/task_thread.h"
#include "replica/snapshot_installer.h"

namespace ftnat::replica {

// Transitional, like everything below that is so marked: it goes when the callers use the four members.
class CommitListener {
 public:
  virtual ~CommitListener() = default;
  virtual void handle_committed_batches(std::span<const log::BatchView> batches, std::uint64_t log_id) = 0;
  virtual void handle_log_reset(LogPosition position) = 0;
};
struct TransitionalParts {
  EventRecorder own_recorder;
  SystemClock own_clock;
  ThreadCpuClock cpu_clock;
  CommitListener* listener = nullptr;
  explicit TransitionalParts(nat::NatState& rows) : own_recorder(rows, nullptr, nullptr) {}
};
struct TransitionalOptions {
  config::Standby standby;
  std::uint64_t log_id;
  recovery::ReplayOptions takeover_replay;
  recovery::ReplayOptions background_replay;
  std::function<void(recovery::StatePosition)> prepare_promotion;
  std::function<void()> on_promotion;
};

struct LogFollower : TransitionalParts {
  struct Options {
    recovery::StatePosition start;  // Of the rows. The log ends there.
    std::uint64_t log_id = 0;       // Until the first reset.
    RandomSource random;
    ReplayDriver::Options replay;
    CommitDispatcher::StoreBatches store_batches;
  };

  LogFollower(nat::NatState& rows, log::BatchLog& log, EventRecorder& recorder, const Clock& clock,
              const Options& options)
      : TransitionalParts(rows),
        state(log, options.start, options.log_id, options.random),
        dispatcher(rows.counters, log, state, recorder, clock, options.store_batches),
        replay(rows, log, state, clock, options.replay),
        installer(rows, log, state, replay, dispatcher) {}

  // For a clean stop: brings a ready state to the end of the log and reports every batch as committed.
  void finish() {
    if (replay.replay_to_end()) dispatcher.dispatch_to_end();
  }

  ReplicaState state;
  CommitDispatcher dispatcher;
  ReplayDriver replay;
  SnapshotInstaller installer;

  // Transitional.
  LogFollower(nat::NatState& rows, log::BatchLog& log, recovery::StatePosition start, CommitListener& target,
              const TransitionalOptions& options)
      : TransitionalParts(rows),
        state(log, start, options.log_id, generate_random_word),
        dispatcher(rows.counters, log, state, own_recorder, own_clock,
                   std::bind_front(&CommitListener::handle_committed_batches, &target)),
        replay(rows, log, state, own_clock,
               {options.standby, options.takeover_replay, options.background_replay,
                [this] { return cpu_clock.read_ns(); }, options.prepare_promotion, options.on_promotion}),
        installer(rows, log, state, replay, dispatcher) {
    listener = &target;
  }
  void start_thread() {
    threads = {node::start_task_thread(replay, "follower", {}, [this] { cpu_clock.bind_calling_thread(); }),
               node::start_task_thread(dispatcher, "dispatch")};
  }
  void stop_thread() { threads = {}; }
  std::optional<std::uint64_t> try_reset(LogPosition position) {
    const auto log_id = installer.try_reset(position);
    if (log_id && listener != nullptr) listener->handle_log_reset(position);
    return log_id;
  }
  decltype(auto) get_status(auto&&... a) const { return state.get_status(a...); }
  decltype(auto) get_identity(auto&&... a) const { return state.get_identity(a...); }
  decltype(auto) is_following(auto&&... a) const { return state.is_following(a...); }
  decltype(auto) is_writing(auto&&... a) const { return state.is_writing(a...); }
  decltype(auto) get_applied_batch(auto&&... a) const { return state.get_applied_batch(a...); }
  decltype(auto) read_rows(auto&&... a) const { return state.read_rows(a...); }
  decltype(auto) write_rows(auto&&... a) { return state.write_rows(a...); }
  decltype(auto) run_between_rounds(auto&&... a) { return state.run_between_steps(a...); }
  decltype(auto) get_divergence_count(auto&&... a) const { return state.get_divergence_count(a...); }
  decltype(auto) get_reset_count(auto&&... a) const { return state.get_reset_count(a...); }
  decltype(auto) mark_missing(auto&&... a) { return state.mark_missing(a...); }
  decltype(auto) get_promoted_position(auto&&... a) const { return state.get_position(a...); }
  decltype(auto) request_promotion(auto&&... a) { return replay.request_promotion(a...); }
  decltype(auto) demote(auto&&... a) { return replay.demote(a...); }
  decltype(auto) get_replay_debt_bytes(auto&&... a) const { return replay.get_lag_bytes(a...); }
  decltype(auto) compute_debt_ratio(auto&&... a) const { return replay.compute_lag_ratio(a...); }
  decltype(auto) has_excessive_debt(auto&&... a) const { return replay.has_excessive_lag(a...); }
  decltype(auto) get_progress(auto&&... a) const { return replay.get_progress(a...); }
  decltype(auto) report_failed_update(auto&&... a) { return replay.report_failed_update(a...); }
  decltype(auto) get_replayed_record_count(auto&&... a) const {
    return replay.get_replayed_record_count(a...);
  }
  decltype(auto) set_committed_batch(auto&&... a) { return dispatcher.set_committed_batch(a...); }
  decltype(auto) get_committed_batch(auto&&... a) const { return dispatcher.get_committed_batch(a...); }
  decltype(auto) get_folded_batch(auto&&... a) const { return dispatcher.get_folded_batch(a...); }
  decltype(auto) get_delivered_batch(auto&&... a) const { return dispatcher.get_delivered_batch(a...); }
  decltype(auto) get_log_epoch(auto&&... a) const { return dispatcher.get_log_epoch(a...); }
  decltype(auto) wake(auto&&... a) { return dispatcher.wake(a...); }
  decltype(auto) adopt_state(auto&&... a) { return installer.adopt_state(a...); }
  decltype(auto) update_state(auto&&... a) { return installer.update_state(a...); }
  decltype(auto) get_held_snapshot(auto&&... a) { return installer.get_held_snapshot(a...); }
  decltype(auto) report_failed_fetch(auto&&... a) { return installer.report_failed_fetch(a...); }
  std::array<std::jthread, 2> threads;
};

}  // namespace ftnat::replica

// A replica's rows, log and follower, without a group and without threads. The test stands in for the link
// task, and a SampleHistory for the primary's workers.
#pragma once

#include "tests/base/manual_clock.h"
#include "tests/recovery/sample_history.h"
#include "transfer/snapshot_source.h"

namespace ftnat {

// Runs tasks on the calling thread, in its own time. It steps each one only when it is due or was woken.
class TaskRunner final : public ManualClock {
 public:
  void add_task(Task& task) { tasks_.emplace_back(&task, MonotonicNs{0}); }

  // Returns false if `condition` is still false after timeout_ms.
  bool run_until(const std::function<bool()>& condition, std::int64_t timeout_ms) {
    for (const MonotonicNs deadline_ns = now_ns + convert_ms_to_ns(timeout_ms); !condition();
         now_ns += kTickNs) {
      if (now_ns >= deadline_ns) return false;
      for (auto& [task, due_ns] : tasks_) {
        if (task->get_wakeup().take_signal() || now_ns >= due_ns) due_ns = task->step(now_ns);
      }
    }
    return true;
  }
  void run_for(std::int64_t duration_ms) {
    run_until([] { return false; }, duration_ms);
  }

 private:
  static constexpr MonotonicNs kTickNs = 100 * kMicrosecondNs;
  std::vector<std::pair<Task*, MonotonicNs>> tasks_;
};

class SteppedReplica : private transfer::PrimaryCuts {
 public:
  struct Options {
    config::Standby standby = config::Standby::kHot;
    audit::AuditSink* audit_sink = nullptr;
    replica::CommitDispatcher::StoreBatches store_batches = [](auto, std::uint64_t, auto&) {};
    std::size_t chunk_entry_count = recovery::SnapshotScanner::kDefaultChunkEntryCount;
    std::uint64_t random_seed = 1;
  };

  SteppedReplica(const Clock& clock, const Options& options)
      : recorder(rows, options.audit_sink, nullptr),
        follower(rows, log, recorder, clock,
                 {.log_id = 1,
                  .random = std::mt19937_64(options.random_seed),
                  .replay = {.standby = options.standby},
                  .store_batches = options.store_batches}),
        source(rows, follower, *this, options.chunk_entry_count),
        clock_(clock) {}

  // Stores and commits the batches of `history` that it lacks. Returns the last one.
  BatchIndex store_batches(SampleHistory& history) {
    const log::BatchLog& primary_log = history.nat.get_log();
    while (log.get_last_batch() < primary_log.get_last_batch())
      FTNAT_ASSERT(log.append(primary_log.get_batch(log.get_last_batch() + 1)));
    follower.dispatcher.set_committed_batch(log.get_last_batch());
    return log.get_last_batch();
  }
  // A policy takes a step of its own.
  void step_follower() {
    for (int step = 0; step < 2; ++step) {
      follower.replay.step(clock_.get_monotonic_ns());
      follower.dispatcher.step(clock_.get_monotonic_ns());
    }
  }

  nat::NatState rows{SampleHistory::get_layout(), 2};
  log::BatchLog log{std::size_t{16} << 20};
  replica::EventRecorder recorder;
  transfer::LogFollower follower;
  transfer::SnapshotSource source;
  bool has_running_input = false;

 private:
  // After ReplicaState::request_promotion(), it offers snapshots as an idle primary would.
  bool arm_cut(const std::function<void(const recovery::StatePosition&)>& arm) override {
    if (follower.state.is_following()) return false;
    arm(follower.state.get_position());
    return true;
  }
  std::function<bool()> watch_running_inputs() override {
    return [this] { return !has_running_input; };
  }

  const Clock& clock_;
};

}  // namespace ftnat

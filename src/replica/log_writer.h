// The primary's end of the log: starts an epoch, seals batches, and orders the operator's changes and the
// snapshot cuts among them.
#pragma once

#include "datapath/worker_pool.h"
#include "peer/clock_exchange.h"
#include "replica/log_follower.h"

namespace ftnat::replica {

class LogWriter {
 public:
  // initial_policy starts a new group. The operator's inputs use the stream and writer index after the
  // workers'.
  LogWriter(const datapath::WorkerEnvironment& environment, log::BatchLog& log, LogFollower& follower,
            datapath::WorkerPool& workers, datapath::GroupClock& group_clock,
            const peer::ClockExchange& clock, std::shared_ptr<nat::Policy> initial_policy);

  // Only the link thread calls these; see StateHost.
  void start(Epoch epoch);
  bool seal_batch();
  // Whether every record and requested cut is in the log.
  [[nodiscard]] bool is_flushed() const { return !sequencer_.has_records() && !needs_batch_; }
  // The workers have stopped. Returns false, and must be repeated, while an operator command is running.
  bool stop();

  // Builds the barrier, if any, with which the epoch starts after `end`. The follower's thread calls it,
  // since a large policy takes longer than a lease.
  void prepare_epoch(recovery::StatePosition end);

  // Any thread calls the rest.
  // Calls arm(cut) so that no record after the cut exists yet, and has the cut sealed. Returns false if this
  // node is not writing. Once the cut is in the log, wait_for_running_inputs() makes it complete in the
  // state.
  bool arm_cut(const std::function<void(const recovery::StatePosition&)>& arm);
  void wait_for_running_inputs();

  // These three throw std::runtime_error if this node is not the primary, or stops being it.
  // Changes the policy, all or nothing, and returns once that is committed. Throws InputError on a conflict.
  // Without `settings` it keeps the current ones. It always retires the addresses that have drained.
  void change_settings(const std::optional<nat::NatSettings>& settings);
  // Ends the live connections with these outbound keys. Returns their number once that is committed.
  std::size_t terminate_connections(std::span<const packet::FlowKey> keys);
  void wait_for_commit(Epoch epoch, BatchIndex batch) const;
  // The epoch in which this node accepts the operator's changes. Throws if there is none.
  [[nodiscard]] Epoch get_open_epoch() const;

 private:
  struct Barrier {
    std::shared_ptr<nat::Policy> policy;
    std::vector<std::uint8_t> body;
  };

  void begin_epoch();
  bool append_batch(MonotonicNs now_ns);
  // Locks operator_mutex_, or throws if `epoch` has ended.
  std::unique_lock<std::mutex> lock_unapplied_change(Epoch epoch);
  // Logs `rules` in small steps, while the workers run.
  void stage_rules(Epoch epoch, const nat::StagedRules& rules);
  void release_conflicting_blocks(const nat::Policy& policy);
  void append_barrier(Barrier barrier);

  nat::NatState& state_;
  log::Sequencer& sequencer_;
  group::PeerNetwork& network_;
  log::BatchLog& log_;
  LogFollower& follower_;
  datapath::WorkerPool& workers_;
  datapath::GroupClock& group_clock_;
  const peer::ClockExchange& clock_;
  const std::shared_ptr<nat::Policy> initial_policy_;

  std::mutex settings_mutex_;  // One change of settings at a time.
  std::mutex operator_mutex_;  // Held while an operator command uses the state. Before seal_mutex_.
  nat::Executor operator_executor_;
  std::atomic<Epoch> open_epoch_{0};

  std::mutex seal_mutex_;  // Covers the sequencer and the fields below. The link thread never waits for it.
  std::atomic<Epoch> epoch_{0};
  std::optional<Barrier> first_barrier_;
  bool is_writing_ = false;
  std::atomic<bool> needs_batch_{false};
  BatchIndex requested_cut_ = 0;
  std::optional<Barrier> barrier_;
  recovery::StatePosition end_;
  MonotonicNs last_batch_ns_ = 0;
};

}  // namespace ftnat::replica

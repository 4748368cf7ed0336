// The primary's end of the log: starts an epoch, seals the writers' streams into batches, and orders policy
// batches and snapshot cuts among them.
//
// An epoch is open from its first batch until stop(). Only then does it accept cuts, and the operator's
// inputs only once that batch is committed. Atomics are sequentially consistent.
#pragma once

#include "datapath/worker_environment.h"
#include "nat/translate/executor.h"
#include "peer/clock_exchange.h"
#include "primary/open_batch_time.h"
#include "primary/outage_marker.h"
#include "transfer/log_follower.h"

namespace ftnat::primary {

class LogWriter {
 public:
  // A batch that installs `policy`, of which `body` is the encoding.
  struct PolicyBatch {
    std::shared_ptr<nat::Policy> policy;
    std::vector<std::uint8_t> body;
    bool starts_epoch = false;  // The link task then installs it too, since no task has submitted it.
  };

  // initial_policy starts a new group. The operator's inputs use the stream and writer index after the
  // workers'.
  LogWriter(const datapath::WorkerEnvironment& environment, log::BatchLog& log,
            transfer::LogFollower& follower, datapath::GroupClock& group_clock,
            const peer::ClockExchange& wall_clock, std::shared_ptr<nat::Policy> initial_policy);

  // For the link task; see StateHost. None of them blocks.
  void start(Epoch epoch, bool is_recovery, const log::History& history = {});
  bool seal_batch(bool is_probing = false);
  [[nodiscard]] bool has_pending_batch();
  // Of the policy that waits for seal_batch(), or 0.
  [[nodiscard]] std::size_t get_pending_policy_bytes() const { return pending_policy_bytes_.get(); }
  // For how long another task has kept seal_batch() from sealing. A pause of the link task does not count.
  [[nodiscard]] MonotonicNs get_blocked_ns() const { return blocked_ns_; }
  // Until this call, a truncation may replace the epoch by the rest of an earlier primary's reload, whose
  // replay needs the staged rules unchanged.
  void mark_epoch_committed();
  // A batch has been released. Until the next one is, no packet that refreshes a connection can leave, so the
  // group clock runs for only about one read lease after each call, and not at all in an outage of the
  // traffic path.
  void record_release(bool is_traffic_cut_off = false);
  // Whether every record and requested cut is in the log.
  [[nodiscard]] bool is_flushed() const { return !sequencer_.has_records() && !needs_batch_; }
  // Seals the records that are in the streams; later ones are undone. Returns false, and must be repeated,
  // while another task is in one of the functions below, other than run_scan_inputs().
  bool stop();

  // For ReplayDriver. Builds the policy batch, if any, with which the epoch starts after `end`. A large
  // policy takes longer than an election timeout, so the link task cannot.
  void prepare_epoch(recovery::StatePosition end);

  // For snapshots. Calls arm(cut) so that no record after the cut exists yet, and has the cut sealed. Returns
  // false if no epoch is open, and while has_appended_policy().
  bool arm_cut(const std::function<void(const recovery::StatePosition&)>& arm);
  // Makes the rows contain the operator's inputs that are in the log. RunningBursts does so for the workers'.
  void synchronize_with_operator();

  // For OperatorTask and ResetDemoter. Those that take `epoch` do nothing, and return false or nothing, if it
  // is not open. Calls function(executor, group time), which may log inputs. The rows stay the primary's
  // meanwhile. The group clock then runs for a few seconds even if the traffic is cut off. Between
  // submit_policy() and finish_policy() it calls nothing, since no writer may run.
  bool run_operator_inputs(Epoch epoch, const std::function<void(nat::Executor&, GroupTimeMs)>& function);
  // The same as a burst of the WorkerGate, so it also calls nothing during a WorkerPause. The epoch can end
  // meanwhile, and the undo then waits for it. It does not affect the group clock.
  bool run_scan_inputs(Epoch epoch, const std::function<void(nat::Executor&, GroupTimeMs)>& function);
  // Adds `rules` to later snapshots. Returns the last cut, which lacks them: their records must follow it.
  std::optional<BatchIndex> stage_rules(Epoch epoch, const nat::StagedRules& rules);
  // Has `policy batch` appended after the pending records. No writer may run until finish_policy(). Throws
  // InputError if its policy conflicts with the rows.
  bool submit_policy(Epoch epoch, PolicyBatch policy_batch);
  // Whether the log has a policy that the rows still lack. Installing a large one takes longer than an
  // election timeout, so the link task leaves it to finish_policy().
  [[nodiscard]] bool has_appended_policy() const { return has_appended_policy_; }
  // Installs `policy` and returns its batch, even if `epoch` has ended. If that batch is still pending, it
  // cancels it and returns 0.
  BatchIndex finish_policy(Epoch epoch, const nat::Policy& policy);

  // Any thread calls the rest.
  // Throws NotPrimaryError unless an epoch is open and committed.
  [[nodiscard]] Epoch get_committed_epoch() const;
  [[nodiscard]] GroupTimeMs get_group_time() const {
    return group_clock_.get_time(clock_.get_monotonic_ns());
  }
  // 0 outside a term.
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] bool is_epoch_open(Epoch epoch) const { return epoch != 0 && open_epoch_ == epoch; }
  // Whether position.epoch is open and its log is committed up to position.batch.
  [[nodiscard]] bool is_committed(LogPosition position) const;
  // The last batch that a recovery on any two nodes would find.
  [[nodiscard]] BatchIndex get_durable_batch() const { return permission_.get_durable_batch(); }

 private:
  struct AppendedPolicy {
    std::shared_ptr<const nat::Policy> policy;
    GroupTimeMs time_ms = 0;  // Of its batch.
  };

  // Whether the group clock must run even in an outage of the traffic path: no connection could expire, or an
  // operator's change needs some seconds to free its rows and blocks.
  [[nodiscard]] bool needs_running_clock() const;
  void begin_epoch(MonotonicNs now_ns);
  void reset_blocked_time();
  void clear_policy_batch();
  bool append_batch(MonotonicNs now_ns, bool is_probing = false);
  // Needs operator_mutex_, except for PolicyBatch::starts_epoch. Does nothing unless has_appended_policy().
  void install_appended_policy();
  // Calls function() under inputs_mutex_ and operator_mutex_ if `epoch` is open, and returns whether it was.
  bool run_in_epoch(Epoch epoch, const std::function<void()>& function);
  // Needs inputs_mutex_.
  void call_with_executor(const std::function<void(nat::Executor&, GroupTimeMs)>& function);

  nat::NatState& rows_;
  log::Sequencer& sequencer_ GUARDED_BY(seal_mutex_);
  group::PeerNetwork& network_;  // To wake the link task.
  const Clock& clock_;
  const datapath::EmitPermission& permission_;
  const MonotonicNs read_lease_ns_;
  const bool is_routed_;
  Relaxed<MonotonicNs> cleanup_end_ns_;  // Of the last operator input.
  log::BatchLog& log_;
  transfer::LogFollower& follower_;
  datapath::GroupClock& group_clock_;
  const peer::ClockExchange& wall_clock_;
  const std::shared_ptr<nat::Policy> initial_policy_;
  OpenBatchTime open_batch_time_ GUARDED_BY(seal_mutex_);

  std::atomic<Epoch> epoch_{0};            // From start() until stop() succeeds, and 0 otherwise.
  std::atomic<Epoch> open_epoch_{0};       // epoch_ while it is open, and 0 otherwise.
  std::atomic<Epoch> committed_epoch_{0};  // epoch_ at the last mark_epoch_committed().
  std::atomic<bool> is_recovery_{false};   // Of epoch_.

  // These two are the link task's.
  MonotonicNs blocked_ns_ = 0;
  std::optional<MonotonicNs> failed_lock_ns_;  // The time of the last seal_batch(), if it was blocked.

  WatchedMutex history_mutex_;                       // Held only for a copy.
  log::History history_ GUARDED_BY(history_mutex_);  // Of epoch_.

  std::mutex inputs_mutex_;  // Comes before the next two. The link task never locks it.
  // The link task only tries to lock these two, so whoever unlocks one wakes it. operator_mutex_ comes first.
  std::mutex operator_mutex_;
  std::mutex seal_mutex_;
  nat::Executor operator_executor_ GUARDED_BY(inputs_mutex_);
  std::optional<PolicyBatch> first_policy_batch_
      GUARDED_BY(seal_mutex_);  // From prepare_epoch() to begin_epoch().
  std::optional<PolicyBatch> policy_batch_ GUARDED_BY(seal_mutex_);
  Relaxed<std::size_t> pending_policy_bytes_;  // Of either of those two. Written under seal_mutex_.
  AppendedPolicy appended_policy_;  // The link task's while the next is false, and otherwise the installer's.
  std::atomic<bool> has_appended_policy_{false};
  // Written under operator_mutex_, and set only under inputs_mutex_ too.
  std::atomic<bool> has_submitted_policy_{false};
  bool has_begun_epoch_ GUARDED_BY(seal_mutex_) = false;
  BatchIndex requested_cut_ GUARDED_BY(seal_mutex_) = 0;
  recovery::StatePosition end_ GUARDED_BY(seal_mutex_);
  std::uint64_t max_branch_id_ GUARDED_BY(seal_mutex_) = 0;  // Before this epoch.
  MonotonicNs last_batch_ns_ GUARDED_BY(seal_mutex_) = 0;
  OutageMarker outage_marker_ GUARDED_BY(seal_mutex_);
  std::atomic<bool> needs_batch_{false};  // Even an empty one. Written under seal_mutex_.
};

}  // namespace ftnat::primary

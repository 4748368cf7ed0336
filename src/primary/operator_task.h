// The task that applies the operator's changes on the primary, one at a time in the order of submission, and
// reports when each is visible and durable. A change is visible one read lease after its commit, when no node
// can emit without it, and durable once two disks have it. Only a termination or a confirmation can overtake,
// while a change waits for the rows of removed mappings. The task also retires the external addresses that
// have drained.
#pragma once

#include <deque>
#include <future>

#include "base/stall_detector.h"
#include "nat/policy/subscriber_drain.h"
#include "primary/connection_key.h"
#include "primary/operator_change.h"

namespace ftnat::primary {

// A change is visible, but too few disks work to make it durable.
class NotDurableError : public std::runtime_error {
 public:
  NotDurableError()
      : std::runtime_error(
            "the change is in force, but not durable: too few disks have synced it, so a power loss on all "
            "nodes would undo it; see `ftnat status`, and repeat the command to check again") {}
};

class OperatorTask final : public Task {
 public:
  static constexpr MonotonicNs kMaxStepIntervalNs = kSecondNs;

  OperatorTask(nat::NatState& rows, const transfer::LogFollower& follower, LogWriter& writer,
               ForwardingLimits limits)
      : rows_(rows),
        state_(follower.state),
        history_(follower.dispatcher.get_history()),
        writer_(writer),
        limits_(limits) {}

  MonotonicNs step(MonotonicNs now_ns) override;

  // Any thread may submit a request. Its future becomes ready once the change is visible and durable. It
  // holds a NotPrimaryError if the change needs another node, a NotDurableError, or another
  // std::runtime_error if nothing commits. Changes the policy, all or nothing. The error is an InputError on
  // a conflict with the state, or if `version` is below the policy's. With `epoch`, it applies in no other.
  std::future<void> change_settings(nat::NatSettings settings,
                                    std::optional<nat::SettingsVersion> version = {},
                                    std::optional<Epoch> epoch = {});
  // The same for the port forwards. See SettingsChange::edit_port_forwards().
  std::future<void> change_port_forwards(PortForwardEdit edit, bool ends_connections = false,
                                         std::optional<Epoch> epoch = {});
  // The same for an edit that only removes forwards, does nothing if they are gone, and changes nothing if it
  // throws. It may be called twice: consecutive removals share the first one's wait for the rows.
  std::future<void> remove_port_forwards(PortForwardEdit edit, Epoch epoch);
  // The last step of finalize_upgrade().
  std::future<void> raise_format_level(nat::FormatLevel level);
  // Ends the live connections with these keys.
  std::future<void> terminate_connections(std::vector<ConnectionKey> keys);
  // See AddressRelease.
  std::future<void> release_addresses(AddressSet addresses,
                                      std::shared_ptr<std::atomic<std::uint64_t>> remaining_block_count);
  // Changes nothing, and waits as for a change in `batch`. For a command that finds its change made already,
  // since the command that made it may have failed.
  std::future<void> confirm_change(BatchIndex batch);
  // That of this node's last term as the primary.
  [[nodiscard]] Epoch get_epoch() const { return writer_.get_epoch(); }
  // Like result.get(), but also throws if this task is stalled. It throws a copy of the error, since
  // ThreadSanitizer cannot see the reference count of an exception that two threads share.
  void wait_for_change(const std::shared_future<void>& result) const;
  // For the node's stop. From now on, wait_for_change() throws NotPrimaryError instead of waiting.
  void abandon_waits() { are_waits_abandoned_.set(true); }

  // For the link task. Returns whether this task has neither stepped nor used CPU time for timeout_ns.
  bool detect_stall(MonotonicNs now_ns, MonotonicNs cpu_time_ns, MonotonicNs timeout_ns);

 private:
  using ChangeFactory = std::function<std::unique_ptr<OperatorChange>()>;
  struct Request {
    ChangeFactory create_change;  // Called when the request's turn comes.
    Epoch epoch = 0;
    bool may_overtake = false;
    PortForwardEdit removal;  // Only from remove_port_forwards().
    std::promise<void> result;
    std::unique_ptr<OperatorChange> change;
  };
  struct PendingCommit {
    CommitWait wait;
    std::promise<void> result;
    BatchIndex batch = 0;
    std::uint64_t log_id = 0;
    std::optional<MonotonicNs> visible_ns;  // Set in the step after the one that saw the commit.
    bool is_committed = false;
  };

  std::future<void> submit_request(ChangeFactory create_change, std::optional<Epoch> epoch = {},
                                   bool may_overtake = false, PortForwardEdit removal = {});
  // Those of the removals of `epoch` at the front of the queue.
  std::vector<PortForwardEdit> list_queued_removals(Epoch epoch);
  // Throws if a client should no longer wait for this task.
  void check_stall() const;
  // For a visible change. Returns whether it is durable, and throws if the wait has failed.
  bool poll_durability(const PendingCommit& commit, MonotonicNs visible_ns, MonotonicNs now_ns);
  // These return the time of the next step that they need.
  MonotonicNs retire_drained_addresses(MonotonicNs now_ns);
  MonotonicNs poll_commits(MonotonicNs now_ns);
  MonotonicNs step_requests(MonotonicNs now_ns);
  // Resets `request` once it is logged or has failed.
  MonotonicNs step_request(std::optional<Request>& request, MonotonicNs now_ns);

  nat::NatState& rows_;
  const replica::ReplicaState& state_;
  const replica::CommitHistory& history_;
  LogWriter& writer_;
  const ForwardingLimits limits_;

  std::mutex mutex_;
  std::deque<Request> queued_requests_ GUARDED_BY(mutex_);

  std::optional<Request> running_request_;
  std::optional<Request> overtaking_request_;  // running_request_ does not step meanwhile.
  std::vector<PendingCommit> pending_commits_;
  std::future<void> retirement_;  // Valid while a retirement is pending.
  MonotonicNs next_retirement_ns_ = 0;
  nat::SubscriberDrain subscriber_drain_;
  // The durable batch that a waiting change saw last, and when one saw it first.
  std::optional<BatchIndex> awaited_durable_batch_;
  MonotonicNs disk_progress_ns_ = 0;
  Counter step_count_;
  Relaxed<bool> are_waits_abandoned_;

  // Written by the link task.
  Counter progress_;
  StallDetector stall_detector_{progress_};
  Relaxed<MonotonicNs> overdue_ns_;  // The duration of the stall beyond its timeout.
};

}  // namespace ftnat::primary

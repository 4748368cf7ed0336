#include "primary/operator_task.h"

#include "base/logging.h"
#include "nat/policy/assignment_change.h"
#include "nat/policy/policy_change.h"
#include "nat/policy/static_quarantine.h"
#include "primary/address_release.h"
#include "primary/connection_termination.h"
#include "primary/settings_change.h"

namespace ftnat::primary {
namespace {

constexpr MonotonicNs kRetirementIntervalNs = OperatorTask::kMaxStepIntervalNs;
constexpr MonotonicNs kNoStepNs{INT64_MAX};
// A change waits for the disks while the durable batch advances, but for less than a client does.
constexpr MonotonicNs kDiskStallTimeoutNs = 8 * kSecondNs;
constexpr MonotonicNs kDurabilityTimeoutNs = 60 * kSecondNs;
constexpr MonotonicNs kDurabilityPollIntervalNs = 2 * kMillisecondNs;
// The clients of a stalled task wait so long for a handover, which may go to a cold standby.
constexpr MonotonicNs kHandoverTimeoutNs = 5 * kSecondNs;
constexpr std::chrono::milliseconds kStallPollInterval(5);

class Confirmation final : public OperatorChange {
 public:
  Confirmation(LogWriter& writer, BatchIndex batch) : OperatorChange(writer) { last_batch_ = batch; }
  std::optional<MonotonicNs> step(MonotonicNs /*now_ns*/) override { return std::nullopt; }
};

}  // namespace

std::future<void> OperatorTask::change_settings(nat::NatSettings settings,
                                                std::optional<nat::SettingsVersion> version,
                                                std::optional<Epoch> epoch) {
  return submit_request(
      [this, settings = std::move(settings), version]() mutable {
        return std::make_unique<SettingsChange>(writer_, rows_, std::move(settings), version);
      },
      epoch);
}

std::future<void> OperatorTask::change_port_forwards(PortForwardEdit edit, bool ends_connections,
                                                     std::optional<Epoch> epoch) {
  return submit_request(
      [this, edit = std::move(edit), ends_connections] {
        auto change = std::make_unique<SettingsChange>(writer_, rows_, std::nullopt);
        change->edit_port_forwards(edit, ends_connections);
        return change;
      },
      epoch);
}

std::future<void> OperatorTask::remove_port_forwards(PortForwardEdit edit, Epoch epoch) {
  const auto create_change = [this, edit, epoch] {
    auto change = std::make_unique<SettingsChange>(writer_, rows_, std::nullopt);
    const std::vector<PortForwardEdit> later_edits = list_queued_removals(epoch);
    change->edit_port_forwards(
        [&](const nat::NatState& state, GroupTimeMs now, std::vector<nat::StaticMapping>& forwards) {
          edit(state, now, forwards);
          for (const PortForwardEdit& later_edit : later_edits) {
            try {
              later_edit(state, now, forwards);
            } catch (const InputError&) {
              // Its own request reports that.
            }
          }
        },
        /*ends_connections=*/false);
    return change;
  };
  return submit_request(create_change, epoch, /*may_overtake=*/false, std::move(edit));
}

std::vector<PortForwardEdit> OperatorTask::list_queued_removals(Epoch epoch) {
  std::vector<PortForwardEdit> edits;
  const std::lock_guard guard(mutex_);
  for (const Request& request : queued_requests_) {
    if (request.may_overtake) continue;
    if (!request.removal || request.epoch != epoch) break;
    edits.push_back(request.removal);
  }
  return edits;
}

std::future<void> OperatorTask::raise_format_level(nat::FormatLevel level) {
  return submit_request([this, level] {
    auto change = std::make_unique<SettingsChange>(writer_, rows_, std::nullopt);
    change->raise_format_level(level);
    return change;
  });
}

std::future<void> OperatorTask::terminate_connections(std::vector<ConnectionKey> keys) {
  return submit_request(
      [this, keys = std::move(keys)]() mutable {
        return std::make_unique<ConnectionTermination>(writer_, std::move(keys));
      },
      {}, /*may_overtake=*/true);
}

std::future<void> OperatorTask::release_addresses(
    AddressSet addresses, std::shared_ptr<std::atomic<std::uint64_t>> remaining_block_count) {
  return submit_request([this, addresses = std::move(addresses), count = std::move(remaining_block_count)] {
    return std::make_unique<AddressRelease>(writer_, rows_, addresses, count);
  });
}

std::future<void> OperatorTask::confirm_change(BatchIndex batch) {
  return submit_request([this, batch] { return std::make_unique<Confirmation>(writer_, batch); }, {},
                        /*may_overtake=*/true);
}

std::future<void> OperatorTask::submit_request(ChangeFactory create_change, std::optional<Epoch> epoch,
                                               bool may_overtake, PortForwardEdit removal) {
  if (!epoch) epoch = get_epoch();
  // Between two terms of this node, another primary may confirm a newer change.
  auto create_in_epoch = [create = std::move(create_change), epoch] {
    std::unique_ptr<OperatorChange> change = create();
    if (change->get_last_position().epoch != epoch)
      throw NotPrimaryError("the primary changed; nothing was applied");
    return change;
  };
  std::unique_lock lock(mutex_, std::defer_lock);
  for (; !lock.try_lock(); std::this_thread::yield()) check_stall();
  queued_requests_.push_back({std::move(create_in_epoch), *epoch, may_overtake, std::move(removal)});
  wake();
  return queued_requests_.back().result.get_future();
}

bool OperatorTask::detect_stall(MonotonicNs now_ns, MonotonicNs cpu_time_ns, MonotonicNs timeout_ns) {
  progress_.set(step_count_.get() + cpu_time_ns.get_value());
  overdue_ns_.set(stall_detector_.measure_stall_ns(now_ns) - timeout_ns);
  return overdue_ns_.get() > 0;
}

// An abandoned request runs only in the epoch of its submission, and in order, so it undoes no later one.
void OperatorTask::check_stall() const {
  if (are_waits_abandoned_.get())
    throw NotPrimaryError("the node stops; the change may or may not take effect");
  constexpr const char* kMessage = "the operator thread is stalled; the change may or may not take effect";
  const MonotonicNs overdue_ns = overdue_ns_.get();
  if (overdue_ns > 0 && !writer_.is_epoch_open(writer_.get_epoch())) throw NotPrimaryError(kMessage);
  if (overdue_ns > kHandoverTimeoutNs) throw std::runtime_error(kMessage);
}

MonotonicNs OperatorTask::step(MonotonicNs now_ns) {
  step_count_.add();
  // The request is last, since now_ns is stale after a step that compiles a policy.
  return std::min({retire_drained_addresses(now_ns), poll_commits(now_ns), step_requests(now_ns)});
}

MonotonicNs OperatorTask::retire_drained_addresses(MonotonicNs now_ns) {
  if (now_ns < next_retirement_ns_) return next_retirement_ns_;
  next_retirement_ns_ = now_ns + kRetirementIntervalNs;
  try {
    if (retirement_.valid() && retirement_.wait_for(std::chrono::seconds(0)) == std::future_status::ready)
      retirement_.get();
    if (retirement_.valid() || !state_.is_writing()) return next_retirement_ns_;
    state_.read_rows(state_.get_identity(), [this] {
      const auto policy = rows_.share_policy();
      if (!policy || !(nat::has_drained_address(rows_, *policy, writer_.get_group_time()) ||
                       subscriber_drain_.has_drained_range(rows_, *policy) ||
                       nat::is_assignment_report_due(*policy, writer_.get_group_time()) ||
                       nat::has_ended_quarantine(rows_, *policy, writer_.get_group_time())))
        return;
      retirement_ =
          submit_request([this] { return std::make_unique<SettingsChange>(writer_, rows_, std::nullopt); });
    });
  } catch (const NotPrimaryError&) {
    log_debug("the next primary retires the drained addresses");
  } catch (const std::runtime_error& error) {
    log_warning("the policy is not updated yet: {}", error.what());
  }
  return next_retirement_ns_;
}

MonotonicNs OperatorTask::poll_commits(MonotonicNs now_ns) {
  MonotonicNs next_step_ns = kNoStepNs;
  for (PendingCommit& commit : std::exchange(pending_commits_, {})) {
    try {
      // now_ns precedes this step, so it may precede a commit that this step sees.
      if (commit.is_committed && !commit.visible_ns) commit.visible_ns = now_ns + limits_.read_lease_ns;
      commit.is_committed = commit.is_committed || commit.wait.poll_commit(history_, now_ns);
      MonotonicNs poll_ns = commit.visible_ns.value_or(now_ns + kCommitPollIntervalNs);
      if (commit.visible_ns && now_ns >= *commit.visible_ns) {
        if (poll_durability(commit, *commit.visible_ns, now_ns)) {
          commit.result.set_value();
          continue;
        }
        poll_ns = now_ns + kDurabilityPollIntervalNs;
      }
      next_step_ns = std::min(next_step_ns, poll_ns);
      pending_commits_.push_back(std::move(commit));
    } catch (const std::runtime_error&) {
      commit.result.set_exception(std::current_exception());
    }
  }
  return next_step_ns;
}

bool OperatorTask::poll_durability(const PendingCommit& commit, MonotonicNs visible_ns, MonotonicNs now_ns) {
  const BatchIndex durable_batch = writer_.get_durable_batch();
  // Second: a durable batch that it confirms is of the change's log.
  if (state_.get_identity().log_id != commit.log_id)
    throw NotPrimaryError("the primary changed; the change was committed, but may not be durable");
  if (durable_batch >= commit.batch) return true;
  if (std::exchange(awaited_durable_batch_, durable_batch) != durable_batch) disk_progress_ns_ = now_ns;
  if (now_ns - disk_progress_ns_ >= kDiskStallTimeoutNs || now_ns - visible_ns >= kDurabilityTimeoutNs)
    throw NotDurableError();
  return false;
}

MonotonicNs OperatorTask::step_requests(MonotonicNs now_ns) {
  if (overtaking_request_) return step_request(overtaking_request_, now_ns);
  if (!running_request_) {
    const std::lock_guard guard(mutex_);
    if (queued_requests_.empty()) return kNoStepNs;
    running_request_ = std::move(queued_requests_.front());
    queued_requests_.pop_front();
  }
  const MonotonicNs next_step_ns = step_request(running_request_, now_ns);
  if (!running_request_ || !running_request_->change->is_interruptible()) return next_step_ns;
  const std::lock_guard guard(mutex_);
  const auto request = std::ranges::find_if(queued_requests_, &Request::may_overtake);
  if (request == queued_requests_.end()) return next_step_ns;
  overtaking_request_ = std::move(*request);
  queued_requests_.erase(request);
  return now_ns;
}

MonotonicNs OperatorTask::step_request(std::optional<Request>& request, MonotonicNs now_ns) {
  auto& [create_change, epoch, may_overtake, removal, result, change] = request.value();
  try {
    if (!change) change = create_change();
    if (const auto next_step_ns = change->step(now_ns)) return *next_step_ns;
    pending_commits_.push_back({CommitWait(change->get_last_position()), std::move(result),
                                change->get_last_position().batch, state_.get_identity().log_id});
  } catch (const std::exception&) {
    result.set_exception(std::current_exception());
  }
  request.reset();
  return now_ns;
}

void OperatorTask::wait_for_change(const std::shared_future<void>& result) const try {
  while (result.wait_for(kStallPollInterval) != std::future_status::ready) check_stall();
  result.get();
} catch (const InputError& error) {
  throw InputError(error.what());
} catch (const NotPrimaryError& error) {
  throw NotPrimaryError(error.what());
} catch (const NotDurableError&) {
  throw NotDurableError();
} catch (const std::exception& error) {
  throw std::runtime_error(error.what());
}

}  // namespace ftnat::primary

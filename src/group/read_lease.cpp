#include "group/read_lease.h"

namespace ftnat::group {

void ReadLease::renew_lease(std::optional<NodeIndex> primary) {
  const bool has_state = context_.host.get_state_status() == StateStatus::kReady &&
                         membership_.get_admission_state() != AdmissionState::kStopped;
  if (!has_state && std::exchange(barrier_, std::nullopt)) context_.host.set_read_barrier(std::nullopt);
  const bool may_renew =
      has_state && membership_.is_log_trusted() && primary && context_.condition.can_renew_lease;
  const Epoch epoch = membership_.get_adopted_epoch();
  if (std::exchange(pending_epoch_, epoch) != epoch || !may_renew) pending_barriers_.clear();
  if (primary && primary != context_.self && membership_.has_echo(*primary)) {
    const Heartbeat& echo = membership_.get_heartbeat(*primary);
    // A batch can overtake the heartbeats, so this one may be from before the primary had a clock.
    if (echo.position.epoch == epoch || !is_epoch_committed())
      update_clock_bound(echo.echo_sent_ns, echo.group_clock_ns);
  }
  if (!may_renew) return;
  if (primary == context_.self) return collect_grants();
  collect_echo(*primary);
  const BatchIndex readable_batch = std::min(context_.committed_batch, context_.host.get_applied_batch());
  for (; !pending_barriers_.empty(); pending_barriers_.pop_front()) {
    const auto& [barrier, batch] = pending_barriers_.front();
    if (batch <= readable_batch) {
      complete_barrier(barrier);
    } else if (context_.now_ns - barrier.start_ns < context_.options.limits.read_lease_ns) {
      break;
    }
  }
}

bool ReadLease::is_epoch_committed() const {
  return context_.committed_batch != 0 &&
         context_.log.find_position(context_.committed_batch) ==
             LogPosition{membership_.get_adopted_epoch(), context_.committed_batch};
}

void ReadLease::update_clock_bound(MonotonicNs time_ns, MonotonicNs clock_ns) {
  if (is_epoch_committed()) {
    clock_bound_ = {time_ns, clock_ns};
    return;
  }
  if (!clock_bound_ || time_ns <= clock_bound_->start_ns) return;
  const MonotonicNs elapsed_ns = time_ns - clock_bound_->start_ns;
  if (elapsed_ns > context_.options.limits.read_lease_ns) return clock_bound_.reset();
  // Each of two clocks may drift by 1%.
  clock_bound_ = {time_ns, std::max(clock_ns, clock_bound_->group_clock_ns + elapsed_ns + elapsed_ns / 32)};
}

void ReadLease::collect_grants() {
  const auto complete_own_barrier = [this](MonotonicNs start_ns) {
    update_clock_bound(start_ns, context_.host.read_group_clock_ns(start_ns));
    if (clock_bound_ && clock_bound_->start_ns == start_ns) complete_barrier(*clock_bound_);
  };
  if (!context_.options.is_replicated) return complete_own_barrier(context_.now_ns);
  for (const NodeIndex peer : context_.peers) {
    if (membership_.is_in_same_epoch(peer))
      complete_own_barrier(membership_.get_heartbeat(peer).echo_sent_ns);
  }
}

void ReadLease::collect_echo(NodeIndex primary) {
  const Heartbeat& echo = membership_.get_heartbeat(primary);
  // The primary's group clock starts with its first batch.
  if (!membership_.has_echo(primary) || echo.position.epoch != pending_epoch_) return;
  if (pending_barriers_.empty() || echo.echo_sent_ns > pending_barriers_.back().barrier.start_ns)
    pending_barriers_.push_back({{echo.echo_sent_ns, echo.group_clock_ns}, echo.position.batch});
}

void ReadLease::complete_barrier(ReadBarrier barrier) {
  if (barrier_ && barrier.start_ns <= barrier_->start_ns) return;
  barrier_ = barrier;
  context_.host.set_read_barrier(barrier_);
}

}  // namespace ftnat::group

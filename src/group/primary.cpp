#include "group/primary.h"

#include <fmt/format.h>

#include "group/epoch.h"

namespace ftnat::group {
namespace {

// Two clocks that each drift by 1% disagree by 2%, so the holder counts on less than the replica granted.
constexpr int kUsableLeasePercent = 97;
constexpr int kFlapWindowLeaseCount = 20;
constexpr int kRenewalBackoffLeaseCount = 2;
constexpr int kYieldLeaseCount = 4;

}  // namespace

Primary::Primary(GroupContext& context, const Membership& membership, Epoch epoch)
    : context_(context), membership_(membership), epoch_(epoch), sender_(context, membership, epoch) {
  FTNAT_ASSERT(get_epoch_owner(epoch_) == context_.self);
  FTNAT_ASSERT(epoch_ > context_.log.get_position().epoch && epoch_ <= membership_.get_adopted_epoch());
  if (!context_.options.is_replicated) lease_end_ns_ = kNeverNs;
  context_.host.start_primary(epoch_, is_recovery(context_.log.get_position(), epoch_));
}

void Primary::advance_term(bool is_recovering) {
  if (context_.options.is_replicated) {
    check_progress();
    renew_lease();
  }
  if (has_newer_epoch() || (is_recovering && !has_lease() && !has_admitted_peer()) ||
      context_.host.get_state_status() == StateStatus::kMissing) {
    step_down();
  }
  sender_.check_streams();
  if (successor_ && phase_ < Phase::kStopping) advance_switchover(*successor_);
  if (phase_ == Phase::kServing && is_stop_requested_) phase_ = Phase::kStopping;
  if (phase_ < Phase::kStopping && sender_.is_epoch_committed()) {
    set_emit_deadline(has_log_space() ? lease_end_ns_ : 0);
  }
  if (phase_ == Phase::kStopping) stop_workers();
  if (phase_ != Phase::kFlushing) return;
  if (is_deposed_ || context_.has_passed(phase_deadline_ns_)) {
    successor_.reset();
    phase_ = Phase::kFinished;
  } else if (context_.repeat_unless(is_log_flushed())) {
    phase_ = Phase::kFinished;
  }
}

bool Primary::advance_log() {
  const bool has_sealed = phase_ < Phase::kStopping && sender_.seal_batch_if_due();
  if (has_sealed && !has_log_space()) set_emit_deadline(0);
  return sender_.send_batches() || has_sealed;
}

// Only a commit frees log space, and a commit may first need one more batch: a snapshot's cut or the start of
// an epoch. So the workers stop while there is still space for their last records and for those batches.
bool Primary::has_log_space() const { return !context_.log.is_half_full_after(context_.committed_batch); }

// If the log commits too slowly, the primary yields: it lets its lease end but keeps its role, since as a
// candidate it would have the newest log and win again. If replay stalls before the epoch's first batch, it
// steps down, since another candidate may need its vote.
void Primary::check_progress() {
  if (context_.log.get_position().epoch == epoch_) {
    if (!is_yielding() && watchdog_.should_yield())
      yield_end_ns_ = context_.now_ns + kYieldLeaseCount * context_.lease_ns;
  } else if (const std::uint64_t progress = context_.host.get_replay_progress();
             std::exchange(replay_progress_, progress) != progress) {
    replay_progress_ns_ = context_.running_ns;
  } else if (context_.running_ns - replay_progress_ns_ >= context_.stall_timeout_ns) {
    has_stalled_promotion_ = true;
    step_down();
  }
}

void Primary::renew_lease() {
  const MonotonicNs usable_ns = context_.lease_ns / 100 * kUsableLeasePercent;
  bool has_responsive_peer = false;
  for (const NodeIndex peer : context_.peers) {
    if (!membership_.is_accepted(peer)) continue;
    has_responsive_peer |= membership_.has_recent_echo(peer);
    const Announcement& state = membership_.get_heartbeat(peer).state;
    if (state.granted_epoch != epoch_ || state.granted_request_ns + usable_ns <= lease_end_ns_) continue;
    lease_end_ns_ = state.granted_request_ns + usable_ns;
    if (has_lease()) has_lease_expired_ = has_used_grace_ = false;
  }
  const bool is_in_grace = context_.polled_ns < grace_end_ns_;
  if (!is_in_grace && context_.polled_ns >= lease_end_ns_ && !std::exchange(has_lease_expired_, true)) {
    // If the round trip is close to the lease, the lease expires again and again. Backing off lets the
    // replicas take over, which ends the intermittent service.
    if (context_.now_ns < flap_window_end_ns_)
      renewal_backoff_end_ns_ = context_.now_ns + kRenewalBackoffLeaseCount * context_.lease_ns;
    flap_window_end_ns_ = context_.now_ns + kFlapWindowLeaseCount * context_.lease_ns;
  }
  // A request whose answer cannot arrive in time would only keep the replicas from taking over.
  const bool expects_answer =
      (has_responsive_peer || is_in_grace) && context_.now_ns >= renewal_backoff_end_ns_;
  requests_lease_ = !is_deposed_ && context_.host.is_healthy() && !is_yielding() && expects_answer;
}

void Primary::handle_pause() {
  if (!std::exchange(has_used_grace_, true)) grace_end_ns_ = context_.now_ns + context_.lease_ns / 2;
}

// A reachable peer that has adopted a higher epoch refuses this epoch's batches, so it can rejoin only after
// another election.
bool Primary::has_newer_epoch() const {
  return context_.host.get_fence_epoch() > epoch_ || std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
           const Announcement& state = membership_.get_heartbeat(peer).state;
           return membership_.is_accepted(peer) && state.adopted_epoch > epoch_ &&
                  (state.election_state == ElectionState::kPrimary || membership_.has_recent_echo(peer));
         });
}

// An admitted peer grants a lease without a recovery, so the primary need not step down for one. If it did, a
// peer that is still joining could not elect it again.
bool Primary::has_admitted_peer() const {
  return std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
    return membership_.is_live_member(peer) &&
           is_admitted(membership_.get_heartbeat(peer).state.admission_state);
  });
}

void Primary::step_down() {
  is_deposed_ = true;
  requests_lease_ = false;
  successor_.reset();
  phase_ = std::max(phase_, Phase::kStopping);
}

bool Primary::can_take_over(NodeIndex peer) const {
  return sender_.is_caught_up(peer) && membership_.get_heartbeat(peer).state.is_eligible;
}

std::optional<std::string> Primary::start_switchover(std::optional<NodeIndex> target) {
  if (phase_ != Phase::kServing || !is_serving()) return "the primary is not serving";
  if (target == context_.self) {
    return fmt::format("{} is the primary already", context_.options.node_names[context_.self]);
  }
  const auto* successor = std::ranges::find_if(
      context_.peers, [&](NodeIndex peer) { return peer == target.value_or(peer) && can_take_over(peer); });
  if (successor == context_.peers.end()) {
    return target ? "the target is not a caught-up replica" : "no replica is caught up";
  }
  context_.host.begin_switchover();
  successor_ = *successor;
  switchover_id_ = context_.create_id();
  phase_ = Phase::kAdvertising;
  phase_deadline_ns_ = context_.now_ns + context_.stall_timeout_ns;
  return std::nullopt;
}

void Primary::advance_switchover(NodeIndex target) {
  if (!can_take_over(target) || context_.has_passed(phase_deadline_ns_)) {
    context_.host.cancel_drain();
    successor_.reset();
    phase_ = Phase::kServing;
    return;
  }
  if (membership_.get_heartbeat(target).state.switchover_id == switchover_id_) phase_ = Phase::kDraining;
  if (phase_ == Phase::kDraining && context_.repeat_unless(context_.host.drain_traffic())) {
    phase_ = Phase::kStopping;
  }
}

void Primary::stop_workers() {
  set_emit_deadline(0);
  if (!context_.repeat_unless(context_.host.stop_primary())) return;
  phase_ = Phase::kFlushing;
  phase_deadline_ns_ = context_.now_ns + context_.lease_ns;
  if (!context_.options.is_replicated) context_.commit_batch(context_.log.get_position().batch);
}

// If the next primary lacked the last batches, this node would need a snapshot to follow it.
bool Primary::is_log_flushed() const {
  if (successor_) return sender_.has_stored_log(*successor_);
  return std::ranges::all_of(context_.peers, [&](NodeIndex peer) {
    return sender_.has_stored_log(peer) || !sender_.is_caught_up(peer);
  });
}

void Primary::set_emit_deadline(MonotonicNs deadline) {
  FTNAT_ASSERT(deadline <= lease_end_ns_);
  FTNAT_ASSERT(deadline == 0 || (sender_.is_epoch_committed() && !is_deposed_));
  if (std::exchange(emit_deadline_ns_, deadline) != deadline) context_.host.set_emit_deadline(deadline);
}

void Primary::fill_announcement(NodeIndex peer, Announcement& state) const {
  state.election_state = ElectionState::kPrimary;
  state.claimed_epoch = epoch_;
  state.requests_lease = requests_lease_;
  if (peer == successor_) state.switchover_id = switchover_id_;
  sender_.fill_announcement(peer, state);
}

}  // namespace ftnat::group

#include "group/primary.h"

#include <fmt/format.h>

#include "group/automatic_recovery.h"
#include "group/epoch.h"

namespace ftnat::group {
namespace {

constexpr MonotonicNs kPromotionStallTimeoutNs = 500 * kMillisecondNs;
// Three times the interval of an idle primary's batches.
constexpr MonotonicNs kLogProgressTimeoutNs = 300 * kMillisecondNs;

}  // namespace

Primary::Primary(GroupContext& context, const Membership& membership, Epoch epoch)
    : context_(context), membership_(membership), epoch_(epoch), sender_(context, membership, epoch) {
  FTNAT_ASSERT(get_epoch_owner(epoch_) == context_.self);
  FTNAT_ASSERT(epoch_ > context_.log.get_position().epoch && epoch_ <= membership_.get_adopted_epoch());
  const bool is_recovery = membership_.is_recovery();
  if (is_recovery) record_recovery();
  if (context_.log.get_position() == LogPosition()) {
    context_.history = {context_.create_id(), context_.options.read_wall_clock()};
    context_.history.is_from_one_state = context_.options.is_replicated ? 0 : 1;
  }
  context_.host.start_primary(epoch_, is_recovery, context_.history);
}

void Primary::record_recovery() {
  const StateSummaries summaries = membership_.collect_summaries();
  const StateSummary own = context_.get_state_summary();
  std::uint32_t compared_mask = 0;
  int intact_state_count = 0;
  int verified_state_count = 0;
  for (NodeIndex node = 0; node < kGroupSize && context_.options.is_replicated; ++node) {
    const std::optional<StateSummary>& state = summaries[node];
    if (!state || !descends_from(own, *state)) continue;
    compared_mask |= 1U << node;
    if (state->is_intact()) ++intact_state_count;
    if (state->is_verified()) ++verified_state_count;
  }
  // Of any two current disks, one has each durable reservation. One disk may be stale and pass for intact, so
  // that takes three intact ones, or two that are verified. A replaced machine verifies its own stale disk,
  // of which only an operator would know.
  const bool has_two_current_states =
      verified_state_count >= 2 && context_.recovery_kind != RecoveryKind::kAutomaticOfThree;
  const bool has_one_state = intact_state_count < 3 && !has_two_current_states;
  // An earlier term may have ended before it logged its recovery.
  context_.history.remove_recoveries_after(own.position.batch, own.position);
  context_.history.add_recovery({context_.create_id(), own.position}, context_.options.read_wall_clock(),
                                compared_mask, has_one_state);
  if (context_.recovery_kind != RecoveryKind::kRequested)
    context_.history.automatic_count = AutomaticRecovery::count_consecutive_recoveries(own);
  if (intact_state_count == 0 && !own.is_intact())
    context_.history.is_from_one_state = log::History::kNoIntactState;
}

void Primary::advance_term(bool is_recovering) {
  if (context_.options.is_replicated && !has_first_batch()) check_promotion();
  if (has_newer_epoch() || (is_recovering && !has_admitted_peer()) ||
      context_.host.get_state_status() == StateStatus::kMissing) {
    step_down();
  }
  sender_.check_replicas();
  for (const NodeIndex peer : context_.peers) record_log_progress(peer);
  const bool is_degraded = is_writable_ && context_.health <= Health::kDegraded;
  degraded_since_ns_ = is_degraded ? std::min(degraded_since_ns_, context_.now_ns) : kNeverNs;
  // First: a stopping node drains in any step that ends without a successor.
  if (successor_ && phase_ < Phase::kStopping) advance_switchover(*successor_);
  for (const NodeIndex peer : sort_peers_by_health()) {
    if (phase_ == Phase::kServing && is_writable_ && should_hand_over(peer)) start_switchover(peer);
  }
  if (phase_ == Phase::kServing && is_stop_requested_) begin_stop();
  update_writable();
  if (phase_ >= Phase::kStopping) advance_stop();
}

bool Primary::advance_log() {
  const bool has_sealed = phase_ < Phase::kStopping && sender_.seal_batch_if_due();
  if (has_sealed) update_writable();
  return sender_.send_batches(phase_ != Phase::kServing) || has_sealed;
}

// Only a commit frees log space, and a commit may first need one more batch: a snapshot's cut or the start of
// an epoch. So the workers stop writing while there is still space for their last records and those batches.
void Primary::update_writable() {
  const bool is_writable = phase_ < Phase::kStopping && sender_.is_epoch_committed() &&
                           !context_.log.is_half_full_after(context_.committed_batch);
  if (std::exchange(is_writable_, is_writable) != is_writable) context_.host.set_writable(is_writable);
}

// The replicas replace a winner whose replay stalls much sooner, but a single one needs this node's vote.
void Primary::check_promotion() {
  const std::uint64_t progress = context_.host.get_replay_progress();
  if (std::exchange(replay_progress_, progress) != progress) {
    replay_progress_ns_ = context_.running_ns;
  } else if (context_.running_ns - replay_progress_ns_ >=
             std::max(kPromotionStallTimeoutNs, context_.get_delay_limit_ns())) {
    has_stalled_promotion_ = true;
    step_down();
  }
}

bool Primary::has_quorum() const {
  return !context_.options.is_replicated || std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
    return membership_.is_in_same_epoch(peer) && membership_.has_recent_echo(peer);
  });
}

// A recovery may be abandoned for another state until one of its batches is committed.
bool Primary::has_current_rows() const {
  return sender_.is_epoch_committed() ||
         (has_first_batch() && context_.committed_batch != 0 &&
          context_.log.find_position(context_.committed_batch).epoch >= membership_.get_recovery_epoch());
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

// An admitted peer gives a quorum without a recovery, so the primary need not step down for one. If it did, a
// peer that is still joining could not elect it again.
bool Primary::has_admitted_peer() const {
  return std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
    return membership_.is_live_member(peer) &&
           is_admitted(membership_.get_heartbeat(peer).state.admission_state);
  });
}

void Primary::step_down() {
  is_deposed_ = true;
  successor_.reset();
  phase_ = std::max(phase_, Phase::kStopping);
}

std::array<NodeIndex, 2> Primary::sort_peers_by_health() const {
  const auto [first, second] = context_.peers;
  const auto get_rank = [this](NodeIndex peer) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    return std::tuple(-preparation_timeout_counts_[peer], !heartbeat.has_flag(Heartbeat::kHasImpairedPath),
                      heartbeat.state.health, heartbeat.state.priority, peer != context_.distant_peer);
  };
  const bool is_sorted = get_rank(first) >= get_rank(second);
  return is_sorted ? context_.peers : std::array{second, first};
}

bool Primary::can_take_over(NodeIndex peer) const { return sender_.is_caught_up(peer) && could_serve(peer); }

bool Primary::could_serve(NodeIndex peer) const {
  const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
  return heartbeat.state.is_eligible && !heartbeat.state.has_fault &&
         (!heartbeat.has_flag(Heartbeat::kHasImpairedPath) || context_.has_fault() ||
          !context_.condition.path.impairment.empty());
}

void Primary::record_log_progress(NodeIndex peer) {
  const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
  // It has got what was committed then, or as many batches as have been committed since.
  const BatchIndex earlier_committed_batch = progress_committed_batches_[peer];
  const BatchIndex expected_batch =
      std::min(earlier_committed_batch,
               peer_positions_[peer].batch + (context_.committed_batch - earlier_committed_batch));
  const bool keeps_up =
      heartbeat.position != peer_positions_[peer] && heartbeat.position.batch >= expected_batch;
  // The flag says that probes arrive at its sender, so only that of `peer` shows the log's direction.
  const bool misses_batches = heartbeat.has_flag(Heartbeat::kAwaitsLog) &&
                              heartbeat.has_flag(Heartbeat::kReachesThirdNode) &&
                              heartbeat.position.batch < context_.committed_batch &&
                              !sender_.is_policy_in_transit(heartbeat.position.batch);
  const bool is_reached_by_replica =
      membership_.get_heartbeat(kGroupSize - context_.self - peer).has_flag(Heartbeat::kReachesThirdNode);
  if (keeps_up || !is_reached_by_replica || (membership_.has_recent_echo(peer) && !misses_batches)) {
    peer_positions_[peer] = heartbeat.position;
    progress_committed_batches_[peer] = context_.committed_batch;
    log_progress_ns_[peer] = context_.running_ns;
  }
}

// Whether this node's log reaches fewer than two working disks, and that of `peer` would reach the third.
bool Primary::reaches_more_disks(NodeIndex peer) const {
  const NodeIndex third_node = kGroupSize - context_.self - peer;
  return (context_.is_disk_lagging[context_.self] || context_.is_disk_lagging[peer]) &&
         context_.running_ns - log_progress_ns_[third_node] > kLogProgressTimeoutNs;
}

bool Primary::should_hand_over(NodeIndex peer) const {
  if (!can_take_over(peer) || is_target_excluded_[peer] || context_.now_ns > last_attempt_ns_) return false;
  if (!context_.condition.fault.empty() || reaches_more_disks(peer) ||
      context_.condition.path.is_peer_better[peer])
    return true;
  if (!context_.condition.path.impairment.empty() && !context_.condition.path.should_keep_role &&
      !membership_.get_heartbeat(peer).has_flag(Heartbeat::kHasImpairedPath))
    return true;
  if (sender_.carries_large_batch()) return false;  // That explains any delay.
  // A new primary can make a joining node start its fetch again, which a delay alone does not justify.
  const NodeIndex third_node = kGroupSize - context_.self - peer;
  if (membership_.has_recent_echo(third_node) &&
      !membership_.get_heartbeat(third_node).has_flag(Heartbeat::kHasState))
    return false;
  if (context_.has_fault()) return true;
  // Every node is degraded for a moment after a takeover, or after a pause of them all.
  const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
  return heartbeat.state.health == Health::kHealthy &&
         heartbeat.echo_sent_ns - context_.election_timeout_ns > degraded_since_ns_;
}

std::optional<std::string> Primary::start_switchover(std::optional<NodeIndex> target) {
  if (phase_ != Phase::kServing || !is_serving()) return "the primary is not serving";
  if (target == context_.self) {
    return fmt::format("{} is the primary already", context_.options.node_names[context_.self]);
  }
  const std::array peers = sort_peers_by_health();
  const auto* successor = std::ranges::find_if(
      peers, [&](NodeIndex peer) { return peer == target.value_or(peer) && can_take_over(peer); });
  if (successor == peers.end()) {
    return target ? "the target is not a caught-up replica that could forward"
                  : "no replica is caught up and could forward";
  }
  successor_ = *successor;
  switchover_id_ = context_.create_id();
  phase_ = Phase::kPreparing;
  phase_deadline_ns_ = context_.now_ns + kPreparationTimeoutNs;
  return std::nullopt;
}

void Primary::advance_switchover(NodeIndex target) {
  const bool has_timed_out = context_.check_deadline(phase_deadline_ns_);
  // A cold target's log can fill up during its replay, which then frees it.
  const bool awaits_log_space = sender_.has_refused_batch(target) && membership_.is_live_member(target) &&
                                !sender_.needs_snapshot(target) && could_serve(target);
  if ((!can_take_over(target) && !awaits_log_space) || has_timed_out) {
    preparation_timeout_counts_[target] += has_timed_out ? 1 : 0;
    is_target_excluded_[target] = has_timed_out && last_attempt_ns_ != kNeverNs;
    successor_.reset();
    phase_ = Phase::kServing;
  } else if (can_take_over(target) &&
             membership_.get_heartbeat(target).state.switchover_id == switchover_id_) {
    begin_stop();
  }
}

void Primary::begin_stop() {
  phase_ = Phase::kStopping;
  phase_deadline_ns_ =
      context_.now_ns + (successor_ ? context_.get_handover_timeout_ns() : context_.get_delay_limit_ns());
}

void Primary::advance_stop() {
  if (!is_deposed_ && context_.check_deadline(phase_deadline_ns_)) step_down();
  if (phase_ == Phase::kStopping) {
    if (!context_.schedule_retry_unless(context_.host.stop_primary())) return;
    phase_ = Phase::kFlushing;
    if (!context_.options.is_replicated) context_.commit_batch(context_.log.get_position().batch);
  }
  if (is_deposed_ || context_.schedule_retry_unless(is_log_flushed())) phase_ = Phase::kFinished;
}

// This node votes only for a log that has all of its own.
bool Primary::is_log_flushed() const {
  if (successor_) return sender_.has_stored_log(*successor_);
  return std::ranges::all_of(context_.peers, [&](NodeIndex peer) {
    return sender_.has_stored_log(peer) || !sender_.is_caught_up(peer);
  });
}

void Primary::fill_heartbeat(NodeIndex peer, Heartbeat& heartbeat) const {
  Announcement& state = heartbeat.state;
  state.election_state = ElectionState::kPrimary;
  state.claimed_epoch = epoch_;
  state.is_serving = is_writable_;
  state.is_resigning = is_deposed_;
  if (peer == successor_) state.switchover_id = switchover_id_;
  sender_.fill_announcement(peer, state);
  if (has_first_batch()) heartbeat.group_clock_ns = context_.host.read_group_clock_ns(context_.now_ns);
  const bool has_progress = has_first_batch()
                                ? sender_.is_policy_in_transit(context_.committed_batch)
                                : context_.running_ns - replay_progress_ns_ < context_.get_delay_limit_ns();
  if (has_progress) heartbeat.state_flags |= Heartbeat::kReportsProgress;
  if (sender_.carries_large_batch()) heartbeat.state_flags |= Heartbeat::kCarriesLargeBatch;
}

}  // namespace ftnat::group

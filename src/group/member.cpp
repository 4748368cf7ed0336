#include "group/member.h"

#include "group/epoch.h"
#include "group/protocol.h"

namespace ftnat::group {
namespace {

// A longer time between two steps is a pause of this thread.
constexpr MonotonicNs kMaxStepIntervalNs = 10 * kMillisecondNs;
// Without a primary, a stopping node's last requests are never answered.
constexpr MonotonicNs kDrainTimeoutNs = 400 * kMillisecondNs;
constexpr MonotonicNs kFetchWaitTimeoutNs = 20 * kSecondNs;
// A fetch survives a pause or a cut of its peer, and can itself delay the heartbeats.
constexpr MonotonicNs kFetchSilenceTimeoutNs = 5 * kSecondNs;

}  // namespace

Member::Protocol::Protocol(MemberOptions options, PeerNetwork& network, log::BatchLog& log, StateHost& host)
    : context_{std::move(options), network, log, host} {
  context_.now_ns = context_.options.read_clock();
}

void Member::Protocol::handle_datagram(NodeIndex peer, Bytes payload) {
  if (const auto heartbeat = parse_heartbeat(payload)) {
    membership_.handle_heartbeat(peer, *heartbeat, parse_state_summary(payload));
    link_monitor_.count_heartbeat(peer, *heartbeat);
  } else if (parse_loading_notice(payload)) {
    membership_.handle_loading_notice(peer);
  }
}

void Member::Protocol::handle_message(NodeIndex peer, Bytes payload) {
  if (parse_fragments_header(payload)) {
    context_.host.handle_fragment_reports(peer, payload.subspan(sizeof(FragmentsHeader)));
  } else if (const auto padding = parse_padding(payload)) {
    link_monitor_.handle_padding(peer, padding->probe_number);
    receiver_.handle_padding(peer);
  } else if (primary_) {
    if (const auto ack = parse_ack(payload)) primary_->get_sender().handle_ack(peer, *ack);
    if (!parse_requests_header(payload)) return;
    context_.host.handle_requests(peer, payload.subspan(sizeof(RequestsHeader)));
    primary_->get_sender().expect_answers(peer);
  } else if (const auto header = parse_batches_header(payload)) {
    receiver_.handle_batches(peer, *header, payload.subspan(sizeof *header));
  } else if (const auto ack = parse_ack(payload)) {
    early_acks_[peer] = ack;
  }
}

// A replica repeats its Ack when the primary's heartbeat no longer names its session.
void Member::Protocol::handle_connection_reset(NodeIndex peer) {
  if (primary_) primary_->get_sender().end_session(peer);
  early_acks_[peer].reset();
  link_monitor_.handle_connection_reset(peer);
  context_.host.handle_connection_reset(peer);
  context_.request_control_step();
}

bool Member::Protocol::step(std::uint32_t max_wait_us) {
  if (membership_.get_admission_state() == AdmissionState::kStopped) return false;
  const MonotonicNs previous_ns = context_.now_ns;
  const BatchIndex committed_batch = context_.committed_batch;
  context_.polled_ns = context_.options.read_clock();
  const MonotonicNs wait_ns = std::min(context_.control_timer_ns, context_.log_timer_ns) - context_.polled_ns;
  context_.network.poll(
      *this, std::clamp<std::int64_t>(convert_to_whole_us(wait_ns + kMicrosecondNs - 1), 0, max_wait_us));
  context_.now_ns = context_.options.read_clock();
  context_.running_ns += std::min(context_.now_ns - previous_ns, kMaxStepIntervalNs);
  context_.pause_detector.add_step(context_.now_ns - previous_ns, context_.election_timeout_ns);
  if (context_.options.waits_for_disk) {
    const BatchIndex synced_batch = context_.host.get_synced_batch();
    if (std::exchange(synced_batch_, synced_batch) != synced_batch) context_.request_control_step();
  }
  // Batches go first, since packets wait for them.
  bool has_worked = advance_log();
  if (context_.now_ns >= context_.control_timer_ns) {
    advance_control();
    has_worked |= advance_log();
  }
  return has_worked || context_.committed_batch != committed_batch;
}

bool Member::Protocol::advance_log() {
  context_.log_timer_ns = kNeverNs;
  return primary_ ? primary_->advance_log() : receiver_.acknowledge_batches();
}

void Member::Protocol::advance_control() {
  context_.control_timer_ns = context_.now_ns + context_.heartbeat_interval_ns;
  context_.condition = context_.host.check_condition(context_.now_ns);
  if (membership_.is_leaving()) context_.condition.fault = "it is moving to another machine";
  if (stop_request_ns_ != kNeverNs) context_.condition.fault = "it is stopping";
  detector_.update_suspicions();
  advance_automatic_recovery();
  const bool is_in_recovery = is_recovering();
  membership_.advance_admission(is_in_recovery);
  if (primary_) advance_primary(*primary_, is_in_recovery);
  if (stop_request_ns_ != kNeverNs && !is_stopping_) advance_drain();
  if (!primary_) advance_replica(is_in_recovery);
  for (const NodeIndex peer : context_.peers) {
    if (primary_) link_monitor_.record_log_speed(peer, primary_->get_sender().has_slow_link(peer));
  }
  link_monitor_.advance(election_.suspects_primary());
  durability_.advance();
  advance_lease();
  lost_report_detector_.advance(primary_ && primary_->is_serving() ? membership_.get_adopted_epoch() : 0,
                                has_primary());
  record_overloads();
  context_.host.set_log_overloaded(is_log_overloaded());
  context_.host.set_reserver_paused(should_pause_reserver());
  context_.host.set_syncs_awaited(std::ranges::any_of(context_.peers, [this](NodeIndex peer) {
    return membership_.get_heartbeat(peer).has_flag(Heartbeat::kWaitsForDisk);
  }));
  advance_operation();
  membership_.update_run_record();
  if (context_.options.is_replicated) send_heartbeats();
  send_steering_heartbeat();
}

// Whether a fetch from this node, or by it, would give the group its second voter. A restart needs two.
bool Member::Protocol::awaits_second_voter() const {
  const AdmissionState own_state = membership_.get_admission_state();
  int admitted_count = is_admitted(own_state) ? 1 : 0;
  int voter_count = own_state == AdmissionState::kVoter && receiver_.is_ready() ? 1 : 0;
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    if (!membership_.is_accepted(peer) || !membership_.has_echo(peer) ||
        !is_admitted(heartbeat.state.admission_state) ||
        context_.polled_ns - heartbeat.echo_sent_ns >= kFetchSilenceTimeoutNs)
      continue;
    // A voter that is silent may have crashed.
    if (heartbeat.state.admission_state == AdmissionState::kVoter &&
        heartbeat.has_flag(Heartbeat::kHasState) &&
        !(primary_ && primary_->get_sender().needs_snapshot(peer))) {
      if (!membership_.has_recent_echo(peer) && peer != receiver_.get_primary()) continue;
      ++voter_count;
    }
    ++admitted_count;
  }
  const bool is_joining =
      receiver_.get_primary() && !(own_state == AdmissionState::kVoter && receiver_.is_ready());
  return (primary_ || is_joining) && voter_count == 1 && admitted_count > 1;
}

// Whether this node and one peer have the state, and the third node fetches it. Without this node, nothing
// would commit until that fetch ends.
bool Member::Protocol::awaits_third_voter() const {
  if (membership_.get_admission_state() != AdmissionState::kVoter || !receiver_.is_ready()) return false;
  int fetching_count = 0;
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    if (!membership_.is_accepted(peer) || !membership_.has_echo(peer) ||
        !is_admitted(heartbeat.state.admission_state) ||
        context_.polled_ns - heartbeat.echo_sent_ns >= context_.options.limits.read_lease_ns)
      return false;
    if (heartbeat.state.admission_state != AdmissionState::kVoter ||
        !heartbeat.has_flag(Heartbeat::kHasState))
      ++fetching_count;
  }
  return fetching_count == 1;
}

// Whether this node fetches the state, without which the group would have only two clean disks. A voter has
// given up its own state for that fetch. Another node waits only if both peers stop too, which they announce
// as a fault.
bool Member::Protocol::awaits_own_fetch() const {
  if (!receiver_.is_fetching()) return false;
  const auto has_state = [this](NodeIndex peer) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    return membership_.is_accepted(peer) && heartbeat.state.admission_state == AdmissionState::kVoter &&
           heartbeat.has_flag(Heartbeat::kHasState) &&
           membership_.get_silence_ns(peer) < context_.options.limits.read_lease_ns;
  };
  if (membership_.get_admission_state() == AdmissionState::kVoter &&
      std::ranges::all_of(context_.peers, has_state))
    return true;
  return receiver_.get_primary() && std::ranges::all_of(context_.peers, [this](NodeIndex peer) {
           return membership_.is_live_member(peer) && membership_.get_heartbeat(peer).state.has_fault;
         });
}

// Whether only one voter keeps running, and has yet to commit an epoch of its own. It emits until its lease
// ends, and can log the counts of those packets, for its clean stop, only as a serving primary.
bool Member::Protocol::awaits_last_primary() const {
  const auto keeps_running = [this](NodeIndex peer) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    return membership_.is_live_member(peer) && heartbeat.state.admission_state == AdmissionState::kVoter &&
           heartbeat.has_flag(Heartbeat::kHasState) && !heartbeat.state.has_fault;
  };
  const auto [first, second] = context_.peers;
  if (membership_.get_admission_state() != AdmissionState::kVoter || !receiver_.is_ready() ||
      keeps_running(first) == keeps_running(second))
    return false;
  const Heartbeat& heartbeat = membership_.get_heartbeat(keeps_running(first) ? first : second);
  // With wait_for_disk, its workers learn of the epoch from a durable batch.
  const BatchIndex durable_batch = std::min(heartbeat.durable_batch, context_.committed_batch);
  return !heartbeat.state.is_serving ||
         (heartbeat.has_flag(Heartbeat::kWaitsForDisk) &&
          context_.log.find_position(durable_batch).epoch < heartbeat.state.claimed_epoch);
}

void Member::Protocol::advance_drain() {
  if ((awaits_second_voter() || awaits_third_voter() || awaits_own_fetch()) &&
      context_.now_ns < fetch_wait_end_ns_ && !(restart_witness_ && receiver_.has_state_on_disk())) {
    // The wait suspends the drain's timeout. A restart would let each further fetch add a whole timeout.
    if (std::exchange(is_drain_timed_, false)) earlier_drain_ns_ += context_.now_ns - stop_request_ns_;
    stop_request_ns_ = handover_start_ns_ = context_.now_ns;
    return;
  }
  is_drain_timed_ = true;
  // A cold successor can take the traffic only after its replay, and routers only after a BGP update.
  const bool is_handing_over =
      (primary_ && primary_->get_successor()) || context_.condition.path.is_announcing_routes;
  if (is_handing_over) {
    stop_request_ns_ = context_.now_ns;
    earlier_drain_ns_ = 0;
  }
  is_draining_ = is_handing_over || !context_.host.drain_traffic();
  const bool has_draining_peer = std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
    return membership_.has_recent_echo(peer) &&
           membership_.get_heartbeat(peer).has_flag(Heartbeat::kIsDraining);
  });
  // With a primary, a frame that waits for slow disks may still leave until its hold limit.
  const MonotonicNs timeout_ns =
      std::max(kDrainTimeoutNs, has_primary() ? context_.options.limits.hold_limit_ns : 0);
  const bool has_drained = (!is_draining_ && !has_draining_peer && !awaits_last_primary()) ||
                           context_.check_deadline(stop_request_ns_ + timeout_ns - earlier_drain_ns_);
  // A peer that has only just failed must count as down when the witness is chosen.
  is_stopping_ = has_drained && membership_.has_polled_peers(stop_request_ns_);
}

void Member::Protocol::advance_lease() {
  const bool has_current_rows = primary_ && primary_->has_current_rows();
  lease_.renew_lease(has_current_rows ? context_.self : receiver_.get_primary());
  health_monitor_.update_health();
}

void Member::Protocol::record_overloads() {
  for (const NodeIndex peer : context_.peers) {
    if (membership_.get_heartbeat(peer).state.is_overloaded)
      overload_end_ns_[peer] = context_.now_ns + kSecondNs;
  }
}

// The faster hot replica sets the pace, and the other one withdraws if it falls behind. While neither keeps
// up, the slower one does, since it may be the next primary.
bool Member::Protocol::is_log_overloaded() const {
  const auto is_overloaded = [this](NodeIndex peer) {
    return membership_.has_recent_echo(peer) && membership_.get_heartbeat(peer).state.is_overloaded;
  };
  const auto keeps_up = [&](NodeIndex peer) {
    // Not the election timeout: a short pause must not pass the pace to a replica that is catching up.
    return membership_.has_recent_echo(peer) && context_.now_ns >= overload_end_ns_[peer] &&
           membership_.get_heartbeat(peer).state.health > Health::kDegraded;
  };
  if (!primary_) return receiver_.get_primary() && is_overloaded(*receiver_.get_primary());
  return context_.condition.is_dispatch_overloaded || (std::ranges::any_of(context_.peers, is_overloaded) &&
                                                       std::ranges::none_of(context_.peers, keeps_up));
}

// Reservations for idle subscribers must cost no replica its lease, and fill no log that cannot commit.
bool Member::Protocol::should_pause_reserver() const {
  if (primary_ && primary_->get_successor()) return true;  // Packets will wait for the successor's replay.
  const auto is_suspected = [this](NodeIndex peer) { return detector_.is_suspected(peer); };
  const auto is_late = [&](NodeIndex peer) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    return !is_suspected(peer) && heartbeat.has_flag(Heartbeat::kIsReplayLate) &&
           heartbeat.state.health != Health::kWithdrawn;
  };
  return context_.options.is_replicated &&
         (std::ranges::all_of(context_.peers, is_suspected) || std::ranges::any_of(context_.peers, is_late));
}

void Member::Protocol::advance_primary(Primary& primary, bool is_recovering) {
  if (membership_.is_superseded() || membership_.is_retired()) primary.step_down();
  if (stop_request_ns_ != kNeverNs)
    primary.limit_handover_attempts(handover_start_ns_ + 2 * Primary::kPreparationTimeoutNs);
  if (is_stopping_) primary.request_stop();
  priority_monitor_.advance(primary);
  primary.advance_term(is_recovering);
  if (!primary.is_finished()) return;
  FTNAT_ASSERT(!primary.is_serving());
  election_.name_successor(primary.get_successor().value_or(kNoNode));
  if (primary.has_stalled_promotion()) election_.wait_for_replay_progress();
  health_monitor_.handle_term_end();
  primary_.reset();
}

void Member::Protocol::advance_replica(bool is_recovering) {
  if (is_stopping_ || membership_.is_superseded()) {
    if (!receiver_.is_fetching() && context_.host.get_state_status() != StateStatus::kMissing) {
      clean_stop_state_ = membership_.get_clean_stop_state();
    } else if (auto state = membership_.get_clean_stop_state(); state && receiver_.has_state_on_disk()) {
      state->position = receiver_.get_vote_position();
      if (restart_witness_) state->witness_mask = std::uint64_t{1} << *restart_witness_;
      clean_stop_state_ = state;
    }
    if (clean_stop_state_) membership_.record_clean_stop(*clean_stop_state_);
    membership_.set_admission_state(AdmissionState::kStopped);
    receiver_.follow_primary(std::nullopt);
    return;
  }
  if (membership_.is_retired()) membership_.restart_incarnation();
  std::optional<Epoch> epoch;
  if (context_.options.is_replicated) {
    epoch = election_.advance(is_recovering, get_recovery_source());
    if (!must_load_disk_ && stop_request_ns_ == kNeverNs && !membership_.is_leaving())
      restart_witness_ = election_.find_restart_witness();
    // The peers must learn of the load before it interrupts the heartbeats.
    if ((election_.needs_own_disk() || restart_witness_) && !std::exchange(must_load_disk_, true)) {
      for (SentHeartbeat& sent : sent_heartbeats_) sent.due_ns = 0;
    }
  } else if (receiver_.is_ready()) {
    epoch = start_epoch_alone();
  }
  if (!epoch) return;
  ++takeover_count_;
  health_monitor_.handle_term_start();
  priority_monitor_.handle_term_start();
  // A switchover's target takes the traffic with the role, also if it has only just started.
  if (std::ranges::all_of(context_.peers, [this](NodeIndex peer) {
        return membership_.has_recent_echo(peer) &&
               membership_.get_heartbeat(peer).state.health == Health::kHealthy;
      }))
    health_monitor_.end_recovery_period();
  Primary& primary = primary_.emplace(context_, membership_, *epoch);
  for (const NodeIndex peer : context_.peers) {
    if (const auto ack = std::exchange(early_acks_[peer], {})) primary.get_sender().handle_ack(peer, *ack);
  }
  primary.advance_term(false);
}

// A crash has lost the batches that were not synced, and a group may have gone on without this node.
Epoch Member::Protocol::start_epoch_alone() {
  const bool is_recovery = takeover_count_ == 0 && context_.log.get_position() != LogPosition() &&
                           !membership_.has_stopped_alone();
  const Epoch epoch = get_next_owned_epoch(
      membership_.get_highest_epoch() + (is_recovery ? kRecoveryEpochGap : 0), context_.self);
  membership_.adopt_epoch(epoch);
  if (is_recovery) membership_.record_recovery(epoch);
  // No peer can admit this node, and no other log exists. A lease and a clean stop need both.
  membership_.set_admission_state(AdmissionState::kVoter);
  membership_.trust_log();
  return epoch;
}

bool Member::Protocol::is_group_empty() const {
  return receiver_.get_vote_position() == LogPosition() && membership_.explain_unreadable_states().empty() &&
         std::ranges::all_of(context_.peers, [&](NodeIndex peer) {
           const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
           return membership_.has_recent_echo(peer) && heartbeat.position == LogPosition() &&
                  heartbeat.state.election_state != ElectionState::kPrimary;
         });
}

bool Member::Protocol::requests_recovery() const {
  return (operation_.state == OperationStatus::State::kRunning && !operation_.switchover_target) ||
         (context_.options.bootstrap && !membership_.has_seen_log() && is_group_empty());
}

bool Member::Protocol::is_recovery_requested() const {
  return requests_recovery() || find_recovering_peer(/*includes_relays=*/true);
}

bool Member::Protocol::is_recovering() const {
  return is_recovery_requested() || automatic_recovery_.is_agreed();
}

void Member::Protocol::advance_automatic_recovery() {
  const bool stays_in_group = stop_request_ns_ == kNeverNs && !membership_.is_leaving() &&
                              !membership_.is_superseded() && !must_load_disk_;
  automatic_recovery_.advance(stays_in_group && !has_primary());
  if (is_recovery_requested()) {
    context_.recovery_kind = RecoveryKind::kRequested;
  } else if (const std::uint32_t proposal = automatic_recovery_.get_proposal(); proposal != 0) {
    context_.recovery_kind = proposal == Heartbeat::kProposesRecoveryOfTwo ? RecoveryKind::kAutomaticOfTwo
                                                                           : RecoveryKind::kAutomaticOfThree;
  }
}

std::optional<NodeIndex> Member::Protocol::find_recovering_peer(bool includes_relays) const {
  for (const NodeIndex peer : context_.peers) {
    const Announcement& state = membership_.get_heartbeat(peer).state;
    if ((state.requests_recovery || (includes_relays && state.relays_recovery)) &&
        membership_.has_recent_echo(peer))
      return peer;
  }
  return std::nullopt;
}

NodeIndex Member::Protocol::get_recovery_source() const {
  if (requests_recovery()) return recovery_source_;
  std::optional<NodeIndex> peer = find_recovering_peer(/*includes_relays=*/false);
  if (!peer) peer = find_recovering_peer(/*includes_relays=*/true);
  return peer ? membership_.get_heartbeat(*peer).state.recovery_source : kNoNode;
}

std::uint32_t Member::Protocol::get_state_flags(NodeIndex peer) const {
  if (!receiver_.is_ready()) return 0;
  const HostBacklog backlog = context_.host.get_backlog();
  const MonotonicNs request_delay_ns = context_.condition.request_delay_ns;
  const MonotonicNs limit_ns = context_.get_delay_limit_ns();
  return Heartbeat::kHasState | (backlog.has_replay_lag ? Heartbeat::kHasReplayLag : 0) |
         (context_.condition.is_replay_late ? Heartbeat::kIsReplayLate : 0) |
         (backlog.has_older_files ? Heartbeat::kHasOlderFiles : 0) |
         (backlog.lacks_audit_records ? Heartbeat::kLacksAuditRecords : 0) |
         (link_monitor_.can_carry_log(kGroupSize - context_.self - peer) ? Heartbeat::kReachesThirdNode : 0) |
         (link_monitor_.lacks_bandwidth(kGroupSize - context_.self - peer) ? Heartbeat::kLacksBandwidth : 0) |
         (link_monitor_.has_lossy_link() ? Heartbeat::kHasLossyLink : 0) |
         (link_monitor_.is_log_late() ? Heartbeat::kIsLogLate : 0) |
         (link_monitor_.has_lossy_connection() ? Heartbeat::kHasLossyConnection : 0) |
         (membership_.is_log_trusted() ? Heartbeat::kHasTrustedLog : 0) |
         (get_forwarding_fault().empty() ? Heartbeat::kCanForward : 0) |
         (context_.condition.path.impairment.empty() ? 0 : Heartbeat::kHasImpairedPath) |
         (context_.condition.path.lacks_bfd ? Heartbeat::kLacksBfd : 0) |
         (request_delay_ns > limit_ns / 4 && request_delay_ns < 3 * limit_ns ? Heartbeat::kRequestsProbe
                                                                             : 0) |
         (is_draining_ ? Heartbeat::kIsDraining : 0) |
         (receiver_.awaits_log(peer) ? Heartbeat::kAwaitsLog : 0) |
         (primary_ && explain_primary(*primary_).empty() ? Heartbeat::kIsProtected : 0);
}

// One replica's requests may be late by a fault of the primary's links that the other's few and short
// messages still pass. Full packets then stall that link too, so that both replicas give up on the primary.
bool Member::Protocol::should_probe_link(NodeIndex peer) const {
  const NodeIndex third_node = kGroupSize - context_.self - peer;
  return (primary_ || receiver_.get_primary() == peer) && membership_.requests_probe(third_node);
}

void Member::Protocol::send_heartbeats() {
  for (const NodeIndex peer : context_.peers) {
    Heartbeat heartbeat{.sent_ns = context_.now_ns,
                        .election_timeout_ns = detector_.get_timeout_ns(peer),
                        .position = receiver_.get_vote_position(),
                        .committed_batch = context_.committed_batch,
                        .synced_batch = context_.host.get_synced_batch(),
                        .durable_batch = durability_.get_durable_batch(),
                        .routed_address_count = context_.condition.path.routed_address_count,
                        .path_report = context_.condition.path.report};
    if (context_.options.waits_for_disk) heartbeat.state_flags |= Heartbeat::kWaitsForDisk;
    heartbeat.state_flags |= automatic_recovery_.get_proposal();
    membership_.fill_heartbeat(peer, heartbeat);
    if (primary_) {
      primary_->fill_heartbeat(peer, heartbeat);
      // This node would not stay for that fetch.
      if (is_stopping_ && heartbeat.state.session_state == SessionState::kNeedsSnapshot)
        heartbeat.state.session_state = SessionState::kNone;
    } else {
      election_.fill_announcement(peer, heartbeat.state);
    }
    heartbeat.state.requests_recovery = requests_recovery();
    heartbeat.state.relays_recovery = find_recovering_peer(/*includes_relays=*/false).has_value();
    heartbeat.state.recovery_source = get_recovery_source();
    heartbeat.state.priority = context_.options.priority;
    heartbeat.state.has_fault = context_.has_fault();
    heartbeat.state.is_overloaded =
        primary_ ? is_log_overloaded()
                 : context_.condition.is_replay_overloaded || context_.condition.is_dispatch_overloaded;
    heartbeat.state.health = context_.health;
    heartbeat.state.outranks_third_node =
        context_.condition.path.outranked_node == kGroupSize - context_.self - peer;
    SentHeartbeat& sent = sent_heartbeats_[peer];
    if (context_.options.waits_for_disk && heartbeat.synced_batch != sent.synced_batch)
      sent.due_ns = std::min(sent.due_ns, sent.sent_ns + kMinHeartbeatIntervalNs);
    // The primary echoes a replica's read barrier at once, so it rarely needs a timer of its own.
    const bool owes_echo = primary_ && heartbeat.echo_sent_ns != sent.echo_sent_ns &&
                           membership_.get_heartbeat(peer).state.election_state != ElectionState::kPrimary;
    if (heartbeat.state != sent.state || owes_echo || context_.now_ns >= sent.due_ns) {
      heartbeat.sequence = ++heartbeat_sequences_[peer];
      link_monitor_.fill_heartbeat(peer, heartbeat);
      heartbeat.state_flags |= get_state_flags(peer) | (reaches_primary() ? Heartbeat::kReachesPrimary : 0) |
                               (must_load_disk_ ? Heartbeat::kMustLoadDisk : 0) |
                               (receiver_.has_state_on_disk() ? Heartbeat::kHasStateOnDisk : 0) |
                               (receiver_.has_failed_fetch() ? Heartbeat::kHasFailedFetch : 0);
      send_heartbeat(peer, heartbeat);
      if (primary_) primary_->get_sender().record_heartbeat(peer);
      if (should_probe_link(peer)) context_.network.send_message(peer, get_object_bytes(kPadding), {});
      sent = {heartbeat.state, heartbeat.echo_sent_ns,
              context_.now_ns + context_.heartbeat_interval_ns * (primary_ ? 3 : 2) / 2, context_.now_ns,
              heartbeat.synced_batch};
    }
    context_.check_deadline(sent.due_ns);
  }
}

void Member::Protocol::send_heartbeat(NodeIndex peer, const Heartbeat& heartbeat) {
  static_assert(HeartbeatWithSummary::kMaxBytes <= kMaxDatagramBytes);
  const Announcement& own = heartbeat.state;
  const Announcement& other = membership_.get_heartbeat(peer).state;
  const bool needs_summary =
      !is_admitted(own.admission_state) || other.admission_state < AdmissionState::kJoining ||
      own.election_state == ElectionState::kIdle || own.election_state == ElectionState::kPreVoting ||
      own.history_id != other.history_id || own.session_state == SessionState::kNeedsSnapshot ||
      automatic_recovery_.get_proposal() != 0 || is_recovering() || membership_.is_loading(peer);
  if (!needs_summary) return context_.network.send_datagram(peer, get_object_bytes(heartbeat));
  StateSummary summary = context_.get_state_summary();
  summary.fence_epoch = context_.host.get_fence_epoch();
  context_.network.send_datagram(peer, HeartbeatWithSummary(heartbeat, summary).get_bytes());
}

void Member::Protocol::send_steering_heartbeat() {
  // The network knows a node by its index, which the successor of a leaving node uses now.
  const auto is_reachable = [this](NodeIndex peer) { return membership_.has_recent_echo(peer); };
  if (membership_.is_leaving() && std::ranges::none_of(context_.peers, is_reachable) &&
      steering_heartbeat_.nodes[context_.self].health == Health::kWithdrawn) {
    return;
  }
  const Epoch epoch = membership_.get_adopted_epoch();
  SteeringHeartbeat heartbeat{.adopted_epoch = epoch,
                              .durable_epoch = durability_.find_durable_epoch(),
                              .timeout_ns = detector_.get_steering_timeout_ns()};
  heartbeat.nodes[context_.self] = {context_.health, false, primary_ && primary_->is_serving() ? epoch : 0};
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& received = membership_.get_heartbeat(peer);
    const Announcement& state = received.state;
    heartbeat.nodes[peer] = {state.health, detector_.is_suspected(peer),
                             state.is_serving ? state.claimed_epoch : 0, state.outranks_third_node};
    const NodeIndex third_node = kGroupSize - context_.self - peer;
    heartbeat.is_unreachable[third_node] = detector_.is_suspected(third_node) &&
                                           !detector_.is_suspected(peer) &&
                                           !received.has_flag(Heartbeat::kReachesThirdNode);
    if (detector_.is_suspected(peer) || !received.has_flag(Heartbeat::kCanForward)) continue;
    heartbeat.can_peer_forward = true;
    heartbeat.peer_reports[peer] = received.path_report;
    if (received.has_flag(Heartbeat::kHasImpairedPath)) continue;
    ++heartbeat.unimpaired_peer_count;
    heartbeat.peer_routed_address_count =
        std::max(heartbeat.peer_routed_address_count, received.routed_address_count);
  }
  if (heartbeat.nodes != steering_heartbeat_.nodes || context_.now_ns >= steering_due_ns_) {
    context_.host.send_steering_heartbeat(heartbeat, context_.now_ns);
    steering_heartbeat_ = heartbeat;
    // Early, so that the step for the peers' heartbeats sends it too.
    steering_due_ns_ = context_.now_ns + context_.heartbeat_interval_ns / 2;
  }
}

Member::Member(MemberOptions options, PeerNetwork& network, log::BatchLog& log, StateHost& host)
    : protocol_(std::make_unique<Protocol>(std::move(options), network, log, host)) {}

Member::~Member() = default;

bool Member::step(std::uint32_t max_wait_us, MonotonicNs min_seal_interval_ns) {
  protocol_->context_.min_seal_interval_ns = min_seal_interval_ns;
  return protocol_->step(max_wait_us);
}

bool Member::is_collecting_batch() const {
  return protocol_->primary_ && protocol_->primary_->is_collecting_batch();
}

std::optional<std::string> Member::request_switchover(std::optional<NodeIndex> target) {
  return protocol_->request_switchover(target);
}

std::optional<std::string> Member::request_recover(std::optional<NodeIndex> source) {
  return protocol_->request_recover(source);
}

void Member::request_stop() {
  if (protocol_->stop_request_ns_ != kNeverNs) return;
  protocol_->stop_request_ns_ = protocol_->context_.options.read_clock();
  protocol_->handover_start_ns_ = protocol_->stop_request_ns_;
  protocol_->receiver_.keep_state();
  protocol_->fetch_wait_end_ns_ = protocol_->stop_request_ns_ + kFetchWaitTimeoutNs;
  protocol_->context_.request_control_step();
}

void Member::end_fetch_wait() { protocol_->fetch_wait_end_ns_ = 0; }

bool Member::has_stopped() const {
  return protocol_->membership_.get_admission_state() == AdmissionState::kStopped;
}

std::optional<CleanStopState> Member::get_clean_stop_state() const { return protocol_->clean_stop_state_; }

bool Member::is_fetching() const { return protocol_->receiver_.is_fetching(); }

LogPosition Member::get_committed_position() const {
  return protocol_->context_.get_state_summary().committed_position;
}

Epoch Member::get_adopted_epoch() const { return protocol_->membership_.get_adopted_epoch(); }

MemberStatus Member::get_status() const { return protocol_->get_status(); }

}  // namespace ftnat::group

#include "group/membership.h"

#include <fmt/format.h>

#include <bit>

namespace ftnat::group {
namespace {

// A number is at least an epoch shifted by this much. It is thus above the numbers of earlier epochs, unless
// a node restarted a million times.
constexpr int kIncarnationEpochShift = 20;
// The nonce of the placeholder incarnation that a recovery records for an absent node.
constexpr std::uint64_t kRetiredNonce = 0;
// How long a node that has a witness still waits for the other peer, which may know more.
constexpr MonotonicNs kSecondAnswerTimeoutNs = 100 * kMillisecondNs;
constexpr MonotonicNs kRetirementTimeoutNs = 500 * kMillisecondNs;
constexpr MonotonicNs kLoadingNoticeTimeoutNs = kSecondNs;
// A node that loads its disk for a recovery sends no notice while it frees its tables.
constexpr MonotonicNs kTeardownTimeoutNs = 10 * kSecondNs;
// How long a group that starts from its disks waits for a fence, such as a gateway, to report its epoch.
constexpr MonotonicNs kFenceAnswerTimeoutNs = 100 * kMillisecondNs;

bool displaces(const Incarnation& reported, const Incarnation& incarnation) {
  return reported.number >= incarnation.number && reported != incarnation;
}

}  // namespace

Membership::Membership(GroupContext& context) : context_(context), clean_disk_(context.options.clean_stop) {
  incarnations_[context_.self].nonce = context_.create_id();
  synced_positions_ = context_.options.peer_synced_positions;
  if (context_.options.run_record != nullptr) read_run_record(*context_.options.run_record);
  // Another node's clean stop says nothing of this node's votes and acknowledgements.
  if (!clean_disk_ || clean_disk_->position != context_.log.get_position() ||
      (clean_disk_->node_mask >> context_.self & 1) == 0) {
    forget_clean_disk();
    return;
  }
  if (clean_disk_->incarnations[context_.self].number != 0) return;
  // A node that ran without replication has no number, knows nothing of its peers, and has committed its log.
  context_.base_committed_position = clean_disk_->position;
  if (clean_disk_->position.epoch >= clean_disk_->recovery_epoch)
    lone_stop_epoch_ = clean_disk_->adopted_epoch;
  forget_clean_disk();
}

void Membership::read_run_record(RunRecord& record) {
  const std::uint64_t nonce = std::exchange(record.clean_stop_nonce, 0);
  is_clean_disk_unused_ =
      clean_disk_ && nonce != 0 && nonce == clean_disk_->incarnations[context_.self].nonce;
  recorded_incarnations_ = record.incarnations;
  // An epoch whose first batch was not synced yet then explains the fence's, and does not suggest stale
  // disks.
  if (!clean_disk_ && record.synced.group_id == context_.history.group_id &&
      context_.get_state_summary().is_intact())
    adopt_epoch(record.adopted_epoch);
}

void Membership::update_run_record() {
  RunRecord* const record = context_.options.run_record;
  if (record == nullptr || !is_admitted(admission_state_)) return;
  record->incarnations = incarnations_;
  recorded_incarnations_ = {};
  if (const BatchIndex batch = context_.host.get_synced_batch();
      batch != 0 && (context_.state_flags & ~StateSummary::kIsUnverified) == 0) {
    record->is_verified = context_.state_flags == 0 ? 1 : 0;
    record->synced = SyncedPosition::create(context_.history, batch);
  }
  if (record->synced.group_id == context_.history.group_id) record->adopted_epoch = adopted_epoch_;
}

// A stop that only saves the loaded clean stop again proves no more than the start did.
void Membership::record_clean_stop(const CleanStopState& state) {
  if (context_.options.run_record != nullptr && (!clean_disk_ || is_clean_disk_unused_))
    context_.options.run_record->clean_stop_nonce = state.incarnations[context_.self].nonce;
}

bool Membership::has_left_group(NodeIndex peer, LogPosition position) const {
  const Heartbeat& heartbeat = get_heartbeat(peer);
  if (incarnations_[peer].nonce == kRetiredNonce) return incarnations_[peer].number != 0;
  return heartbeat.state.admission_state == AdmissionState::kStopped &&
         heartbeat.state.incarnations[peer] == incarnations_[peer] && heartbeat.position <= position;
}

bool Membership::matches_last_run(NodeIndex peer) const {
  const NodeIndex third_node = kGroupSize - context_.self - peer;
  const Incarnations& known = get_heartbeat(peer).state.incarnations;
  return recorded_incarnations_[context_.self].number != 0 && confirming_nonces_[peer] == known[peer].nonce &&
         recorded_incarnations_[third_node] == known[third_node];
}

void Membership::handle_loading_notice(NodeIndex peer) {
  loading_end_ns_[peer] = context_.running_ns + kLoadingNoticeTimeoutNs;
}

void Membership::handle_heartbeat(NodeIndex peer, const Heartbeat& heartbeat,
                                  const std::optional<StateSummary>& summary) {
  const Incarnation& sender = heartbeat.state.incarnations[peer];
  Heartbeat& last = heartbeats_[peer];
  const bool is_same_sender = last.state.incarnations[peer].nonce == sender.nonce;
  if (is_same_sender && heartbeat.sequence <= last.sequence) return;
  if (sender.number == 0) {
    // A process that has no number yet does not displace one that answers.
    if (is_current_incarnation(peer, sender.nonce) || (!is_same_sender && has_recent_echo(peer))) return;
  } else if (admission_state_ != AdmissionState::kQueryingPeers) {
    const bool is_refused = displaces(incarnations_[peer], sender);
    const Incarnation& reported = heartbeat.state.incarnations[context_.self];
    if (is_leaving_ && displaces(reported, get_incarnation())) return;  // As if the heartbeat were lost.
    // A refused sender cannot end an admitted incarnation. It can make this node choose a higher number
    // before admission; otherwise the two could refuse each other for ever.
    if (displaces(reported, get_incarnation()) &&
        (!is_refused || admission_state_ == AdmissionState::kAwaitingAcceptance)) {
      handle_conflict(reported);
    }
    if (is_refused && reported.nonce == kRetiredNonce && displaces(reported, get_incarnation()))
      handle_refused_retirement(peer);
    if (is_refused) return;  // This node's heartbeats tell it so.
    merge_incarnations(heartbeat.state.incarnations);
  }
  const bool is_distant = context_.now_ns - heartbeat.echo_sent_ns >= context_.get_peer_timeout_ns();
  if (heartbeat.echo_sent_ns != last.echo_sent_ns)
    distant_echo_end_ns_[peer] = is_distant ? context_.now_ns + context_.get_peer_timeout_ns() : 0;
  last = heartbeat;
  if (heartbeat.has_flag(Heartbeat::kHasCleanDisk)) clean_disk_nonces_[peer] = sender.nonce;
  if (heartbeat.state.incarnations[context_.self] == recorded_incarnations_[context_.self])
    confirming_nonces_[peer] = sender.nonce;
  summaries_[peer] = summary;
  check_peer_disk(peer);
  handle_rollback_report(peer);
  loading_end_ns_[peer] =
      heartbeat.has_flag(Heartbeat::kMustLoadDisk)
          ? context_.running_ns + kTeardownTimeoutNs
          : std::min(loading_end_ns_[peer], context_.running_ns + kLoadingNoticeTimeoutNs);
  record_recovery(heartbeat.state.recovery_epoch);
  refused_retirements_[peer].reset();
  max_received_epoch_ =
      std::max({max_received_epoch_, heartbeat.state.adopted_epoch, heartbeat.position.epoch});
  has_seen_log_ |= heartbeat.has_flag(Heartbeat::kHasSeenLog) || heartbeat.position != LogPosition();
  context_.request_control_step();
}

// Only a committed batch counts, since a later primary may truncate any other.
void Membership::check_peer_disk(NodeIndex peer) {
  const Heartbeat& heartbeat = get_heartbeat(peer);
  const BatchIndex batch = std::min(heartbeat.synced_batch, heartbeat.committed_batch);
  if (batch != 0 && heartbeat.state.history_id == context_.history.get_lineage_id()) {
    synced_positions_[peer] = SyncedPosition::create(context_.history, batch);
    if (const auto& record_position = context_.options.record_peer_position)
      record_position(peer, heartbeat.state.incarnations[peer].nonce, synced_positions_[peer]);
  }
  std::optional<StateSummary>& state = summaries_[peer];
  if (state && state->is_intact() && heartbeat.committed_batch == 0 &&
      synced_positions_[peer].shows_rollback(state->history, state->position.batch))
    state->flags |= StateSummary::kIsRolledBack;
}

// The peer may restart and forget, so this node keeps the report too. It has not fetched a state before its
// admission, so the report is about the one that it has loaded.
void Membership::handle_rollback_report(NodeIndex peer) {
  if (!get_heartbeat(peer).has_flag(Heartbeat::kReportsRollback) || !has_echo(peer) ||
      is_admitted(admission_state_) || context_.committed_batch != 0 || context_.discarded_state)
    return;
  const StateSummary own = context_.get_state_summary();
  if (!own.is_intact()) return;
  context_.state_flags |= StateSummary::kIsRolledBack;
  if (RunRecord* const record = context_.options.run_record)
    record->synced = {own.history.group_id, own.history.recovery_count, own.position.batch + 1};
}

// If both peers lose their state and then recover without this node, their new incarnation numbers can be
// below those that this node knows, so it refuses them. Once both have reported its retirement for
// kRetirementTimeoutNs, with no accepted heartbeat between, it forgets the old numbers and rejoins.
void Membership::handle_refused_retirement(NodeIndex peer) {
  std::optional<Retirement>& retirement = refused_retirements_[peer];
  retirement = {retirement ? retirement->first_ns : context_.running_ns, context_.running_ns};
  const bool is_retired_by_both = std::ranges::all_of(context_.peers, [&](NodeIndex node) {
    const std::optional<Retirement>& run = refused_retirements_[node];
    return run && run->last_ns - run->first_ns >= kRetirementTimeoutNs;
  });
  if (!is_retired_by_both) return;
  for (const NodeIndex node : context_.peers) incarnations_[node] = {};
  is_retired_ = true;
}

void Membership::merge_incarnations(const Incarnations& incarnations) {
  for (const NodeIndex peer : context_.peers) {
    if (incarnations[peer].number > incarnations_[peer].number) incarnations_[peer] = incarnations[peer];
  }
}

void Membership::handle_conflict(const Incarnation& reported) {
  if (admission_state_ == AdmissionState::kAwaitingAcceptance) {
    incarnations_[context_.self].number = reported.number + 1;
    predecessor_nonce_ = 0;
    forget_clean_disk();
  } else if (abandoned_successor_ == AbandonedIncarnation{reported.nonce, get_incarnation().nonce}) {
    incarnations_[context_.self].number = reported.number + 1;
  } else if (reported.nonce == kRetiredNonce || reported.number == get_incarnation().number) {
    // The same number is that of no later run, but of an earlier one that only this peer has heard of.
    is_retired_ = true;
  } else {
    is_superseded_ = true;
  }
}

void Membership::advance_admission(bool is_recovering) {
  may_have_voted_ |= is_recovering || admission_state_ == AdmissionState::kVoter;
  // If every node of an epoch has lost its state, only the egress fence still records that epoch. Adopting it
  // tells a candidate that cannot read the fence.
  if (is_recovering) adopt_epoch(context_.host.get_fence_epoch());
  if (admission_state_ == AdmissionState::kQueryingPeers) choose_incarnation_number(is_recovering);
  if (admission_state_ == AdmissionState::kAwaitingAcceptance) complete_admission();
}

void Membership::choose_incarnation_number(bool is_recovering) {
  FTNAT_ASSERT(get_incarnation().number == 0);
  std::size_t answer_count = 0;
  std::uint64_t number = 0;
  for (const NodeIndex peer : context_.peers) {
    answer_count += has_recent_echo(peer);
    number = std::max(number, get_heartbeat(peer).state.incarnations[context_.self].number);
  }
  const bool has_both_answers = answer_count == context_.peers.size();
  bool is_confirmed = has_both_answers ? is_clean_disk_current() : is_confirmed_by_witness();
  if (is_confirmed && !explain_later_history().empty()) {
    if (!is_recovering) return;  // The disk stays clean, so the group resumes if that history is removed.
    is_confirmed = false;
  }
  const auto is_peer_admitted = [&](NodeIndex peer) {
    return is_admitted(get_heartbeat(peer).state.admission_state);
  };
  if (is_confirmed && context_.running_ns < kFenceAnswerTimeoutNs && context_.host.get_fence_epoch() == 0 &&
      std::ranges::none_of(context_.peers, is_peer_admitted))
    return;
  if (!has_both_answers && !is_confirmed && (answer_count == 0 || !is_recovering)) return;
  // An absent peer, or a stale disk after all three have lost their memory, may know a higher number.
  number = std::max(number, get_highest_epoch().get_value() << kIncarnationEpochShift);
  if (clean_disk_ && is_confirmed) {
    merge_incarnations(clean_disk_->incarnations);
    number = std::max(number, clean_disk_->incarnations[context_.self].number);
    adopt_epoch(clean_disk_->adopted_epoch);
    record_recovery(clean_disk_->recovery_epoch);
  } else {
    forget_clean_disk();
  }
  predecessor_nonce_ = find_predecessor_nonce();
  incarnations_[context_.self].number = number + 1;
  admission_state_ = AdmissionState::kAwaitingAcceptance;
}

bool Membership::is_clean_disk_current() const {
  if (!clean_disk_) return false;
  const Incarnation& saved = clean_disk_->incarnations[context_.self];
  bool is_unknown_to_running_group = true;
  for (const NodeIndex peer : context_.peers) {
    const Announcement& state = get_heartbeat(peer).state;
    if (contradicts_clean_disk(peer, saved)) return false;
    is_unknown_to_running_group &=
        is_admitted(state.admission_state) && state.incarnations[context_.self] != saved;
  }
  // Only the witness may have known of a later incarnation. If the witness has lost its state, the other
  // peer's clean disk confirms this one; otherwise one empty disk would keep a stopped group from starting.
  const auto has_no_evidence = [&](NodeIndex witness, NodeIndex other) {
    return is_witness(witness) && !is_clean_disk_unused_ && !knows_incarnations(witness) &&
           (!has_started_from_clean_disk(other) || has_unknown_fence_epoch(other));
  };
  const auto [first, second] = context_.peers;
  return !is_unknown_to_running_group && !has_no_evidence(first, second) && !has_no_evidence(second, first);
}

// A peer that was admitted a moment before this node no longer announces its clean disk.
bool Membership::has_started_from_clean_disk(NodeIndex peer) const {
  const Heartbeat& heartbeat = get_heartbeat(peer);
  return heartbeat.has_flag(Heartbeat::kHasCleanDisk) ||
         (heartbeat.state.admission_state == AdmissionState::kVoter &&
          heartbeat.state.incarnations[peer].nonce == clean_disk_nonces_[peer]);
}

// The incarnation numbers of different histories are not comparable.
bool Membership::contradicts_clean_disk(NodeIndex peer, const Incarnation& saved) const {
  const Announcement& state = get_heartbeat(peer).state;
  const Incarnation& reported = state.incarnations[context_.self];
  const StateSummary own = context_.get_state_summary();
  const std::optional<StateSummary>& other = summaries_[peer];
  if (!has_trusted_state(peer) || !other || has_same_history(own, *other)) return displaces(reported, saved);
  // Until its own disk is confirmed, the peer may be the stale one.
  return state.admission_state != AdmissionState::kQueryingPeers && reported != saved &&
         (displaces(reported, saved) || !covers_state(context_.self, own, peer, *other));
}

std::string Membership::explain_later_history() const {
  if (!clean_disk_ || admission_state_ != AdmissionState::kQueryingPeers) return "";
  const StateSummaries summaries = collect_summaries();
  const StateSummary own = context_.get_state_summary();
  std::vector<std::pair<NodeIndex, StateSummary>> trusted_states = {{context_.self, own}};
  Epoch known_epoch = clean_disk_->adopted_epoch;
  Epoch fence_epoch = context_.host.get_fence_epoch();
  bool has_working_path = !context_.has_fault();
  std::size_t admitted_count = 0;
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& heartbeat = get_heartbeat(peer);
    const std::optional<StateSummary>& state = summaries[peer];
    if (!state) continue;
    const bool is_peer_admitted = is_admitted(heartbeat.state.admission_state);
    const bool is_trusted = has_trusted_state(peer) &&
                            (has_same_history(own, *state) || heartbeat.state.incarnations[context_.self] ==
                                                                  clean_disk_->incarnations[context_.self]);
    fence_epoch = std::max(fence_epoch, state->fence_epoch);
    has_working_path |= !heartbeat.state.has_fault;
    admitted_count += is_peer_admitted ? 1 : 0;
    if (is_trusted) trusted_states.emplace_back(peer, *state);
    if (is_trusted || is_peer_admitted)
      known_epoch = std::max({known_epoch, heartbeat.state.adopted_epoch, heartbeat.position.epoch});
  }
  if (admitted_count == context_.peers.size()) return "";
  for (const NodeIndex peer : context_.peers) {
    const std::string& name = context_.options.node_names[peer];
    const std::optional<StateSummary>& state = summaries[peer];
    if (!state || is_state_outvoted(summaries, peer)) continue;
    // A migrated clean stop has no committed position, but still shows that another group has run.
    const StateSummary committed =
        state->history.group_id == own.history.group_id ? state->get_committed_prefix() : *state;
    const auto covers_peer = [&](const auto& trusted) {
      return covers_state(trusted.first, trusted.second, peer, committed);
    };
    if (std::ranges::none_of(trusted_states, covers_peer))
      return fmt::format("{} has a state that may be newer than this node's: {}", name,
                         describe_state(*state));
  }
  if (context_.options.has_gateway && admitted_count == 0 && fence_epoch == 0 && !has_working_path)
    return "no gateway has reported the last epoch that it has seen";
  return fence_epoch > known_epoch
             ? fmt::format("the fence has seen epoch {}, which no cleanly stopped node knows", fence_epoch)
             : "";
}

bool Membership::has_trusted_state(NodeIndex peer) const {
  return get_heartbeat(peer).state.admission_state == AdmissionState::kVoter ||
         get_heartbeat(peer).has_flag(Heartbeat::kHasCleanDisk);
}

StateSummaries Membership::collect_summaries() const {
  StateSummaries summaries;
  summaries[context_.self] = context_.get_state_summary();
  for (const NodeIndex peer : context_.peers) {
    if (has_recent_echo(peer)) summaries[peer] = summaries_[peer];
  }
  return summaries;
}

bool Membership::is_witness(NodeIndex peer) const {
  return clean_disk_ && (clean_disk_->witness_mask >> peer & 1) != 0;
}

bool Membership::knows_incarnations(NodeIndex peer) const {
  return is_admitted(get_heartbeat(peer).state.admission_state) ||
         get_heartbeat(peer).has_flag(Heartbeat::kHasCleanDisk);
}

// Every quorum includes this node or `peer`, so an epoch that neither knows proves that one of them is stale.
bool Membership::has_unknown_fence_epoch(NodeIndex peer) const {
  const Heartbeat& heartbeat = get_heartbeat(peer);
  return context_.host.get_fence_epoch() >
         std::max({clean_disk_->adopted_epoch, heartbeat.state.adopted_epoch, heartbeat.position.epoch});
}

bool Membership::is_confirmed_by_witness() const {
  if (!clean_disk_ || context_.running_ns < std::max(kSecondAnswerTimeoutNs, context_.get_peer_timeout_ns()))
    return false;
  return std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
    const Announcement& state = get_heartbeat(peer).state;
    // The disk of a witness that is not admitted may be stale too, and then only the fence can expose both.
    const bool is_verifiable = is_admitted(state.admission_state) || context_.host.get_fence_epoch() != 0;
    return may_admit_alone(peer) && has_recent_echo(peer) && knows_incarnations(peer) && is_verifiable &&
           !has_unknown_fence_epoch(peer) &&
           state.incarnations[context_.self] == clean_disk_->incarnations[context_.self];
  });
}

// If the stop names both peers, one whose own disk is unconfirmed may be the stale one.
bool Membership::may_admit_alone(NodeIndex peer) const {
  if (!clean_disk_ || !is_witness(peer)) return false;
  return std::popcount(clean_disk_->witness_mask) < 2 ||
         (is_clean_disk_unused_ && is_admitted(get_heartbeat(peer).state.admission_state));
}

void Membership::forget_clean_disk() {
  clean_disk_.reset();
  is_log_trusted_ = context_.log.get_position() == LogPosition();
}

void Membership::complete_admission() {
  FTNAT_ASSERT(get_incarnation().number != 0);
  std::size_t answer_count = 0;
  bool has_witness_answer = false;
  Epoch highest_epoch = 0;
  for (const NodeIndex peer : context_.peers) {
    const Announcement& state = get_heartbeat(peer).state;
    if (!is_accepted(peer) || !(clean_disk_ || is_admitted(state.admission_state))) continue;
    ++answer_count;
    has_witness_answer |= may_admit_alone(peer);
    highest_epoch = std::max(highest_epoch, state.adopted_epoch);
  }
  if (!has_witness_answer && answer_count < context_.peers.size()) return;
  if (!clean_disk_) adopt_epoch(highest_epoch);
  admission_state_ = clean_disk_ ? AdmissionState::kVoter : AdmissionState::kJoining;
  clean_disk_.reset();
}

void Membership::adopt_epoch(Epoch epoch) {
  if (epoch > adopted_epoch_) adopted_epoch_ = epoch;
}

void Membership::fill_heartbeat(NodeIndex peer, Heartbeat& heartbeat) const {
  Announcement& state = heartbeat.state;
  // The saved numbers let the peers check their own disks. They bind nobody until this disk has been checked.
  state.incarnations = admission_state_ == AdmissionState::kQueryingPeers && clean_disk_
                           ? clean_disk_->incarnations
                           : incarnations_;
  state.incarnations[context_.self] = get_incarnation();
  state.admission_state = admission_state_;
  state.adopted_epoch = adopted_epoch_;
  state.recovery_epoch = recovery_epoch_;
  state.history_id = context_.history.get_lineage_id();
  state.echo_nonce = get_heartbeat(peer).state.incarnations[peer].nonce;
  if (has_seen_log_) heartbeat.state_flags |= Heartbeat::kHasSeenLog;
  if (has_unreadable_state(context_.self)) heartbeat.state_flags |= Heartbeat::kHasUnreadableState;
  if (const std::optional<StateSummary>& summary = summaries_[peer];
      summary && (summary->flags & StateSummary::kIsRolledBack) != 0)
    heartbeat.state_flags |= Heartbeat::kReportsRollback;
  if (clean_disk_) heartbeat.state_flags |= Heartbeat::kHasCleanDisk;
  heartbeat.echo_sent_ns = get_heartbeat(peer).sent_ns;
}

std::string Membership::explain_copied_states() const {
  const StateSummaries summaries = collect_summaries();
  std::vector<std::string> reasons;
  for (const auto& [flag, description] :
       {std::pair(StateSummary::kIsCopy, "is a copy, which may be outdated"),
        std::pair(StateSummary::kIsRolledBack, "was rolled back, or is a replaced machine's")}) {
    std::vector<std::string_view> names;
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      const std::optional<StateSummary>& state = summaries[node];
      if (state && (state->flags & flag) != 0) names.push_back(context_.options.node_names[node]);
    }
    if (!names.empty())
      reasons.push_back(fmt::format("state/ of {} {}", fmt::join(names, " and "), description));
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

bool Membership::has_unreadable_state(NodeIndex node) const {
  if (node == context_.self)
    return context_.options.has_read_error && context_.log.get_position() == LogPosition();
  return has_recent_echo(node) && get_heartbeat(node).has_flag(Heartbeat::kHasUnreadableState);
}

std::string Membership::explain_unreadable_states() const {
  std::vector<std::string_view> names;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (has_unreadable_state(node)) names.push_back(context_.options.node_names[node]);
  }
  if (names.empty()) return "";
  return fmt::format(
      "the saved state of {} could not be read, and the node's log has the cause; correct that, or empty "
      "state/ "
      "to give it up, and restart the node",
      fmt::join(names, " and "));
}

bool Membership::is_accepted(NodeIndex peer) const {
  const Incarnations& known = get_heartbeat(peer).state.incarnations;
  return known[peer].number != 0 && known[peer] == incarnations_[peer] && get_incarnation().number != 0 &&
         known[context_.self] == get_incarnation();
}

bool Membership::has_echo(NodeIndex peer) const {
  const Announcement& state = get_heartbeat(peer).state;
  return state.echo_nonce == get_incarnation().nonce && state.admission_state != AdmissionState::kStopped;
}

bool Membership::is_in_same_epoch(NodeIndex peer) const {
  const Announcement& state = get_heartbeat(peer).state;
  return is_accepted(peer) && has_echo(peer) && is_admitted(state.admission_state) &&
         state.adopted_epoch == adopted_epoch_;
}

bool Membership::has_recent_echo(NodeIndex peer) const {
  const bool accepts_distant_echo =
      admission_state_ == AdmissionState::kQueryingPeers && context_.polled_ns < distant_echo_end_ns_[peer];
  return get_silence_ns(peer) < std::max(context_.get_peer_timeout_ns(),
                                         accepts_distant_echo ? context_.options.limits.read_lease_ns : 0);
}

Epoch Membership::get_highest_epoch() const {
  return std::max({adopted_epoch_, max_received_epoch_, clean_disk_ ? clean_disk_->adopted_epoch : 0,
                   context_.log.get_position().epoch, context_.host.get_fence_epoch()});
}

bool Membership::has_polled_peers(MonotonicNs time_ns) const {
  return std::ranges::all_of(context_.peers, [&](NodeIndex peer) {
    return !has_recent_echo(peer) || get_heartbeat(peer).echo_sent_ns >= time_ns;
  });
}

// Returns CleanStopState::witness_mask. If both peers are down, the one that answered last has the newer log,
// and has named this node as its own witness.
std::uint64_t Membership::choose_witness() const {
  if (clean_disk_) return clean_disk_->witness_mask;
  if (is_live_member(context_.peers[0]) && is_live_member(context_.peers[1])) {
    // After a reboot, the next run then needs a recovery if either peer has crashed meanwhile.
    const bool names_both_peers =
        context_.options.run_record != nullptr && context_.options.recovers_automatically;
    return names_both_peers ? 1U << context_.peers[0] | 1U << context_.peers[1] : 0;
  }
  return std::uint64_t{1} << std::ranges::max(context_.peers, {}, [&](NodeIndex peer) {
           return std::pair(is_live_member(peer), get_heartbeat(peer).echo_sent_ns);
         });
}

std::optional<CleanStopState> Membership::get_clean_stop_state() const {
  if (is_superseded_ || is_retired_) return std::nullopt;
  if (admission_state_ == AdmissionState::kQueryingPeers) return clean_disk_;
  if (admission_state_ != AdmissionState::kVoter && !clean_disk_) return std::nullopt;
  return CleanStopState{adopted_epoch_,  context_.log.get_position(),      incarnations_, choose_witness(),
                        recovery_epoch_, std::uint64_t{1} << context_.self};
}

void Membership::retire_absent_peers(Epoch epoch) {
  for (const NodeIndex peer : context_.peers) {
    if (is_live_member(peer)) continue;
    incarnations_[peer] = {
        std::max(incarnations_[peer].number + 1, epoch.get_value() << kIncarnationEpochShift), kRetiredNonce};
  }
}

void Membership::restart_incarnation() {
  incarnations_[context_.self] = {0, context_.create_id()};
  admission_state_ = AdmissionState::kQueryingPeers;
  is_retired_ = false;
  recovery_epoch_ = 0;
  forget_clean_disk();
}

}  // namespace ftnat::group

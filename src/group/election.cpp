#include "group/election.h"

#include <tuple>

#include "group/epoch.h"

namespace ftnat::group {
namespace {

// Among equal logs, the node that wrote the last batch is preferred: it has nothing to replay.
auto get_rank(NodeIndex node, LogPosition position) {
  return std::tuple(position, get_epoch_owner(position.epoch) == node, kGroupSize - node);
}

bool is_electing(const Announcement& state) {
  return state.election_state == ElectionState::kPreVoting ||
         state.election_state == ElectionState::kCandidate;
}

}  // namespace

std::optional<Epoch> Election::advance(bool is_recovering) {
  if (stalled_replay_progress_ && stalled_replay_progress_ != context_.host.get_replay_progress())
    stalled_replay_progress_.reset();
  is_eligible_ = receiver_.is_ready() && context_.host.is_healthy() && !stalled_replay_progress_ &&
                 !has_other_successor();
  if (election_state_ == ElectionState::kCandidate && is_eligible_ && has_vote()) return win_election();
  release_grant();
  follow_primary();
  const AdmissionState admission_state = membership_.get_admission_state();
  // While this node fetches a snapshot it cannot acknowledge a new primary's batches, and a deposed primary
  // would need a snapshot too. A takeover would stop service for a whole transfer, so this node waits longer
  // for a primary that may only be late.
  const bool has_discarded_log = receiver_.is_fetching() && receiver_.get_vote_position() != LogPosition();
  const MonotonicNs delay_ns = has_discarded_log && grant_.end_ns != 0 ? context_.stall_timeout_ns : 0;
  if (!context_.has_passed(grant_.end_ns + delay_ns)) {
    election_state_ = ElectionState::kGranting;
  } else if ((admission_state != AdmissionState::kVoter && !is_recovering) ||
             !context_.has_passed(membership_.get_first_vote_ns())) {
    election_state_ = ElectionState::kIdle;
  } else {
    if (election_state_ != ElectionState::kCandidate) election_state_ = ElectionState::kPreVoting;
    cast_vote(is_recovering);
    if (election_state_ != ElectionState::kGranting) update_candidacy(is_recovering);
  }
  // A candidate that fetched a snapshot would no longer have the log that its voter compared.
  if (election_state_ != ElectionState::kCandidate) receiver_.advance_session();
  prepare_switchover();
  return std::nullopt;
}

void Election::grant_lease(NodeIndex peer) {
  const Heartbeat& request = membership_.get_heartbeat(peer);
  FTNAT_ASSERT(request.state.claimed_epoch == membership_.get_adopted_epoch());
  grant_ = {.holder = peer,
            .nonce = request.state.incarnations[peer].nonce,
            .epoch = request.state.claimed_epoch,
            .request_sequence = request.sequence,
            .request_ns = request.sent_ns,
            .end_ns = context_.now_ns + context_.lease_ns};
}

// A holder that no longer claims the epoch has stopped emitting.
void Election::release_grant() {
  if (grant_.holder == kNoNode) return;
  const Heartbeat& heartbeat = membership_.get_heartbeat(grant_.holder);
  if (heartbeat.state.incarnations[grant_.holder].nonce == grant_.nonce &&
      heartbeat.sequence > grant_.request_sequence && heartbeat.state.claimed_epoch != grant_.epoch) {
    grant_.end_ns = 0;
  }
}

void Election::handle_pause(MonotonicNs start_ns) {
  if (grant_.end_ns > start_ns && !std::exchange(grant_.is_extended, true)) {
    grant_.end_ns = std::max(grant_.end_ns, context_.now_ns + context_.lease_ns / 2);
  }
}

void Election::follow_primary() {
  std::optional<NodeIndex> primary;
  for (const NodeIndex peer : context_.peers) {
    const Announcement& state = membership_.get_heartbeat(peer).state;
    const bool is_current = state.claimed_epoch >= membership_.get_adopted_epoch();
    if (!is_admitted(membership_.get_admission_state()) || !membership_.is_accepted(peer) ||
        state.election_state != ElectionState::kPrimary || !is_current) {
      continue;
    }
    if (state.claimed_epoch > membership_.get_adopted_epoch())
      election_state_ = ElectionState::kIdle;  // Ends a candidacy.
    membership_.adopt_epoch(state.claimed_epoch);
    primary = peer;
  }
  receiver_.follow_primary(primary);
  if (!primary) return;
  successor_ = kNoNode;
  const Heartbeat& request = membership_.get_heartbeat(*primary);
  const bool is_answered =
      grant_.epoch == request.state.claimed_epoch && grant_.request_sequence >= request.sequence;
  // A candidate grants no lease: a vote that is in flight could elect it before the lease ends.
  if (request.state.requests_lease && !is_answered && election_state_ != ElectionState::kCandidate)
    grant_lease(*primary);
}

void Election::prepare_switchover() {
  const std::optional<NodeIndex> primary = receiver_.get_primary();
  if (!primary) return;
  const Announcement& state = membership_.get_heartbeat(*primary).state;
  if (state.switchover_id != announced_switchover_id_) {
    if (!context_.repeat_unless(context_.host.discard_traffic())) return;
    announced_switchover_id_ = state.switchover_id;
  }
  if (state.switchover_id != 0 && state.switchover_id != switchover_id_ &&
      membership_.has_recent_echo(*primary) &&
      context_.repeat_unless(context_.host.advertise_next_hop(state.claimed_epoch))) {
    switchover_id_ = state.switchover_id;
  }
}

void Election::name_successor(NodeIndex successor) {
  successor_ = successor;
  successor_end_ns_ = context_.now_ns + context_.lease_ns;
}

bool Election::has_other_successor() {
  if (successor_ != kNoNode && context_.has_passed(successor_end_ns_)) successor_ = kNoNode;
  return successor_ != kNoNode || std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
           const NodeIndex successor = membership_.get_heartbeat(peer).state.successor;
           return successor != kNoNode && successor != context_.self && membership_.is_live_member(peer);
         });
}

bool Election::has_vote() const {
  return std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
    return membership_.is_accepted(peer) &&
           membership_.get_heartbeat(peer).state.granted_epoch == candidate_epoch_;
  });
}

Epoch Election::win_election() {
  FTNAT_ASSERT(!receiver_.is_fetching());
  membership_.adopt_epoch(candidate_epoch_);
  receiver_.follow_primary(std::nullopt);
  if (is_forced_) {
    membership_.set_admission_state(AdmissionState::kVoter);
    membership_.trust_log();
    membership_.retire_absent_peers(candidate_epoch_);
  }
  election_state_ = ElectionState::kIdle;
  return candidate_epoch_;
}

void Election::cast_vote(bool is_recovering) {
  FTNAT_ASSERT(context_.polled_ns >= grant_.end_ns);
  FTNAT_ASSERT(context_.polled_ns >= membership_.get_first_vote_ns());
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& request = membership_.get_heartbeat(peer);
    if (!membership_.is_live_member(peer) || request.state.election_state != ElectionState::kCandidate ||
        request.state.claimed_epoch <= membership_.get_adopted_epoch() ||
        (election_state_ == ElectionState::kCandidate && !is_outranked_by(peer))) {
      continue;
    }
    const bool is_voter = membership_.get_admission_state() == AdmissionState::kVoter;
    const bool is_complete = request.position >= receiver_.get_vote_position();
    // A recovery cannot resume from a node whose state is not ready, so that node's log is not compared.
    const bool may_vote = request.state.is_forced ? is_recovering && (is_complete || !receiver_.is_ready())
                                                  : is_voter && is_complete;
    if (!may_vote) continue;
    if (!is_voter || !is_complete) membership_.set_admission_state(AdmissionState::kJoining);
    membership_.adopt_epoch(request.state.claimed_epoch);
    receiver_.follow_primary(std::nullopt);
    grant_lease(peer);
    election_state_ = ElectionState::kGranting;
    return;
  }
}

bool Election::is_outranked_by(NodeIndex peer) const {
  const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
  return heartbeat.state.is_eligible &&
         get_rank(peer, heartbeat.position) > get_rank(context_.self, receiver_.get_vote_position());
}

bool Election::should_be_candidate(bool is_forced) const {
  if (!is_eligible_ || (!is_forced && membership_.get_admission_state() != AdmissionState::kVoter))
    return false;
  const LogPosition position = receiver_.get_vote_position();
  std::size_t voter_count = 0;
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    if (!membership_.is_live_member(peer) || !is_electing(heartbeat.state)) {
      if (is_forced && membership_.has_recent_echo(peer))
        return false;  // A recovery compares every reachable log.
    } else if (is_forced || heartbeat.state.admission_state == AdmissionState::kVoter) {
      if (is_forced && heartbeat.has_flag(Heartbeat::kHasState) && heartbeat.position > position)
        return false;
      // A peer that has just caught up with this candidate outranks it, but may already have voted for it.
      // Withdrawing would waste that vote.
      const bool may_have_voted = !is_forced && election_state_ == ElectionState::kCandidate &&
                                  heartbeat.state.election_state == ElectionState::kPreVoting &&
                                  heartbeat.position <= position;
      if (is_outranked_by(peer) && !may_have_voted) return false;
      voter_count += (is_forced && position != LogPosition()) || heartbeat.position <= position;
    }
  }
  const bool is_bootstrap = is_forced && position == LogPosition();
  return voter_count >= (is_bootstrap ? context_.peers.size() : 1);
}

void Election::update_candidacy(bool is_recovering) {
  const bool is_forced = !should_be_candidate(false);
  if (is_forced && !(is_recovering && should_be_candidate(true))) {
    election_state_ = ElectionState::kPreVoting;
    return;
  }
  const Epoch highest_epoch = membership_.get_highest_epoch();
  if (election_state_ == ElectionState::kCandidate && is_forced == is_forced_ &&
      candidate_epoch_ > highest_epoch)
    return;
  const bool skips_epochs = is_forced && receiver_.get_vote_position() != LogPosition();
  candidate_epoch_ = get_next_owned_epoch(
      std::max(highest_epoch + (skips_epochs ? kRecoveryEpochGap : 0), candidate_epoch_), context_.self);
  is_forced_ = is_forced;
  election_state_ = ElectionState::kCandidate;
}

void Election::fill_announcement(NodeIndex peer, Announcement& state) const {
  state.election_state = election_state_;
  state.is_eligible = is_eligible_;
  state.successor = successor_;
  state.switchover_id = switchover_id_;
  if (election_state_ == ElectionState::kCandidate) {
    state.claimed_epoch = candidate_epoch_;
    state.is_forced = is_forced_;
  }
  if (grant_.holder == peer && membership_.is_current_incarnation(peer, grant_.nonce)) {
    state.granted_epoch = grant_.epoch;
    state.granted_request_ns = grant_.request_ns;
  }
}

}  // namespace ftnat::group

#include "group/membership.h"

namespace ftnat::group {
namespace {

// A number is at least an epoch shifted by this much. It is thus above the numbers of earlier epochs, unless
// a node restarted a million times.
constexpr int kIncarnationEpochShift = 20;
// The nonce of an incarnation that a recovery made up for an absent node.
constexpr std::uint64_t kRetiredNonce = 0;
// How long a node that has a witness still waits for the other peer, which may know more.
constexpr MonotonicNs kSecondAnswerLeaseCount = 4;

bool displaces(const Incarnation& rival, const Incarnation& incarnation) {
  return rival.number >= incarnation.number && rival != incarnation;
}

}  // namespace

Membership::Membership(GroupContext& context) : context_(context), clean_disk_(context.options.clean_stop) {
  incarnations_[context_.self].nonce = context_.create_id();
  if (!clean_disk_ || clean_disk_->position != context_.log.get_position()) forget_clean_disk();
}

void Membership::handle_heartbeat(NodeIndex peer, const Heartbeat& heartbeat) {
  const Incarnation& sender = heartbeat.state.incarnations[peer];
  Heartbeat& last = heartbeats_[peer];
  const bool is_same_sender = last.state.incarnations[peer].nonce == sender.nonce;
  if (is_same_sender && heartbeat.sequence <= last.sequence) return;
  if (sender.number == 0) {
    // A process that has no number yet does not displace one that answers.
    if (is_current(peer, sender.nonce) || (!is_same_sender && is_timely(peer))) return;
  } else if (standing_ != Standing::kAsking) {
    const bool is_refused = displaces(incarnations_[peer], sender);
    const Incarnation& rival = heartbeat.state.incarnations[context_.self];
    // A refused sender cannot end this incarnation. It can raise a claim, or the two might refuse each other
    // for ever.
    if (displaces(rival, get_incarnation()) && (!is_refused || standing_ == Standing::kClaimed)) {
      handle_conflict(rival);
    }
    if (is_refused && rival.nonce == kRetiredNonce && displaces(rival, get_incarnation()))
      handle_refused_retirement(peer);
    if (is_refused) return;  // This node's heartbeats tell it so.
    merge_incarnations(heartbeat.state.incarnations);
  }
  last = heartbeat;
  refused_retirements_[peer].reset();
  heard_epoch_ = std::max({heard_epoch_, heartbeat.state.promised_epoch, heartbeat.position.epoch});
  knows_history_ |= heartbeat.has_flag(Heartbeat::kKnowsHistory) || heartbeat.position != LogPosition();
  context_.request_control_step();
}

// If both peers lose their memory and then recover without this node, their numbers can be below those that
// it remembers. It forgets those once no other process has spoken for either peer for long.
void Membership::handle_refused_retirement(NodeIndex peer) {
  std::optional<Retirement>& retirement = refused_retirements_[peer];
  retirement = {retirement ? retirement->first_ns : context_.running_ns, context_.running_ns};
  const bool is_outvoted = std::ranges::all_of(context_.peers, [&](NodeIndex node) {
    const std::optional<Retirement>& run = refused_retirements_[node];
    return run && run->last_ns - run->first_ns >= context_.stall_timeout_ns;
  });
  if (!is_outvoted) return;
  for (const NodeIndex node : context_.peers) incarnations_[node] = {};
  is_retired_ = true;
}

void Membership::merge_incarnations(const Incarnations& incarnations) {
  for (const NodeIndex peer : context_.peers) {
    if (incarnations[peer].number > incarnations_[peer].number) incarnations_[peer] = incarnations[peer];
  }
}

void Membership::handle_conflict(const Incarnation& rival) {
  if (standing_ == Standing::kClaimed) {
    incarnations_[context_.self].number = rival.number + 1;
    forget_clean_disk();
  } else if (rival.nonce == kRetiredNonce) {
    is_retired_ = true;
  } else {
    is_superseded_ = true;
  }
}

void Membership::advance(bool is_recovering) {
  // The fence may be the only trace of an epoch whose nodes have lost everything, and the candidate may not
  // have read it.
  if (is_recovering) promise_epoch(context_.host.get_fence_epoch());
  if (standing_ == Standing::kAsking) claim_number(is_recovering);
  if (standing_ == Standing::kClaimed) complete_admission();
}

void Membership::claim_number(bool is_recovering) {
  std::size_t answer_count = 0;
  std::uint64_t number = 0;
  for (const NodeIndex peer : context_.peers) {
    answer_count += is_timely(peer);
    number = std::max(number, get_heartbeat(peer).state.incarnations[context_.self].number);
  }
  const bool has_both_answers = answer_count == context_.peers.size();
  const bool is_confirmed = has_both_answers ? is_clean_disk_current() : is_confirmed_by_witness();
  if (!has_both_answers && !is_confirmed && (answer_count == 0 || !is_recovering)) return;
  // An absent peer, or a stale disk after all three have lost their memory, may know a higher number.
  number = std::max(number, get_highest_epoch() << kIncarnationEpochShift);
  if (clean_disk_ && is_confirmed) {
    merge_incarnations(clean_disk_->incarnations);
    number = std::max(number, clean_disk_->incarnations[context_.self].number);
    promise_epoch(clean_disk_->promised_epoch);
  } else {
    forget_clean_disk();
  }
  incarnations_[context_.self].number = number + 1;
  standing_ = Standing::kClaimed;
  first_vote_ns_ = context_.now_ns + context_.lease_ns;
}

bool Membership::is_clean_disk_current() const {
  if (!clean_disk_) return false;
  const Incarnation& saved = clean_disk_->incarnations[context_.self];
  bool is_unknown_to_running_group = true;
  for (const NodeIndex peer : context_.peers) {
    const Announcement& state = get_heartbeat(peer).state;
    if (displaces(state.incarnations[context_.self], saved)) return false;
    is_unknown_to_running_group &= is_admitted(state.standing) && state.incarnations[context_.self] != saved;
  }
  // Only the witness may have known of a later run. If it has lost its memory, a peer that stopped cleanly
  // too is believed, or one empty disk would keep a stopped group from starting.
  const auto has_no_evidence = [&](NodeIndex witness, NodeIndex other) {
    return is_witness(witness) && !has_memory(witness) &&
           (!get_heartbeat(other).has_flag(Heartbeat::kHasCleanDisk) || has_unknown_fence_epoch(other));
  };
  const auto [first, second] = context_.peers;
  return !is_unknown_to_running_group && !has_no_evidence(first, second) && !has_no_evidence(second, first);
}

bool Membership::is_witness(NodeIndex peer) const {
  return clean_disk_ && (clean_disk_->witness_mask >> peer & 1) != 0;
}

bool Membership::has_memory(NodeIndex peer) const {
  return is_admitted(get_heartbeat(peer).state.standing) ||
         get_heartbeat(peer).has_flag(Heartbeat::kHasCleanDisk);
}

// Every quorum includes this node or `peer`, so an epoch that neither knows proves that one of them is stale.
bool Membership::has_unknown_fence_epoch(NodeIndex peer) const {
  const Heartbeat& heartbeat = get_heartbeat(peer);
  return context_.host.get_fence_epoch() >
         std::max({clean_disk_->promised_epoch, heartbeat.state.promised_epoch, heartbeat.position.epoch});
}

bool Membership::is_confirmed_by_witness() const {
  if (!clean_disk_ || context_.running_ns < kSecondAnswerLeaseCount * context_.lease_ns) return false;
  return std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
    const Announcement& state = get_heartbeat(peer).state;
    // The disk of a witness that is not admitted may be stale too, and then only the fence can expose both.
    const bool is_verifiable = is_admitted(state.standing) || context_.host.get_fence_epoch() != 0;
    return is_witness(peer) && is_timely(peer) && has_memory(peer) && is_verifiable &&
           !has_unknown_fence_epoch(peer) &&
           state.incarnations[context_.self] == clean_disk_->incarnations[context_.self];
  });
}

void Membership::forget_clean_disk() {
  clean_disk_.reset();
  is_log_trusted_ = context_.log.get_position() == LogPosition();
}

void Membership::complete_admission() {
  std::size_t answer_count = 0;
  bool has_witness_answer = false;
  Epoch highest_promise = 0;
  for (const NodeIndex peer : context_.peers) {
    const Announcement& state = get_heartbeat(peer).state;
    if (!is_accepted(peer) || !(clean_disk_ || is_admitted(state.standing))) continue;
    ++answer_count;
    has_witness_answer |= is_witness(peer);
    highest_promise = std::max(highest_promise, state.promised_epoch);
  }
  if (!has_witness_answer && answer_count < context_.peers.size()) return;
  if (!clean_disk_) promise_epoch(highest_promise);
  standing_ = clean_disk_ ? Standing::kVoter : Standing::kJoining;
  clean_disk_.reset();
  first_vote_ns_ = context_.now_ns + context_.lease_ns;
}

void Membership::promise_epoch(Epoch epoch) {
  if (epoch > promised_epoch_) promised_epoch_ = epoch;
}

void Membership::describe(NodeIndex peer, Heartbeat& heartbeat) const {
  Announcement& state = heartbeat.state;
  // The saved numbers let the peers check their own disks. They bind nobody until this disk has been checked.
  state.incarnations =
      standing_ == Standing::kAsking && clean_disk_ ? clean_disk_->incarnations : incarnations_;
  state.incarnations[context_.self] = get_incarnation();
  state.standing = standing_;
  state.promised_epoch = promised_epoch_;
  state.echo_nonce = get_heartbeat(peer).state.incarnations[peer].nonce;
  if (knows_history_) heartbeat.state_flags |= Heartbeat::kKnowsHistory;
  if (clean_disk_) heartbeat.state_flags |= Heartbeat::kHasCleanDisk;
  heartbeat.echo_sent_ns = get_heartbeat(peer).sent_ns;
}

bool Membership::is_accepted(NodeIndex peer) const {
  const Incarnations& known = get_heartbeat(peer).state.incarnations;
  return known[peer].number != 0 && known[peer] == incarnations_[peer] && get_incarnation().number != 0 &&
         known[context_.self] == get_incarnation();
}

bool Membership::is_timely(NodeIndex peer) const {
  const Heartbeat& heartbeat = get_heartbeat(peer);
  return heartbeat.state.echo_nonce == get_incarnation().nonce &&
         heartbeat.state.standing != Standing::kStopped &&
         context_.polled_ns - heartbeat.echo_sent_ns < context_.lease_ns / 4 * 3;
}

Epoch Membership::get_highest_epoch() const {
  return std::max({promised_epoch_, heard_epoch_, clean_disk_ ? clean_disk_->promised_epoch : 0,
                   context_.log.get_position().epoch, context_.host.get_fence_epoch()});
}

bool Membership::has_polled_peers(MonotonicNs time_ns) const {
  return std::ranges::all_of(context_.peers, [&](NodeIndex peer) {
    return !is_timely(peer) || get_heartbeat(peer).echo_sent_ns >= time_ns;
  });
}

// If both peers are down, the one that was heard last has the newer log, and has named this node.
std::uint64_t Membership::choose_witness() const {
  if (clean_disk_) return clean_disk_->witness_mask;
  if (is_usable(context_.peers[0]) && is_usable(context_.peers[1])) return 0;
  return std::uint64_t{1} << std::ranges::max(context_.peers, {}, [&](NodeIndex peer) {
           return std::pair(is_usable(peer), get_heartbeat(peer).echo_sent_ns);
         });
}

std::optional<CleanStopState> Membership::get_clean_stop_state() const {
  if (is_superseded_ || is_retired_) return std::nullopt;
  if (standing_ == Standing::kAsking) return clean_disk_;
  if (standing_ != Standing::kVoter && !clean_disk_) return std::nullopt;
  return CleanStopState{promised_epoch_, context_.log.get_position(), incarnations_, choose_witness()};
}

void Membership::retire_absent_peers(Epoch epoch) {
  for (const NodeIndex peer : context_.peers) {
    if (is_usable(peer)) continue;
    incarnations_[peer] = {std::max(incarnations_[peer].number + 1, epoch << kIncarnationEpochShift),
                           kRetiredNonce};
  }
}

void Membership::restart_incarnation() {
  incarnations_[context_.self] = {0, context_.create_id()};
  standing_ = Standing::kAsking;
  first_vote_ns_ = kNeverNs;
  is_retired_ = false;
  forget_clean_disk();
}

}  // namespace ftnat::group

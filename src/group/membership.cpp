#include "group/membership.h"

#include "base/mutation.h"
#include "log/batch.h"

namespace ftnat {
namespace {

// A number is at least an epoch shifted by this much. It is thus above the numbers of earlier epochs, unless
// a node restarted a million times.
constexpr int kIncarnationEpochShift = 20;
// The nonce of an incarnation that a recovery made up for an absent node.
constexpr std::uint64_t kRetiredNonce = 0;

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
    if (is_mutation_enabled("accept_old_incarnation")) incarnations_[peer] = sender;
    const bool is_refused = displaces(incarnations_[peer], sender);
    const Incarnation& rival = heartbeat.state.incarnations[context_.self];
    // A refused sender cannot end this incarnation. It can raise a claim, or the two might refuse each other
    // for ever.
    if (displaces(rival, get_incarnation()) && (!is_refused || standing_ == Standing::kClaimed)) {
      handle_conflict(rival);
    }
    if (is_refused) return;  // This node's heartbeats tell it so.
    merge_incarnations(heartbeat.state.incarnations);
  }
  last = heartbeat;
  heard_epoch_ = std::max({heard_epoch_, heartbeat.state.promised_epoch, heartbeat.position.epoch});
  knows_history_ |= heartbeat.knows_history != 0 || heartbeat.position != LogPosition();
  context_.request_control_step();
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
    answer_count +=
        is_timely(peer) || (is_mutation_enabled("admit_without_nonce") && get_heartbeat(peer).sequence != 0);
    number = std::max(number, get_heartbeat(peer).state.incarnations[context_.self].number);
  }
  const bool has_both_answers = answer_count == context_.peers.size();
  if (!has_both_answers &&
      (answer_count == 0 || !(is_recovering || is_mutation_enabled("admit_with_one_peer"))))
    return;
  // An absent peer, or a stale disk after all three have lost their memory, may know a higher number.
  number = std::max(number, get_highest_epoch() << kIncarnationEpochShift);
  if (clean_disk_ && has_both_answers && is_clean_disk_current()) {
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
  if (is_mutation_enabled("trust_stale_disk")) return true;
  const Incarnation& saved = clean_disk_->incarnations[context_.self];
  bool is_unknown_to_running_group = true;
  for (const NodeIndex peer : context_.peers) {
    const Announcement& state = get_heartbeat(peer).state;
    if (displaces(state.incarnations[context_.self], saved)) return false;
    is_unknown_to_running_group &= is_admitted(state.standing) && state.incarnations[context_.self] != saved;
  }
  return !is_unknown_to_running_group;
}

void Membership::forget_clean_disk() {
  clean_disk_.reset();
  is_log_trusted_ = context_.log.get_position() == LogPosition();
}

void Membership::complete_admission() {
  std::size_t answer_count = 0;
  Epoch highest_promise = 0;
  for (const NodeIndex peer : context_.peers) {
    const Announcement& state = get_heartbeat(peer).state;
    const bool is_fresh = is_accepted(peer) || is_mutation_enabled("admit_without_nonce");
    if (!is_fresh || !(clean_disk_ || is_admitted(state.standing))) continue;
    ++answer_count;
    highest_promise = std::max(highest_promise, state.promised_epoch);
  }
  if (answer_count < (is_mutation_enabled("admit_with_one_peer") ? 1 : context_.peers.size())) return;
  if (!clean_disk_ && !is_mutation_enabled("forget_promise")) promise_epoch(highest_promise);
  const bool is_voter = clean_disk_ || is_mutation_enabled("vote_before_catch_up");
  standing_ = is_voter ? Standing::kVoter : Standing::kJoining;
  clean_disk_.reset();
  first_vote_ns_ =
      context_.now_ns + (is_mutation_enabled("vote_right_after_restart") ? 0 : context_.lease_ns);
}

void Membership::promise_epoch(Epoch epoch) {
  if (epoch > promised_epoch_ || is_mutation_enabled("catch_up_from_old_primary")) promised_epoch_ = epoch;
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
  heartbeat.knows_history = knows_history_ ? kReplayRevision : 0;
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

std::optional<CleanStopState> Membership::get_clean_stop_state() const {
  if (is_superseded_ || is_retired_) return std::nullopt;
  if (standing_ == Standing::kAsking) return clean_disk_;
  if (standing_ != Standing::kVoter && !clean_disk_) return std::nullopt;
  return CleanStopState{promised_epoch_, context_.log.get_position(), incarnations_};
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

}  // namespace ftnat

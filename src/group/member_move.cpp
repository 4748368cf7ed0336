// The rollback of a node's planned move to another machine. group/membership.h has the rule.
#include "group/protocol.h"

namespace ftnat::group {

// An admitted peer knows the last incarnation that became a voter. A restarted one may know none.
std::uint64_t Membership::find_predecessor_nonce() const {
  for (const NodeIndex peer : context_.peers) {
    const Announcement& state = get_heartbeat(peer).state;
    const Incarnation& known = state.incarnations[context_.self];
    const Incarnation& other =
        get_heartbeat(kGroupSize - context_.self - peer).state.incarnations[context_.self];
    if (has_recent_echo(peer) && is_admitted(state.admission_state) &&
        (other == known || other.number < known.number))
      return known.nonce;
  }
  return 0;
}

std::optional<AbandonedIncarnation> Membership::abandon_incarnation() {
  if (may_have_voted_ || admission_state_ == AdmissionState::kVoter) return std::nullopt;
  forget_clean_disk();
  admission_state_ = AdmissionState::kStopped;
  return AbandonedIncarnation{get_incarnation().nonce, predecessor_nonce_};
}

void Membership::cancel_leaving(const AbandonedIncarnation& successor) {
  is_leaving_ = false;
  abandoned_successor_ = successor;
}

void Member::begin_leaving() {
  protocol_->membership_.begin_leaving();
  protocol_->context_.request_control_step();
}

std::optional<AbandonedIncarnation> Member::abandon_incarnation() {
  return protocol_->membership_.abandon_incarnation();
}

void Member::cancel_leaving(const AbandonedIncarnation& successor) {
  protocol_->membership_.cancel_leaving(successor);
}

}  // namespace ftnat::group

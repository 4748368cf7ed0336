#include "fleet/move_participant.h"

#include "fleet/member_config.h"

namespace ftnat::fleet {
namespace {

// An election, or a short pause, must not cancel a long copy.
constexpr MonotonicNs kQuorumLossTimeoutNs = 150 * kMillisecondNs;
constexpr MonotonicNs kWithdrawalTimeoutNs = kSecondNs;
constexpr MonotonicNs kFrameDrainNs = 100 * kMillisecondNs;

bool is_staying(const MemberMove& move, MemberId id) {
  return move.has_started() && id != move.old_member.id && id != move.new_member.id;
}

// Whether the two members that stay are a quorum, as one of them sees it.
bool has_staying_quorum(const MemberMove& move, const metrics::NodeStatus& status) {
  return (status.is_primary() || status.role == group::Role::kReplica) &&
         std::ranges::any_of(status.peers, [&](const metrics::PeerStatus& peer) {
           return peer.name != get_node_name(move.index) && peer.is_reachable &&
                  (peer.is_caught_up || !status.is_primary());
         });
}

}  // namespace

ShardPlacement MoveParticipant::choose_placement(ShardPlacement placement, NodeProcess* process,
                                                 const MemberReport& report) {
  const MemberMove& move = placement.move;
  // A process that starts during the move needs an answer from the member that its peer talks to.
  if (is_staying(move, report.id) && !process) reached_member_id_ = move.new_member.id;
  if (!is_staying(move, report.id) || reached_member_id_ == move.new_member.id) return placement;
  const std::optional<metrics::NodeStatus> status = process->try_get_status();
  if (!status) return placement;
  const auto is_moved_peer_reachable = [&](const metrics::PeerStatus& peer) {
    return peer.name == get_node_name(move.index) && peer.is_reachable;
  };
  if (report.generation == placement.get_generation() &&
      std::ranges::any_of(status->peers, is_moved_peer_reachable)) {
    reached_member_id_ = move.new_member.id;
  } else if (!has_old_member_drained(move, *status) || !has_staying_quorum(move, *status)) {
    placement.members[move.index] = move.old_member;
  }
  return placement;
}

// The group stops being protected when the old member withdraws.
bool MoveParticipant::has_old_member_drained(const MemberMove& move, const metrics::NodeStatus& status) {
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  if (std::exchange(draining_move_id_, move.new_member.id) != move.new_member.id)
    drain_end_ns_ = now_ns + kWithdrawalTimeoutNs;
  if (!status.is_protected) drain_end_ns_ = std::min(drain_end_ns_, now_ns + kFrameDrainNs);
  return now_ns >= drain_end_ns_;
}

bool MoveParticipant::may_start_node(const ShardPlacement& placement, const MemberReport& report) {
  return !report.is_abandoned &&
         (placement.move.new_member.id != report.id || placement.move.phase == MovePhase::kCopying);
}

void MoveParticipant::follow_move(const ShardPlacement& placement, NodeProcess* process,
                                  const std::optional<metrics::NodeStatus>& status, MemberReport& report) {
  const MemberMove& move = placement.move;
  check_quorum(move, status, report);
  const bool is_cancelled = move.phase == MovePhase::kCancelling && move.new_member.id == report.id;
  if (is_cancelled && !report.is_abandoned && !report.may_have_voted) {
    if (process) {
      const nlohmann::json reply = process->send_request({{"command", "abandon_incarnation"}});
      report.may_have_voted = !reply.contains("nonce");
      if (!report.may_have_voted) reply.get_to(report.abandoned_incarnation);
    }
    report.is_abandoned = !report.may_have_voted;
  }
  // A placement from a restored etcd may keep an abandoned member, which must then start again.
  if (!is_cancelled) report.is_abandoned = false;

  if (!process) {
    may_be_leaving_ = false;
  } else if (status && move.has_started() && move.old_member.id == report.id) {
    may_be_leaving_ = true;
    process->send_request({{"command", "begin_leaving"}});
  } else if (status && (may_be_leaving_ || rollback_generation_ != placement.rollback_generation)) {
    nlohmann::json request = placement.abandoned_incarnation;
    request["command"] = "cancel_leaving";
    process->send_request(request);
    may_be_leaving_ = false;
    rollback_generation_ = placement.rollback_generation;
  }
}

void MoveParticipant::check_quorum(const MemberMove& move, const std::optional<metrics::NodeStatus>& status,
                                   MemberReport& report) {
  const bool lacks_quorum = is_staying(move, report.id) && !(status && has_staying_quorum(move, *status));
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  const MonotonicNs loss_ns = quorum_loss_ns_.value_or(now_ns);
  quorum_loss_ns_ = lacks_quorum ? std::optional(loss_ns) : std::nullopt;
  report.failed_move_id =
      quorum_loss_ns_ && now_ns - loss_ns >= kQuorumLossTimeoutNs ? move.new_member.id : 0;
}

}  // namespace ftnat::fleet

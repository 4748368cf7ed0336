// One member's part in the phases of member_move.h: as the old member, the new one, or one that stays.
#pragma once

#include "fleet/agent_environment.h"
#include "fleet/state.h"
#include "metrics/node_status.h"

namespace ftnat::fleet {

class MoveParticipant {
 public:
  explicit MoveParticipant(const Clock& clock) : clock_(clock) {}

  // Whether the member of `report` may start a process. The new member of a move may only during its copy.
  static bool may_start_node(const ShardPlacement& placement, const MemberReport& report);

  // The placement to configure the node with. A member that stays keeps the old member as its peer if the
  // third one fails before the new one has answered, so that the group does not wait for the rollback.
  ShardPlacement choose_placement(ShardPlacement placement, NodeProcess* process, const MemberReport& report);

  // Instructs the node, and updates the move's fields of `report`. `process` is null if none runs,
  // and `status` is empty if the node did not answer. Throws std::runtime_error if a request fails.
  void follow_move(const ShardPlacement& placement, NodeProcess* process,
                   const std::optional<metrics::NodeStatus>& status, MemberReport& report);

 private:
  // Whether the old member has had time to give up its traffic, and to get answers for its held frames.
  bool has_old_member_drained(const MemberMove& move, const metrics::NodeStatus& status);
  void check_quorum(const MemberMove& move, const std::optional<metrics::NodeStatus>& status,
                    MemberReport& report);

  const Clock& clock_;
  MemberId draining_move_id_ = 0;  // The new member of the move that drain_end_ns_ is for.
  MonotonicNs drain_end_ns_ = 0;
  MemberId reached_member_id_ = 0;    // The last new member that has answered the node.
  bool may_be_leaving_ = false;       // A request that timed out may have taken effect.
  MemberId rollback_generation_ = 0;  // The last one that the node was told of.
  std::optional<MonotonicNs> quorum_loss_ns_;
};

}  // namespace ftnat::fleet

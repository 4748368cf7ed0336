#include "fleet/member_move.h"

#include <fmt/format.h>

namespace ftnat::fleet {
namespace {

enum class MoveStep : std::uint8_t { kWait, kStart, kEnd, kCancel, kRollBack };

MoveStep judge_proposal(const FleetState& state, const std::string& shard, bool has_timed_out) {
  const MemberMove& move = state.placement.shards.at(shard).move;
  const ShardHealth health = get_shard_health(state, shard);
  if (has_timed_out || !health.can_spare_member(move.index) || health.primary == move.index ||
      !state.reports.contains(move.new_member.machine) || state.drains.contains(move.new_member.machine)) {
    return MoveStep::kEnd;
  }
  const bool is_confirmed =
      find_unpolled_machines(state, shard).empty() && explain_unfit_target(state, shard).empty();
  return is_confirmed ? MoveStep::kStart : MoveStep::kWait;
}

bool has_new_member_joined(const ShardPlacement& placement, const ShardHealth& health) {
  const NodeIndex index = placement.move.index;
  if (const MemberReport* report = health.reports[index])
    return report->may_have_voted || report->role == "replica" || report->role == "primary";
  return health.primary && health.is_confirmed[*health.primary] && health.is_caught_up[index];
}

MoveStep judge_copy(const FleetState& state, const std::string& shard, bool has_timed_out) {
  const ShardPlacement& placement = state.placement.shards.at(shard);
  const MemberMove& move = placement.move;
  const ShardHealth health = get_shard_health(state, shard);
  if (has_new_member_joined(placement, health)) return MoveStep::kEnd;
  const bool has_failed = has_timed_out || !state.reports.contains(move.new_member.machine);
  if (move.phase == MovePhase::kCopying) {
    const bool needs_old_member = std::ranges::any_of(health.reports, [&](const MemberReport* report) {
      return report && report->failed_move_id == move.new_member.id;
    });
    const bool should_cancel = has_failed || (needs_old_member && find_report(state, shard, move.old_member));
    return should_cancel ? MoveStep::kCancel : MoveStep::kWait;
  }
  if (health.reports[move.index] && health.reports[move.index]->is_abandoned) return MoveStep::kRollBack;
  // Without its agent's answer the new member may be a voter, so the quorum must not depend on it.
  const bool is_dispensable = std::ranges::count(health.is_confirmed, true) == kGroupSize - 1 ||
                              std::ranges::any_of(placement.members, [&](const MemberPlacement& member) {
                                return state.is_declared_dead(member.machine);
                              });
  return has_failed && is_dispensable ? MoveStep::kRollBack : MoveStep::kWait;
}

}  // namespace

std::string explain_unfit_target(const FleetState& state, const std::string& shard) {
  const ShardPlacement& placement = state.placement.shards.at(shard);
  const MemberReport* target = find_report(state, shard, placement.move.new_member);
  const MemberReport* source = find_report(state, shard, placement.move.old_member);
  if (!target || target->poll_id != placement.poll_id) return "";
  if (!target->error.empty() || !source || target->free_disk_bytes >= source->required_disk_bytes)
    return target->error;
  return fmt::format("its disk has {} bytes free, and the member needs {}", target->free_disk_bytes,
                     source->required_disk_bytes);
}

void advance_move(const FleetState& state, const std::string& shard, bool has_timed_out, Placement& next) {
  ShardPlacement& placement = next.shards.at(shard);
  MemberMove& move = placement.move;
  if (move.phase == MovePhase::kNone) return;
  switch ((move.has_started() ? judge_copy : judge_proposal)(state, shard, has_timed_out)) {
    case MoveStep::kWait:
      return;
    case MoveStep::kStart:
      placement.members[move.index] = move.new_member;
      move.phase = MovePhase::kCopying;
      break;
    case MoveStep::kCancel:
      move.phase = MovePhase::kCancelling;
      break;
    case MoveStep::kRollBack: {
      const MemberReport* report = find_report(state, shard, move.new_member);
      placement.members[move.index] = move.old_member;
      placement.rollback_generation = ++next.last_member_id;
      placement.abandoned_incarnation =
          report ? report->abandoned_incarnation : group::AbandonedIncarnation();
      [[fallthrough]];
    }
    case MoveStep::kEnd:
      move = {};
  }
  placement.poll_id = ++next.last_poll_id;
}

}  // namespace ftnat::fleet

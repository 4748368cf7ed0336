#include "fleet/state.h"

namespace ftnat::fleet {
namespace {

const MemberReport* find_report(const FleetState& state, const std::string& shard,
                                const MemberPlacement& member) {
  const auto machine = state.reports.find(member.machine);
  if (machine == state.reports.end()) return nullptr;
  const auto report = machine->second.find(shard);
  const bool is_reported = report != machine->second.end() && report->second.id == member.id &&
                           report->second.group_id == state.placement.shards.at(shard).group_id;
  return is_reported ? &report->second : nullptr;
}

}  // namespace

ShardHealth get_shard_health(const FleetState& state, const std::string& shard) {
  const ShardPlacement& placement = state.placement.shards.at(shard);
  ShardHealth health;
  Epoch highest_epoch = 0;
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    health.reports[index] = find_report(state, shard, placement.members[index]);
    if (health.reports[index]) highest_epoch = std::max(highest_epoch, health.reports[index]->epoch);
  }
  // A crashed primary's report stays until its lease expires, so only the highest epoch counts.
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    const MemberReport* report = health.reports[index];
    if (report && report->role == "primary" && report->epoch == highest_epoch) health.primary = index;
  }
  if (!health.primary) return health;

  const MemberReport* primary = health.reports[*health.primary];
  health.epoch = highest_epoch;
  health.is_serving = primary->is_serving;
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    const MemberReport* report = health.reports[index];
    health.is_caught_up[index] =
        report == primary ||
        (primary->is_peer_caught_up[index] && (!report || report->is_protected || report->is_disk_failing));
    health.is_confirmed[index] =
        health.is_caught_up[index] && report && report->generation == placement.get_generation();
  }
  return health;
}

}  // namespace ftnat::fleet

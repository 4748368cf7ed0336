#include "fleet/state.h"

#include "fleet/member_config.h"
#include "group/status_reasons.h"

namespace ftnat::fleet {

std::vector<MemberPlacement> ShardPlacement::list_slot_owners() const {
  std::vector<MemberPlacement> owners(members.begin(), members.end());
  if (const MemberPlacement* extra = move.find_extra_member()) owners.push_back(*extra);
  return owners;
}

bool ShardHealth::can_spare_member(NodeIndex index) const {
  return std::ranges::count(is_confirmed, true) == kGroupSize &&
         (is_protected() || reports[index]->is_disk_failing ||
          reports[primary.value()]->reason == group::describe_lossy_link(get_node_name(index)));
}

bool ShardHealth::is_cut_off(NodeIndex index) const {
  const auto is_waiting = [](const MemberReport* report) { return report && report->role == "waiting"; };
  const auto are_separated = [&](NodeIndex first, NodeIndex second) {
    return reports[first]->is_peer_unreachable[second] || reports[second]->is_peer_unreachable[first];
  };
  const NodeIndex first = (index + 1) % kGroupSize;
  const NodeIndex second = (index + 2) % kGroupSize;
  return std::ranges::all_of(reports, is_waiting) && !are_separated(first, second) &&
         (are_separated(index, first) || are_separated(index, second));
}

void to_json(nlohmann::json& value, const Placement& placement) {
  const nlohmann::json defaults = ShardPlacement();
  value = {{"last_member_id", placement.last_member_id},
           {"shards", placement.shards},
           {"last_poll_id", placement.last_poll_id}};
  if (placement.format_level != 0) value["format_level"] = placement.format_level;
  for (nlohmann::json& shard : value["shards"]) {
    // Every format under /v1/ has this key, which a downgrade needs.
    for (nlohmann::json& member : shard["members"]) member["may_bootstrap"] = false;
    for (const auto& item : defaults.items()) {
      if (shard[item.key()] == item.value()) shard.erase(item.key());
    }
  }
}

void from_json(const nlohmann::json& value, Placement& placement) {
  placement.format_level = value.value("format_level", nat::FormatLevel{0});
  if (value.at("last_member_id") != 0)
    nat::check_format_level("the fleet", placement.format_level, nat::get_release_format_level());
  value.at("last_member_id").get_to(placement.last_member_id);
  value.at("shards").get_to(placement.shards);
  placement.last_poll_id = value.value("last_poll_id", std::uint64_t{0});
}

const MemberReport* find_report(const FleetState& state, const std::string& shard,
                                const MemberPlacement& member) {
  const auto machine = state.reports.find(member.machine);
  if (machine == state.reports.end()) return nullptr;
  const auto report = machine->second.find(shard);
  const bool is_reported = report != machine->second.end() && report->second.id == member.id &&
                           report->second.group_id == state.placement.shards.at(shard).group_id;
  return is_reported ? &report->second : nullptr;
}

std::vector<std::string> find_unpolled_machines(const FleetState& state, const std::string& shard) {
  const ShardPlacement& placement = state.placement.shards.at(shard);
  std::vector<std::string> machines;
  for (const MemberPlacement& member : placement.list_slot_owners()) {
    const MemberReport* report = find_report(state, shard, member);
    if (state.is_declared_dead(member.machine)) continue;
    if (!report || report->poll_id != placement.poll_id) machines.push_back(member.machine);
  }
  return machines;
}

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

bool is_record_source(const FleetState& state, const ShardPlacement& placement, const ShardHealth& health,
                      NodeIndex index) {
  const std::string& machine = placement.members[index].machine;
  const auto release = state.releases.find(machine);
  const auto drain = state.drains.find(machine);
  // Release 0.5.0 sends none.
  const bool can_send = release != state.releases.end() && release->second.newest_level != 0 &&
                        health.reports[index] && !health.reports[index]->is_disk_failing;
  return can_send && (drain == state.drains.end() || drain->second != Drain::kForced) &&
         std::ranges::any_of(health.reports, [&](const MemberReport* report) {
           return report && report->lacks_records_of[index];
         });
}

}  // namespace ftnat::fleet

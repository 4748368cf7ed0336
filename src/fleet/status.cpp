#include "fleet/status.h"

#include <fmt/format.h>

#include "fleet/address_planner.h"
#include "fleet/member_move.h"
#include "group/epoch.h"

namespace ftnat::fleet {
namespace {

// The agents poll at different times, so a replica may report an epoch before its primary does.
void infer_new_primary(const ShardPlacement& placement, ShardHealth& health) {
  const auto is_settled = [&](const MemberReport* report) {
    return report != nullptr && report->is_protected && report->reason.empty() &&
           report->generation == placement.get_generation();
  };
  if (!std::ranges::all_of(health.reports, is_settled)) return;
  health.epoch = std::ranges::max(health.reports, {}, &MemberReport::epoch)->epoch;
  health.primary = group::get_epoch_owner(health.epoch);
  health.is_serving = true;
  health.is_caught_up = health.is_confirmed = {true, true, true};
}

// The primary's machine has no report, but a replica that follows it has one.
void infer_unreported_primary(const ShardPlacement& placement, ShardHealth& health) {
  Epoch epoch = 0;
  for (const MemberReport* report : health.reports) epoch = report ? std::max(epoch, report->epoch) : epoch;
  const NodeIndex primary = group::get_epoch_owner(epoch);
  for (NodeIndex index = 0; index < kGroupSize && !health.reports[primary]; ++index) {
    const MemberReport* report = health.reports[index];
    if (!report || report->role != "replica" || report->epoch != epoch || !report->is_protected) continue;
    health.epoch = epoch;
    health.primary = primary;
    health.is_serving = health.is_caught_up[primary] = health.is_caught_up[index] = true;
    health.is_confirmed[index] = report->generation == placement.get_generation();
  }
}

std::string get_shard_state(const FleetState& state, const ShardPlacement& placement,
                            const ShardHealth& health) {
  const MemberReport* primary = health.primary ? health.reports[*health.primary] : nullptr;
  const auto is_withdrawn = [](const MemberReport* report) { return report && report->is_withdrawn; };
  if (std::ranges::all_of(health.reports, is_withdrawn)) return "not_serving";
  // ShardHealth ignores a missing gateway, which must not delay a move. The primary's reason does not.
  const bool is_protected =
      primary && health.is_protected() && !primary->is_hook_failing && primary->reason.empty();
  if (health.is_serving) return is_protected ? "protected" : "degraded";
  // A quorum may exist among the members without a report, and those that still follow a primary.
  std::size_t unreported_count = 0;
  std::size_t following_count = 0;
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    const std::string& machine = placement.members[index].machine;
    unreported_count += !state.reports.contains(machine) && !state.is_declared_dead(machine);
    following_count += health.reports[index] && health.reports[index]->role == "replica";
  }
  return unreported_count > 0 && unreported_count + following_count > 1 ? "unknown" : "not_serving";
}

std::string describe_move(const FleetState& state, const std::string& shard, const MemberMove& move) {
  if (move.phase == MovePhase::kNone) return "";
  const std::string problem = move.has_started() ? "" : explain_unfit_target(state, shard);
  return fmt::format("{} from {} to {}{}",
                     move.phase == MovePhase::kCancelling ? "cancelling a move" : "moving a member",
                     move.old_member.machine, move.new_member.machine, problem.empty() ? "" : ": " + problem);
}

std::string describe_member_problem(const FleetState& state, const std::string& machine,
                                    const MemberReport* report, bool is_confirmed, bool is_silent) {
  if (is_silent) return fmt::format("machine {} has stopped reporting", machine);
  if (!state.reports.contains(machine)) return fmt::format("machine {} is lost", machine);
  if (report && !report->error.empty()) return fmt::format("on {}: {}", machine, report->error);
  if (is_confirmed && report && !report->hook_error.empty())
    return fmt::format("on {}: route_hook: {}", machine, report->hook_error);
  if (is_confirmed && report && report->is_hook_failing)
    return fmt::format("on {}: route_hook has failed to announce", machine);
  if (is_confirmed) return "";
  const bool is_following = report && (report->role == "replica" || report->role == "primary");
  return fmt::format("the member on {} is {}", machine,
                     is_following ? "not caught up"
                     : report     ? report->role
                                  : "starting");
}

// address_reason is empty if the shard has all of its external addresses.
ShardStatus make_shard_status(const FleetState& state, const std::string& name,
                              const std::string& address_reason,
                              const std::set<std::string>& silent_machines) {
  if (!state.placement.shards.contains(name)) {
    return {.state = "unplaced",
            .reason = address_reason.empty()
                          ? "waiting for free slots in 3 failure domains, on machines with enough memory"
                          : address_reason};
  }
  const ShardPlacement& placement = state.placement.shards.at(name);
  ShardHealth health = get_shard_health(state, name);
  if (!health.primary) infer_new_primary(placement, health);
  if (!health.primary) infer_unreported_primary(placement, health);
  std::vector<PlacedMemberStatus> members;
  std::vector<std::string> problems;
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    const MemberPlacement& member = placement.members[index];
    const MemberReport* report = health.reports[index];
    members.push_back({.id = member.id,
                       .machine = member.machine,
                       .slot = member.slot,
                       .role = index == health.primary ? "primary"
                               : report                ? report->role
                                                       : "unknown",
                       .is_caught_up = health.is_caught_up[index]});
    problems.push_back(describe_member_problem(state, member.machine, report, health.is_confirmed[index],
                                               silent_machines.contains(member.machine)));
    if (state.drains.contains(member.machine) && is_record_source(state, placement, health, index))
      problems.push_back(
          fmt::format("the drain of {} waits for a copy of its connection records", member.machine));
  }
  if (health.primary && health.reports[*health.primary])
    problems.push_back(health.reports[*health.primary]->reason);
  problems.push_back(address_reason);
  if (health.is_protected() && !health.is_serving) {
    problems.emplace_back("the primary waits for its gateway or switch filter");
  }
  if (placement.switchover_epoch != 0) {
    problems.push_back("switching over to " + placement.members[placement.switchover_target].machine);
  }
  problems.push_back(describe_move(state, name, placement.move));
  std::erase(problems, "");
  return {.state = get_shard_state(state, placement, health),
          .epoch = health.epoch,
          .primary = health.primary ? placement.members[*health.primary].machine : "",
          .members = std::move(members),
          .reason = fmt::format("{}", fmt::join(problems, "; "))};
}

std::string get_machine_state(const FleetState& state, const std::string& name, std::size_t member_count) {
  const auto report = state.reports.find(name);
  if (!state.drains.contains(name)) return report != state.reports.end() ? "up" : "lost";
  const bool is_empty = member_count == 0 && (report == state.reports.end() || report->second.empty());
  return is_empty ? "drained" : "draining";
}

}  // namespace

FleetStatus make_fleet_status(const Fleet& fleet, const FleetState& state, const std::string& controller,
                              const std::set<std::string>& silent_machines) {
  FleetState recent_state = state;
  for (const std::string& machine : silent_machines) {
    if (recent_state.reports.erase(machine) != 0) recent_state.drains.erase(machine);
  }
  FleetStatus result{.name = fleet.local.name, .controller = controller, .is_protected = true};
  std::map<std::string, std::size_t> member_counts;
  std::map<std::string, std::size_t> primary_counts;
  std::map<std::string, std::string> address_reasons = explain_missing_addresses(fleet, state);
  for (const auto& [name, shard] : fleet.shards) {
    ShardStatus& status = result.shards[name] =
        make_shard_status(recent_state, name, address_reasons[name], silent_machines);
    status.vlan = shard.vlan;
    for (const PlacedMemberStatus& member : status.members) ++member_counts[member.machine];
    if (const MemberPlacement* extra =
            status.members.empty() ? nullptr : state.placement.shards.at(name).move.find_extra_member())
      ++member_counts[extra->machine];
    ++primary_counts[status.primary];
    result.is_protected &= status.state == "protected";
  }
  for (const auto& [name, machine] : fleet.machines) {
    result.machines[name] = {.state = get_machine_state(state, name, member_counts[name]),
                             .host = machine.host,
                             .failure_domain = machine.failure_domain,
                             .slot_count = machine.slot_count,
                             .member_count = member_counts[name],
                             .primary_count = primary_counts[name]};
  }
  return result;
}

std::optional<FleetStatus> read_fleet_status(FleetStore& store) {
  store.refresh();
  const FleetState state = store.read_state();
  const std::optional<std::set<std::string>> silent_machines = store.find_silent_machines();
  if (!silent_machines) return std::nullopt;
  return make_fleet_status(store.get_fleet(), state, store.read_controller().machine, *silent_machines);
}

}  // namespace ftnat::fleet

#include "fleet/planner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "config/host_check.h"
#include "fleet/allocator.h"
#include "fleet/controller.h"
#include "fleet/status.h"

namespace ftnat::fleet {
namespace {

std::string get_machine_name(std::size_t index) { return fmt::format("m{:04}", index); }

Fleet make_fleet(std::size_t machine_count, std::size_t domain_count, std::uint32_t slot_count,
                 std::size_t shard_count) {
  Fleet fleet;
  for (std::size_t index = 0; index < machine_count; ++index) {
    fleet.machines[get_machine_name(index)] = {.failure_domain = std::to_string(index % domain_count),
                                               .slot_count = slot_count};
  }
  fleet.controller.rebalance_members = true;
  for (std::size_t index = 0; index < shard_count; ++index) fleet.shards[fmt::format("s{}", index)] = {};
  return fleet;
}

// Agents and groups, reduced to who is caught up and who is the primary. It checks every plan.
class FleetModel {
 public:
  explicit FleetModel(Fleet initial_fleet) : fleet(std::move(initial_fleet)) {}

  // One round of the controller. Returns whether it changed the placement.
  bool run_controller() {
    publish_reports();
    const Placement before = state.placement;
    state.placement = plan_placement(fleet, state, timers);
    check_slots();
    check_replacements(before);
    return state.placement != before;
  }

  // Finishes the copies, takeovers and switchovers of one shard.
  void advance_group(const std::string& name) {
    const ShardPlacement& shard = state.placement.shards.at(name);
    Epoch& epoch = epochs_[name];
    if (epoch != 0 && get_working_count(shard) < 2) return;
    if (epoch == shard.switchover_epoch && get_working_count(shard) == 3) {
      epoch += 3 + shard.switchover_target - epoch.get_value() % 3;
    }
    for (const MemberPlacement& member : shard.members) {
      if (!dead_machines_.contains(member.machine) && !broken_members.contains(member.id)) {
        caught_up_.insert(member.id);
      }
    }
    while (get_working_count(shard) >= 2 && (epoch == 0 || !is_working(shard.members[epoch.get_value() % 3])))
      ++epoch;
  }

  void run_until_stable() {
    for (int round = 0, idle_count = 0; idle_count < 2; ++round) {
      RC_ASSERT(round < 1000);
      idle_count = run_controller() ? 0 : idle_count + 1;
      for (const auto& [name, shard] : state.placement.shards) advance_group(name);
    }
  }

  void kill_machine(const std::string& machine) {
    dead_machines_.insert(machine);
    for (const MemberPlacement& member : get_members(machine)) caught_up_.erase(member.id);
  }
  void restart_machine(const std::string& machine) { dead_machines_.erase(machine); }
  void break_member(MemberId id) {
    broken_members.insert(id);
    caught_up_.erase(id);
  }

  [[nodiscard]] std::vector<MemberPlacement> get_members(const std::string& machine) const {
    std::vector<MemberPlacement> members;
    for (const auto& [name, shard] : state.placement.shards) {
      std::ranges::copy_if(shard.members, std::back_inserter(members),
                           [&](const MemberPlacement& member) { return member.machine == machine; });
    }
    return members;
  }

  [[nodiscard]] std::size_t get_protected_count() const {
    return std::ranges::count_if(state.placement.shards,
                                 [&](const auto& entry) { return get_working_count(entry.second) == 3; });
  }

  [[nodiscard]] std::size_t get_max_primary_count() const {
    std::map<std::string, std::size_t> counts;
    std::size_t maximum = 0;
    for (const auto& [name, shard] : state.placement.shards) {
      maximum = std::max(maximum, ++counts[shard.members[epochs_.at(name).get_value() % 3].machine]);
    }
    return maximum;
  }

  Fleet fleet;
  FleetState state;
  ExpiredTimers timers{.may_rebalance = true};
  std::set<std::string> silent_machines;  // Cut off from etcd only.
  std::set<MemberId> broken_members;
  std::array<bool, kGroupSize> lacks_records_of{};  // In each member's report.
  std::size_t replacement_count = 0;

 private:
  [[nodiscard]] bool is_working(const MemberPlacement& member) const {
    return caught_up_.contains(member.id);
  }
  [[nodiscard]] std::size_t get_working_count(const ShardPlacement& shard) const {
    return std::ranges::count_if(shard.members, [&](const auto& member) { return is_working(member); });
  }

  void publish_reports() {
    state.reports.clear();
    for (const auto& [name, machine] : fleet.machines) {
      if (!dead_machines_.contains(name) && !silent_machines.contains(name)) state.reports[name] = {};
    }
    for (const auto& [name, shard] : state.placement.shards) {
      for (NodeIndex index = 0; index < kGroupSize; ++index) {
        const MemberPlacement& member = shard.members[index];
        if (!state.reports.contains(member.machine)) continue;
        state.reports[member.machine][name] = {
            .id = member.id,
            .generation = shard.get_generation(),
            .role = is_working(member) && epochs_[name].get_value() % 3 == index ? "primary" : "replica",
            .epoch = epochs_[name],
            .is_serving =
                is_working(member) && epochs_[name].get_value() % 3 == index && get_working_count(shard) >= 2,
            .is_protected = is_working(member),
            .is_peer_caught_up = {is_working(shard.members[0]), is_working(shard.members[1]),
                                  is_working(shard.members[2])},
            .lacks_records_of = lacks_records_of,
            .poll_id = shard.poll_id};
        if (shard.move.new_member == member && !is_working(member))
          state.reports[member.machine][name].role = "joining";
        state.reports[member.machine][name].is_abandoned = shard.move.phase == MovePhase::kCancelling &&
                                                           shard.move.new_member == member &&
                                                           !is_working(member);
      }
      const MemberPlacement* extra = shard.move.find_extra_member();
      if (extra && state.reports.contains(extra->machine))
        state.reports[extra->machine][name] = {.id = extra->id, .poll_id = shard.poll_id};
    }
  }

  void check_slots() const {
    std::set<std::pair<std::string, std::uint32_t>> slots;
    std::set<MemberId> ids;
    for (const auto& [name, shard] : state.placement.shards) {
      std::set<std::string> domains;
      for (const MemberPlacement& member : shard.members) {
        const Machine& machine = fleet.machines.at(member.machine);
        RC_ASSERT(domains.insert(machine.failure_domain).second);
      }
      for (const MemberPlacement& member : shard.list_slot_owners()) {
        RC_ASSERT(member.slot < fleet.machines.at(member.machine).slot_count);
        RC_ASSERT(slots.emplace(member.machine, member.slot).second);
        RC_ASSERT(ids.insert(member.id).second);
      }
    }
  }

  void check_replacements(const Placement& before) {
    std::size_t new_copy_count = 0;
    std::set<std::string> copying_machines;
    for (const auto& [name, shard] : before.shards) {
      const ShardPlacement& after = state.placement.shards.at(name);
      for (NodeIndex index = 0; index < kGroupSize; ++index) {
        const MemberPlacement& member = after.members[index];
        const bool is_rollback =
            shard.move.phase == MovePhase::kCancelling && member == shard.move.old_member;
        if (is_rollback) RC_ASSERT(!is_working(shard.members[index]));
        if (member == shard.members[index] || is_rollback) continue;
        ++replacement_count;
        RC_ASSERT(!after.awaits_bootstrap &&
                  (member.id > before.last_member_id || member == shard.move.new_member));
        RC_ASSERT(state.reports.contains(member.machine) && !state.drains.contains(member.machine));
        const auto drain = state.drains.find(shard.members[index].machine);
        if (drain != state.drains.end() && drain->second == Drain::kForced) continue;
        RC_ASSERT(get_working_count(after) == 2U);
        RC_ASSERT(index != epochs_[name].get_value() % 3);
        RC_ASSERT(after.switchover_epoch == Epoch{0});
        RC_ASSERT(copying_machines.insert(member.machine).second);
        RC_ASSERT(copying_machines.insert(after.members[epochs_[name].get_value() % 3].machine).second);
        ++new_copy_count;
      }
    }
    RC_ASSERT(new_copy_count <= fleet.controller.max_concurrent_copies);
  }

  std::set<std::string> dead_machines_;
  std::set<MemberId> caught_up_;
  std::map<std::string, Epoch> epochs_;
};

FleetModel start_fleet(const Fleet& fleet) {
  FleetModel model(fleet);
  model.run_until_stable();
  return model;
}

std::size_t draw_number(std::size_t first, std::size_t last) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(first, last + 1));
}

// Machines of uneven size in uneven failure domains, without shards.
Fleet draw_machines() {
  Fleet fleet = make_fleet(draw_number(1, 12), 1, 1, 0);
  for (auto& [name, machine] : fleet.machines) {
    machine.failure_domain = std::to_string(draw_number(0, 5));
    machine.slot_count = draw_number(1, 8);
  }
  return fleet;
}

// The optimal greedy rule: each shard takes the three domains with the most free slots.
std::size_t count_fitting_shards(const Fleet& fleet) {
  std::vector<std::size_t> free_slots(6);
  for (const auto& [name, machine] : fleet.machines) {
    free_slots[std::stoul(machine.failure_domain)] += machine.slot_count;
  }
  for (std::size_t count = 0;; ++count) {
    std::ranges::sort(free_slots, std::greater());
    if (free_slots[2] == 0) return count;
    for (std::size_t index = 0; index < 3; ++index) --free_slots[index];
  }
}

RC_GTEST_PROP(FleetPlanner, PlacesAsManyShardsAsCanFit, ()) {
  Fleet fleet = draw_machines();
  fleet.shards = make_fleet(0, 1, 1, draw_number(0, 30)).shards;
  RC_ASSERT(start_fleet(fleet).get_protected_count() ==
            std::min(fleet.shards.size(), count_fitting_shards(fleet)));
}

RC_GTEST_PROP(FleetPlanner, KeepsItsInvariantsUnderRandomEventsAndConverges, ()) {
  Fleet fleet = draw_machines();
  fleet.shards = make_fleet(0, 1, 1, draw_number(0, count_fitting_shards(fleet))).shards;
  fleet.controller.max_concurrent_copies = draw_number(1, 3);
  FleetModel model = start_fleet(fleet);
  for (std::size_t step = draw_number(0, 100); step > 0; --step) {
    const std::string machine = get_machine_name(draw_number(0, fleet.machines.size() - 1));
    const std::size_t event = draw_number(0, 11);
    if (event == 0) model.kill_machine(machine);
    if (event == 1) model.state.drains[machine] = Drain::kSafe;
    if (event == 2) model.silent_machines.insert(machine);
    if (event >= 7) {
      model.restart_machine(machine);
      model.state.drains.erase(machine);
      model.silent_machines.erase(machine);
    }
    model.run_controller();
    for (const auto& [name, shard] : model.state.placement.shards) {
      if (draw_number(0, 2) != 0) model.advance_group(name);
    }
  }
  model.run_until_stable();
}

RC_GTEST_PROP(FleetPlanner, RepairsTwoLossesAndSpreadsThePrimaries, ()) {
  const std::size_t machine_count = draw_number(8, 40);
  FleetModel model = start_fleet(make_fleet(machine_count, machine_count, 6, machine_count));
  RC_ASSERT(model.get_max_primary_count() == 1U);
  RC_ASSERT(model.replacement_count == 0U);
  for (int loss = 0; loss < 2; ++loss) {
    const std::string machine = get_machine_name(draw_number(0, machine_count - 1));
    model.kill_machine(machine);
    model.run_until_stable();
    RC_ASSERT(model.get_members(machine).empty());
    RC_ASSERT(model.get_protected_count() == machine_count);
    RC_ASSERT(model.get_max_primary_count() == 2U);
  }
}

TEST(FleetPlanner, StartsNoCopyBeyondTheLimitWhileOthersRun) {
  FleetModel model = start_fleet(make_fleet(16, 4, 10, 32));
  model.fleet.controller.max_concurrent_copies = 2;
  model.kill_machine("m0003");
  const auto advance_groups = [&] {
    for (const auto& [name, shard] : model.state.placement.shards) model.advance_group(name);
  };
  advance_groups();
  for (int round = 0; round < 5; ++round) model.run_controller();
  EXPECT_EQ(model.replacement_count, 2);
  advance_groups();
  model.run_controller();
  EXPECT_EQ(model.replacement_count, 4);
}

TEST(FleetPlanner, KeepsTheMembersOfAMachineThatOnlyLostEtcd) {
  FleetModel model = start_fleet(make_fleet(6, 6, 4, 4));
  model.silent_machines.insert("m0000");
  model.run_until_stable();
  EXPECT_EQ(model.get_members("m0000").size(), 2);
  EXPECT_EQ(model.replacement_count, 0);
}

TEST(FleetPlanner, EmptiesADrainedMachineAndFillsAnAddedOne) {
  FleetModel model = start_fleet(make_fleet(5, 5, 6, 5));
  model.state.drains["m0001"] = Drain::kSafe;
  model.run_until_stable();
  EXPECT_TRUE(model.get_members("m0001").empty());
  model.fleet.machines["added"] = {.failure_domain = "added", .slot_count = 6};
  model.run_until_stable();
  EXPECT_EQ(model.get_members("added").size(), 3);
  EXPECT_EQ(model.get_max_primary_count(), 1);
  EXPECT_EQ(model.get_protected_count(), 5);
}

TEST(FleetPlanner, MovesAMemberOnlyOnceItsPeersHaveItsConnectionRecords) {
  FleetModel model = start_fleet(make_fleet(4, 4, 1, 1));
  model.state.releases["m0001"].newest_level = 1;
  model.lacks_records_of = {false, true, false};
  model.state.drains["m0001"] = Drain::kSafe;
  model.run_until_stable();
  EXPECT_EQ(model.get_members("m0001").size(), 1);
  FleetModel forced = model;
  FleetModel outdated = model;
  model.lacks_records_of = {true, false, true};
  forced.state.drains["m0001"] = Drain::kForced;
  outdated.state.releases["m0001"].newest_level = 0;
  for (FleetModel* variant : {&model, &forced, &outdated}) {
    variant->run_until_stable();
    EXPECT_TRUE(variant->get_members("m0001").empty());
  }
}

TEST(FleetPlanner, ReplacesTwoLostMembersOnlyWhenForced) {
  FleetModel model = start_fleet(make_fleet(5, 5, 1, 1));
  for (const char* machine : {"m0000", "m0001"}) {
    model.kill_machine(machine);
    model.state.drains[machine] = Drain::kSafe;
  }
  model.run_until_stable();
  EXPECT_EQ(model.replacement_count, 0);
  for (auto& [machine, drain] : model.state.drains) drain = Drain::kForced;
  model.run_until_stable();
  EXPECT_EQ(model.replacement_count, 2);
}

TEST(FleetPlanner, ReplacesAMemberThatStaysBehindForTheMemberTimeout) {
  FleetModel model = start_fleet(make_fleet(4, 4, 1, 1));
  model.fleet.controller.member_timeout_s = 30;
  model.break_member(1);
  ControllerTimers timers;
  for (const int now_s : {100, 129, 130}) {
    model.run_until_stable();
    EXPECT_EQ(model.replacement_count, 0);
    model.timers = timers.update(model.fleet, model.state, convert_s_to_ns(now_s));
  }
  model.run_until_stable();
  EXPECT_EQ(model.replacement_count, 1);
  EXPECT_EQ(model.get_protected_count(), 1);
}

TEST(FleetPlanner, PlacesNoMemberBeyondAMachinesMemory) {
  FleetModel model(make_fleet(7, 7, 4, 3));
  const std::size_t member_bytes = config::estimate_memory_bytes(model.fleet.shards.at("s0").config);
  for (const auto& [name, machine] : model.fleet.machines) model.state.memory_bytes[name] = member_bytes;
  EXPECT_FALSE(model.run_controller()) << "no member could start";
  for (auto& [name, memory_bytes] : model.state.memory_bytes) memory_bytes += config::kLoadBufferBytes;
  model.run_until_stable();
  EXPECT_EQ(model.state.placement.shards.size(), 2);
  model.kill_machine("m0000");
  model.run_until_stable();
  model.kill_machine("m0003");
  model.state.drains["m0001"] = Drain::kSafe;
  model.run_until_stable();
  EXPECT_EQ(model.replacement_count, 1);
  for (const auto& [name, machine] : model.fleet.machines)
    EXPECT_LE(model.get_members(name).size(), 1) << name;
}

TEST(FleetPlanner, CountsATableThatIsLargerThanItsShardsLoweredLimit) {
  FleetModel model = start_fleet(make_fleet(3, 3, 2, 1));
  const config::Config& config = model.fleet.shards["s1"].config;
  for (const auto& [name, machine] : model.fleet.machines) {
    model.state.memory_bytes[name] = 2 * config::estimate_memory_bytes(config) + config::kLoadBufferBytes;
    model.state.reports.at(name).at("s0").table_capacity = config.layout.max_connections;
  }
  EXPECT_TRUE(plan_placement(model.fleet, model.state, {}).shards.contains("s1"));
  model.state.reports.at("m0001").at("s0").table_capacity *= 2;
  EXPECT_FALSE(plan_placement(model.fleet, model.state, {}).shards.contains("s1"));
}

TEST(FleetPlanner, CountsAStartingMemberWithItsPeersTable) {
  FleetModel model = start_fleet(make_fleet(3, 3, 2, 1));
  const config::Config& config = model.fleet.shards["s1"].config;
  for (const auto& [name, machine] : model.fleet.machines)
    model.state.reports.at(name).at("s0").table_capacity = 2 * config.layout.max_connections;
  model.state.memory_bytes["m0001"] = 2 * config::estimate_memory_bytes(config) + config::kLoadBufferBytes;
  MemberReport& report = model.state.reports.at("m0001").at("s0");
  report.table_capacity = config.layout.max_connections;
  EXPECT_TRUE(plan_placement(model.fleet, model.state, {}).shards.contains("s1"));
  report.role = "joining";
  EXPECT_FALSE(plan_placement(model.fleet, model.state, {}).shards.contains("s1"));
  model.state.reports.at("m0001").clear();
  EXPECT_FALSE(plan_placement(model.fleet, model.state, {}).shards.contains("s1"));
}

// The machines of a new shard's members after machine_timeout_s, if the links between these pairs are cut.
std::string place_with_cut_links(const std::vector<std::pair<NodeIndex, NodeIndex>>& links,
                                 const std::map<std::string, Drain>& drains = {}) {
  const Fleet fleet = make_fleet(5, 5, 1, 1);
  FleetState state;
  for (const auto& [name, machine] : fleet.machines) state.reports[name] = {};
  state.placement = plan_placement(fleet, state, {});
  state.drains = drains;
  for (const MemberPlacement& member : state.placement.shards.at("s0").members)
    state.reports[member.machine]["s0"] = {.id = member.id, .role = "waiting"};
  ControllerTimers timers;
  timers.update(fleet, state, 0);
  for (const auto& [first, second] : links)
    state.reports[get_machine_name(first)]["s0"].is_peer_unreachable[second] = true;
  timers.update(fleet, state, 5 * kSecondNs);
  EXPECT_EQ(plan_placement(fleet, state, timers.update(fleet, state, 9 * kSecondNs)), state.placement);
  const Placement placement = plan_placement(fleet, state, timers.update(fleet, state, 15 * kSecondNs));
  std::string machines;
  for (const MemberPlacement& member : placement.shards.at("s0").members) machines += member.machine.back();
  return machines;
}

TEST(FleetPlanner, ReplacesANewShardsMemberThatIsCutOffOrDrained) {
  EXPECT_EQ(place_with_cut_links({}), "012");
  EXPECT_EQ(place_with_cut_links({{0, 1}, {2, 1}}), "032");
  EXPECT_EQ(place_with_cut_links({{0, 2}}), "312");
  EXPECT_EQ(place_with_cut_links({{0, 1}, {1, 2}, {2, 0}}), "012");
  EXPECT_EQ(place_with_cut_links({{0, 1}, {1, 2}, {2, 0}}, {{"m0002", Drain::kSafe}}), "013");
}

TEST(FleetPlanner, WaitsForMissingMachinesBeforeItPlacesShards) {
  FleetModel model(make_fleet(4, 4, 2, 2));
  model.kill_machine("m0002");
  ControllerTimers timers;
  for (const int now_s : {100, 109, 110}) {
    EXPECT_FALSE(model.run_controller());
    model.timers = timers.update(model.fleet, model.state, convert_s_to_ns(now_s));
  }
  model.run_until_stable();
  EXPECT_EQ(model.get_protected_count(), 2);
}

TEST(FleetPlanner, SpreadsPrimariesOnlyAfterTheRebalanceDelay) {
  FleetModel model(make_fleet(3, 3, 3, 3));
  model.timers = {};
  ControllerTimers timers;
  for (const int now_s : {100, 109, 110}) {
    model.run_until_stable();
    EXPECT_EQ(model.get_max_primary_count(), 3);
    model.timers = timers.update(model.fleet, model.state, convert_s_to_ns(now_s));
  }
  model.run_until_stable();
  EXPECT_EQ(model.get_max_primary_count(), 1);
}

TEST(FleetHealth, FollowsThePrimaryWhenItIsNotProtected) {
  FleetModel model = start_fleet(make_fleet(4, 4, 1, 1));
  MemberReport& primary = model.state.reports["m0001"]["s0"];
  ASSERT_EQ(primary.role, "primary");
  primary.is_protected = false;
  primary.reason = "part of the audit trail is not yet copied to a second node";
  const ShardStatus status = make_fleet_status(model.fleet, model.state, "").shards.at("s0");
  EXPECT_EQ(status.state, "degraded");
  EXPECT_EQ(status.reason, primary.reason);
  // That member may have the only copy.
  model.state.drains["m0000"] = Drain::kSafe;
  EXPECT_EQ(plan_placement(model.fleet, model.state, model.timers), model.state.placement);
}

TEST(FleetHealth, LetsADrainMoveOnlyTheMemberWhoseDiskFails) {
  const std::array machines = {"m0000", "m0001"};  // A replica and the primary.
  for (const char* failing_machine : machines) {
    for (const char* drained_machine : machines) {
      FleetModel model = start_fleet(make_fleet(4, 4, 1, 1));
      model.state.reports["m0001"]["s0"].is_protected = false;
      model.state.reports[failing_machine]["s0"].is_protected = false;  // As with wait_for_disk.
      model.state.reports[failing_machine]["s0"].is_disk_failing = true;
      model.state.drains[drained_machine] = Drain::kSafe;
      EXPECT_EQ(plan_placement(model.fleet, model.state, model.timers) != model.state.placement,
                drained_machine == failing_machine);
    }
  }
}

TEST(FleetHealth, IgnoresTheReportOfADeposedPrimary) {
  FleetModel model = start_fleet(make_fleet(3, 3, 1, 1));
  const ShardHealth health = get_shard_health(model.state, "s0");
  ASSERT_EQ(health.primary, 1);
  model.state.reports["m0002"]["s0"].epoch = health.epoch + 1;
  EXPECT_EQ(get_shard_health(model.state, "s0").primary, std::nullopt);
}

}  // namespace
}  // namespace ftnat::fleet

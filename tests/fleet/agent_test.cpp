// The agents' deadlines of docs/internals/fleet-control.md, with the default settings, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/errors.h"
#include "config/host_check.h"
#include "fleet/allocator.h"
#include "fleet/apply.h"
#include "fleet/fleet_file.h"
#include "tests/fleet/simulated_fleet.h"

namespace ftnat::fleet {
namespace {

constexpr MonotonicNs kPollNs = 200 * kMillisecondNs;
constexpr MonotonicNs kHookPollNs = 10 * kMillisecondNs;
constexpr MonotonicNs kMachineTimeoutNs = 10 * kSecondNs;

auto is_between(MonotonicNs min_ns, MonotonicNs max_ns) {
  return testing::AllOf(testing::Ge(min_ns), testing::Le(max_ns));
}

class FleetAgentTest : public testing::Test {
 protected:
  FleetAgentTest() {
    fleet_.run_until_protected();
    fleet_.run_for(3 * kSecondNs);
    fleet_.hook_calls.clear();
  }

  // Returns the time until the call.
  MonotonicNs run_until_hook_call(const std::string& action) {
    const MonotonicNs start_ns = fleet_.get_now_ns();
    const auto find_call = [&] { return std::ranges::find(fleet_.hook_calls, action, &HookCall::action); };
    fleet_.run_until([&] { return find_call() != fleet_.hook_calls.end(); });
    return find_call()->time_ns - start_ns;
  }

  ShardPlacement read_placement() {
    fleet_.get_store().refresh();
    return fleet_.get_store().get_desired_state().placement.shards.at("s0");
  }

  bool has_member_on(const std::string& machine) {
    return std::ranges::count(read_placement().members, machine, &MemberPlacement::machine) != 0;
  }

  std::string find_spare_machine() {
    for (const auto& [name, machine] : fleet_.get_local_fleet().machines) {
      if (!has_member_on(name)) return name;
    }
    throw std::logic_error("every machine has a member");
  }

  // The agent finds the file at its restart.
  void add_retired_records(const std::string& machine) {
    const auto directory = fleet_.get_local_fleet().local.data_directory / machine / "s0/retired/connections";
    std::filesystem::create_directories(directory);
    replace_file(directory / "1800000000000-1010000000001-1-9.records", "records");
    fleet_.stop_agent(machine);
    fleet_.start_agent(machine);
  }

  NodeIndex find_replica_index() {
    return read_placement().members[0].machine == fleet_.get_primary_machine() ? 1 : 0;
  }

  // Null while the command would wait.
  std::optional<bool> is_protected() {
    const std::optional<FleetStatus> status = read_fleet_status(fleet_.get_store());
    return status ? std::optional(status->is_protected) : std::nullopt;
  }

  SimulatedFleet fleet_{4};
};

TEST_F(FleetAgentTest, ASteadyFleetWritesNothingAndStaysProtected) {
  const EtcdRevision revision = fleet_.get_etcd().get_revision();
  for (int step = 0; step < 300; ++step) {
    fleet_.run_for(70 * kMillisecondNs);
    ASSERT_EQ(is_protected(), true);
  }
  EXPECT_EQ(fleet_.get_etcd().get_revision(), revision);
  EXPECT_THAT(fleet_.hook_calls, testing::IsEmpty());
}

TEST_F(FleetAgentTest, ALaterReleasesKeyStopsNoRepairAndKeepsItsFileOutOfForce) {
  const auto read_file_version = [&] {
    fleet_.get_store().refresh();
    return fleet_.get_store()
        .read_state()
        .reports.at(fleet_.get_primary_machine())
        .at("s0")
        .policy_file_version;
  };
  const std::string& text = fleet_.get_local_fleet().text;
  fleet_.store_file(text + "\nnat.later_key = 1\n", FileUse::kStored);
  const std::string machine = read_placement().members[find_replica_index()].machine;
  fleet_.crash_machine(machine);
  fleet_.run_until([&] { return !has_member_on(machine) && is_protected() == true; });
  EXPECT_EQ(read_file_version(), 0);
  EXPECT_THAT(read_fleet_status(fleet_.get_store())->shards.at("s0").reason, testing::HasSubstr("later_key"));
  fleet_.store_file(text);
  fleet_.run_until_protected();
  fleet_.run_until([&] { return read_file_version() == 2; });
}

TEST_F(FleetAgentTest, ARemovedShardsAddressesRestForTheQuarantineAlsoUnderANewController) {
  fleet_.remove_shard();
  fleet_.run_until([&] { return fleet_.get_group().get_running_nodes().empty(); });
  fleet_.run_for(kSecondNs);
  fleet_.store_file(fleet_.get_local_fleet().text);
  const std::string controller = fleet_.get_store().read_controller().machine;
  fleet_.crash_machine(controller);
  fleet_.start_agent(controller);
  fleet_.run_for(119 * kSecondNs);
  const ShardStatus status = read_fleet_status(fleet_.get_store())->shards.at("s0");
  EXPECT_EQ(status.state, "unplaced");
  EXPECT_THAT(status.reason, testing::HasSubstr("port_block_quarantine"));
  fleet_.run_until([&] { return !fleet_.get_group().get_running_nodes().empty(); });
}

TEST_F(FleetAgentTest, ARestartedNodeGetsTheFleetsFormatLevelForARecoveryWithoutAState) {
  fleet_.get_store().refresh();
  Placement placement = fleet_.get_store().get_desired_state().placement;
  placement.format_level = 0;
  ASSERT_TRUE(fleet_.get_store().write_placement(placement));
  fleet_.run_for(kSecondNs);
  fleet_.get_group().get_running_nodes().front()->crash();
  fleet_.run_for(3 * kSecondNs);
  EXPECT_THAT(fleet_.last_node_options, testing::IsSupersetOf({"--format-level", "0"}));
  EXPECT_THAT(fleet_.last_node_options, testing::Not(testing::Contains("--bootstrap")));
}

TEST_F(FleetAgentTest, AMemberMovesOnceToAMachineWithStrandedConnectionRecords) {
  const std::string spare = find_spare_machine();
  const auto restart_spare = [&] {
    fleet_.stop_agent(spare);
    fleet_.start_agent(spare);
    fleet_.run_for(40 * kSecondNs);
  };
  const auto directory = fleet_.get_local_fleet().local.data_directory / spare / "s0/retired-1/connections";
  std::filesystem::create_directories(directory);
  restart_spare();
  EXPECT_FALSE(has_member_on(spare));
  replace_file(directory / "1800000000000-1010000000001-1-9.records", "records");
  restart_spare();
  EXPECT_TRUE(has_member_on(spare));

  // The modeled node has left the file there, as a real one leaves a duplicate.
  fleet_.get_store().set_drain(spare, Drain::kSafe);
  fleet_.run_until([&] { return !has_member_on(spare); });
  fleet_.run_for(5 * kSecondNs);
  fleet_.get_store().set_drain(spare, std::nullopt);
  restart_spare();
  EXPECT_FALSE(has_member_on(spare));
}

// Only a member makes retired records available to its shard.
TEST_F(FleetAgentTest, ExpectedFailureRetiredRecordsStayOnAMachineThatTakesNoMember) {
  const std::string spare = find_spare_machine();
  fleet_.get_store().set_drain(spare, Drain::kSafe);
  add_retired_records(spare);
  fleet_.run_for(40 * kSecondNs);
  const auto stranded_shards = fleet_.get_store().read_state().stranded_record_shards.at(spare);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(stranded_shards, testing::IsEmpty()), "stranded_shards");
}

// The agent writes records-adopted once its member votes, and does not wait for the peers' copies.
TEST_F(FleetAgentTest, ExpectedFailureAMemberThatIsReplacedBeforeItsPeersCopyLeavesItsRecordsRetired) {
  const std::string spare = find_spare_machine();
  fleet_.get_group().host_with_uncopied_records = spare;
  add_retired_records(spare);
  fleet_.run_until([&] { return has_member_on(spare) && is_protected() == true; });
  fleet_.run_for(3 * kSecondNs);
  fleet_.crash_machine(spare);
  fleet_.run_until([&] { return !has_member_on(spare) && is_protected() == true; });
  fleet_.start_agent(spare);
  fleet_.run_for(40 * kSecondNs);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_member_on(spare)), "has_member_on");

  // The workaround of docs/operate/connection-records.md.
  std::filesystem::remove(fleet_.get_local_fleet().local.data_directory / spare / "s0/records-adopted");
  fleet_.stop_agent(spare);
  fleet_.start_agent(spare);
  fleet_.run_until([&] { return has_member_on(spare); });
}

// A machine's memory size is in a key that expires with its agent's lease.
TEST_F(FleetAgentTest, ExpectedFailureApplyIgnoresTheMemoryOfAMachineWhoseAgentIsStopped) {
  const Fleet& current = fleet_.get_local_fleet();
  const Fleet next = parse_fleet(current.text + "\nnat.max_connections = 30000000\n", current.path);
  const std::size_t member_bytes = config::estimate_memory_bytes(next.shards.at("s0").config);
  const std::string small_machine = read_placement().members[find_replica_index()].machine;
  FleetStore& store = fleet_.get_store();
  const auto report_other_machines_memory = [&] {
    store.renew_lease();
    for (const auto& [name, machine] : current.machines) {
      if (name != small_machine) store.write_report(name, {.memory_bytes = 2 * member_bytes});
    }
  };
  store.set_drain(find_spare_machine(), Drain::kSafe);
  fleet_.stop_agent(small_machine);
  report_other_machines_memory();
  store.write_report(small_machine, {.memory_bytes = member_bytes});
  ASSERT_THROW(apply_file(store, next, /*may_restart=*/false, 0), InputError);
  fleet_.run_for(2 * kMachineTimeoutNs);
  report_other_machines_memory();
  ASSERT_TRUE(has_member_on(small_machine));
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(apply_file(store, next, /*may_restart=*/false, 0), InputError),
                          "it throws nothing");
}

TEST_F(FleetAgentTest, ApplyRefusesATableThatLeavesNoMemoryForItsStart) {
  const Fleet& current = fleet_.get_local_fleet();
  const Fleet next = parse_fleet(current.text + "\nnat.max_connections = 30000000\n", current.path);
  const std::size_t member_bytes = config::estimate_memory_bytes(next.shards.at("s0").config);
  FleetStore& store = fleet_.get_store();
  store.renew_lease();
  const auto report_memory = [&](std::size_t memory_bytes) {
    for (const auto& [name, machine] : current.machines)
      store.write_report(name, {.memory_bytes = memory_bytes});
  };
  report_memory(member_bytes);
  EXPECT_THROW(apply_file(store, next, /*may_restart=*/false, 0), InputError);
  report_memory(member_bytes + config::kLoadBufferBytes);
  EXPECT_NO_THROW(apply_file(store, next, /*may_restart=*/false, 0));
}

TEST_F(FleetAgentTest, AMemberTakesTheMemoryOfItsTableUntilItRestartsWithALoweredLimit) {
  const Fleet& current = fleet_.get_local_fleet();
  const Fleet lowered = parse_fleet(current.text + "\nnat.max_connections = 1000\n", current.path);
  const std::string machine = read_placement().members[find_replica_index()].machine;
  const auto get_excess_bytes = [&] {
    const FleetState state = fleet_.get_store().read_state();
    return state.memory_bytes.at(machine) - get_usable_memory_bytes(lowered, state).at(machine);
  };
  fleet_.store_file(lowered.text);
  fleet_.run_for(3 * kSecondNs);
  EXPECT_EQ(get_excess_bytes(), config::estimate_memory_bytes(current.shards.at("s0").config) -
                                    config::estimate_memory_bytes(lowered.shards.at("s0").config));
  EXPECT_NE(get_excess_bytes(), 0);
  fleet_.stop_agent(machine);
  fleet_.start_agent(machine);
  fleet_.run_for(3 * kSecondNs);
  EXPECT_EQ(get_excess_bytes(), 0);
}

TEST_F(FleetAgentTest, TheStatusIgnoresAnAgentThatHasBeenSilentForTwoSeconds) {
  for (const MemberPlacement& member : read_placement().members) fleet_.crash_machine(member.machine);
  EXPECT_THAT(fleet_.run_until([&] { return is_protected() == false; }),
              is_between(kSecondNs, 2 * kSecondNs));
}

TEST_F(FleetAgentTest, ANewLeaderOfEtcdDoesNotMakeADeadFleetProtected) {
  fleet_.get_etcd().stop();
  for (const char* machine : {"m0", "m1", "m2", "m3"}) fleet_.crash_machine(machine);
  fleet_.run_for(2 * kMachineTimeoutNs);
  fleet_.get_etcd().elect_leader();
  EXPECT_LE(fleet_.run_until([&] { return is_protected().has_value(); }), 3 * kSecondNs);
  EXPECT_EQ(is_protected(), false);
}

TEST_F(FleetAgentTest, ANewLeaderOfEtcdDoesNotMakeARunningFleetUnprotected) {
  fleet_.get_etcd().elect_leader();
  EXPECT_LE(fleet_.run_until([&] { return is_protected().has_value(); }), 3 * kSecondNs);
  for (int step = 0; step < 100; ++step, fleet_.run_for(70 * kMillisecondNs))
    ASSERT_NE(is_protected(), false);
}

TEST_F(FleetAgentTest, ANewPrimaryAnnouncesWithinOnePollOfTheHookEvenWithoutEtcd) {
  fleet_.get_etcd().stop();
  fleet_.crash_machine(fleet_.get_primary_machine());
  EXPECT_LE(run_until_hook_call("announce"), kHookPollNs);
  EXPECT_EQ(fleet_.hook_calls.back().machine, fleet_.get_primary_machine());
}

TEST_F(FleetAgentTest, AFormerPrimaryKeepsItsRoutesForASecond) {
  const std::string machine = fleet_.get_primary_machine();
  fleet_.get_group().switch_over(find_replica_index());
  EXPECT_THAT(run_until_hook_call("withdraw"), is_between(kSecondNs - kHookPollNs, kSecondNs + kHookPollNs));
  ASSERT_EQ(fleet_.hook_calls.size(), 2);
  EXPECT_EQ(fleet_.hook_calls[0].action, "announce");
  EXPECT_EQ(fleet_.hook_calls[1].machine, machine);
}

TEST_F(FleetAgentTest, AStoppingAgentWithdrawsASecondAfterItsNodeHasHandedOver) {
  const MonotonicNs start_ns = fleet_.get_now_ns();
  fleet_.stop_agent(fleet_.get_primary_machine());
  ASSERT_EQ(fleet_.hook_calls.size(), 2);
  EXPECT_EQ(fleet_.hook_calls[0].action, "announce");
  EXPECT_THAT(fleet_.hook_calls[1].time_ns - start_ns, is_between(kSecondNs - kHookPollNs, kSecondNs));
}

TEST_F(FleetAgentTest, AFailedHookIsRepeatedEverySecondAndThenItsShardSwitchesOver) {
  fleet_.is_hook_failing = true;
  fleet_.get_group().switch_over(find_replica_index());
  const std::string machine = fleet_.get_primary_machine();
  EXPECT_LE(fleet_.run_until([&] { return fleet_.get_primary_machine() != machine; }),
            kSecondNs + 4 * kPollNs);
  std::erase_if(fleet_.hook_calls, [&](const HookCall& call) { return call.machine != machine; });
  ASSERT_EQ(fleet_.hook_calls.size(), 2);
  EXPECT_EQ(fleet_.hook_calls[1].time_ns - fleet_.hook_calls[0].time_ns, kSecondNs);
}

TEST_F(FleetAgentTest, ACrashedNodeRestartsAtOnceAndThenOnceASecond) {
  const MonotonicNs crash_ns = fleet_.get_now_ns();
  fleet_.do_nodes_exit_at_start = true;
  fleet_.node_start_times_ns.clear();
  fleet_.get_group().find_primary()->crash();
  fleet_.run_for(3500 * kMillisecondNs);
  const std::vector<MonotonicNs>& times_ns = fleet_.node_start_times_ns;
  ASSERT_EQ(times_ns.size(), 4);
  EXPECT_LE(times_ns[0] - crash_ns, 2 * kHookPollNs);
  for (std::size_t index = 1; index < times_ns.size(); ++index)
    EXPECT_EQ(times_ns[index] - times_ns[index - 1], kSecondNs);
}

// One of these machines is the controller, whose successor needs one more renewal interval.
TEST_F(FleetAgentTest, ALostMachinesMemberIsReplacedAfterTheMachineTimeout) {
  for (const MemberPlacement& member : read_placement().members) {
    fleet_.crash_machine(member.machine);
    EXPECT_THAT(fleet_.run_until([&] { return !has_member_on(member.machine); }),
                is_between(kMachineTimeoutNs - kSecondNs, kMachineTimeoutNs + kSecondNs + kPollNs));
    fleet_.start_agent(member.machine);
    fleet_.run_until_protected();
  }
}

TEST_F(FleetAgentTest, ADrainKeepsAPrimaryAtEveryInstant) {
  const std::string machine = fleet_.get_primary_machine();
  fleet_.get_store().set_drain(machine, Drain::kSafe);
  fleet_.run_until([&] {
    EXPECT_NE(fleet_.get_primary_machine(), "");
    return !has_member_on(machine) && read_placement().move.phase == MovePhase::kNone;
  });
  fleet_.run_until_protected();
}

TEST_F(FleetAgentTest, ACrashDuringAMoveStopsTheShardForItsQuorumTimeoutAndEightFastPolls) {
  fleet_.get_group().catch_up_ns = 100 * kSecondNs;
  fleet_.get_store().set_drain(read_placement().members[find_replica_index()].machine, Drain::kSafe);
  fleet_.run_until([&] { return read_placement().move.has_started(); });
  fleet_.run_for(2 * kSecondNs);
  fleet_.crash_machine(fleet_.get_primary_machine());
  EXPECT_THAT(fleet_.run_until([&] { return !fleet_.get_primary_machine().empty(); }),
              is_between(150 * kMillisecondNs, (150 + 8 * 10) * kMillisecondNs));
}

// A successor refuses an automatic recovery.
TEST_F(FleetAgentTest, AMemberThatStartsFromTheStoredPlacementOfAnEndedMoveStopsBeingASuccessor) {
  fleet_.get_store().set_drain(read_placement().members[find_replica_index()].machine, Drain::kSafe);
  fleet_.run_until([&] { return read_placement().move.has_started(); });
  const std::string machine = read_placement().move.new_member.machine;
  fleet_.run_until([&] { return read_placement().move.phase != MovePhase::kCopying; });
  fleet_.crash_machine(machine);
  fleet_.run_until([&] { return read_placement().move.phase == MovePhase::kNone; });
  fleet_.crash_machine(fleet_.get_primary_machine());
  fleet_.get_etcd().stop();
  fleet_.start_agent(machine);
  const auto has_node = [&](bool is_successor) {
    return std::ranges::any_of(fleet_.get_group().get_running_nodes(), [&](const NodeModel* node) {
      return node->get_host() == machine && node->is_successor == is_successor;
    });
  };
  fleet_.run_until([&] { return has_node(/*is_successor=*/true); });
  fleet_.get_etcd().elect_leader();
  EXPECT_LT(fleet_.run_until([&] { return has_node(/*is_successor=*/false); }), 3 * kSecondNs);
}

class FleetShardRemoval : public FleetAgentTest {
 protected:
  bool has_claim() {
    fleet_.get_store().refresh();
    return !fleet_.get_store().get_desired_state().ledger.claims.empty();
  }
  MonotonicNs run_until_stopped() {
    return fleet_.run_until([&] { return fleet_.get_group().get_running_nodes().empty(); });
  }
};

TEST_F(FleetShardRemoval, TheNodesRunAndKeepTheirAddressesUntilEveryBlockIsReleased) {
  GroupModel& group = fleet_.get_group();
  group.remaining_block_count = 1;
  fleet_.remove_shard();
  EXPECT_LE(run_until_hook_call("withdraw"), 2 * kPollNs);
  fleet_.run_for(10 * kSecondNs);
  EXPECT_EQ(group.get_running_nodes().size(), 3U);
  EXPECT_TRUE(has_claim());
  ASSERT_FALSE(group.release_requests.empty());
  EXPECT_EQ(group.release_requests.back().at("addresses"), "0.0.0.0/0");
  group.remaining_block_count = 0;
  EXPECT_LE(run_until_stopped(), 2 * kSecondNs);
  fleet_.run_for(120 * kSecondNs);  // The addresses rest.
  fleet_.run_until([&] { return !has_claim(); });
}

TEST_F(FleetShardRemoval, AGroupThatDoesNotFinishIsStoppedAfter20Seconds) {
  fleet_.get_group().remaining_block_count = 1;
  fleet_.remove_shard();
  EXPECT_THAT(run_until_stopped(), is_between(20 * kSecondNs, 22 * kSecondNs));
}

TEST_F(FleetShardRemoval, AGroupWithoutAQuorumIsNotWaitedFor) {
  const ShardPlacement placement = read_placement();
  for (const NodeIndex index : {0, 1}) fleet_.crash_machine(placement.members[index].machine);
  fleet_.remove_shard();
  EXPECT_LE(run_until_stopped(), 2 * kSecondNs);
}

TEST_F(FleetAgentTest, ARestoredAddressOfAnotherShardIsReleasedAtOnce) {
  const AddressSet moved = parse_address_set("198.18.0.9").value();
  // The other shard's claim stays, since a machine does not confirm that its members have stopped.
  fleet_.crash_machine(read_placement().members[find_replica_index()].machine);
  fleet_.get_group().restore_addresses(moved);
  FleetStore& store = fleet_.get_store();
  store.refresh();
  DesiredState desired = store.get_desired_state();
  desired.ledger.claims[7] = {.shard = "s1", .group_id = 9, .is_granted = true, .held = moved};
  ASSERT_TRUE(store.write_plan(desired.placement, desired.ledger, store.read_controller()));
  const std::vector<nlohmann::json>& requests = fleet_.get_group().release_requests;
  fleet_.run_until([&] { return !requests.empty(); });
  EXPECT_EQ(requests.front().at("addresses").get<AddressSet>(), moved);
}

TEST(FleetDefaults, TheControllerMovesNoMemberOnlyToEvenTheLoad) {
  EXPECT_FALSE(
      parse_fleet("machine = [{name = 'm1', host = 'h1'}]", "fleet.toml").controller.rebalance_members);
}

}  // namespace
}  // namespace ftnat::fleet

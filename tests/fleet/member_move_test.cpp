#include "fleet/member_move.h"

#include <gtest/gtest.h>

#include "fleet/controller.h"
#include "fleet/move_participant.h"
#include "fleet/status.h"
#include "tests/base/manual_clock.h"
#include "tests/fleet/group_model.h"

namespace ftnat::fleet {
namespace {

// Shard s0 is protected on m0, its primary, m1 and m2. m3 and m4 are empty.
class FleetReportsTest : public testing::Test {
 protected:
  FleetReportsTest() {
    fleet_.shards["s0"] = {};
    for (const char* machine : {"m0", "m1", "m2", "m3", "m4"}) {
      fleet_.machines[machine] = {.failure_domain = machine};
      state_.reports[machine] = {};
    }
    state_.placement = {3, {{"s0", {.members = first_members_}}}};
    for (const MemberPlacement& member : first_members_) {
      get_report(member.machine) = {.id = member.id,
                                    .generation = 3,
                                    .role = member.id == 1 ? "primary" : "replica",
                                    .epoch = 3,
                                    .is_serving = member.id == 1,
                                    .is_protected = true,
                                    .is_peer_caught_up = {true, true, true}};
    }
  }

  ShardPlacement& get_placement() { return state_.placement.shards.at("s0"); }
  MemberReport& get_report(const std::string& machine) { return state_.reports[machine]["s0"]; }
  ShardStatus get_status() { return make_fleet_status(fleet_, state_, "").shards.at("s0"); }
  MovePhase run_planner(const ExpiredTimers& timers = {}) {
    state_.placement = plan_placement(fleet_, state_, timers);
    return get_placement().move.phase;
  }
  void answer_poll(std::initializer_list<const char*> machines) {
    for (const char* machine : machines) get_report(machine).poll_id = get_placement().poll_id;
  }
  // From m2 to m3.
  void propose_move() {
    state_.drains["m2"] = Drain::kSafe;
    ASSERT_EQ(run_planner(), MovePhase::kProposed);
    get_report("m3").id = get_placement().move.new_member.id;
  }
  void start_move() {
    propose_move();
    answer_poll({"m0", "m1", "m2", "m3"});
    ASSERT_EQ(run_planner(), MovePhase::kCopying);
    ASSERT_EQ(get_placement().members[2].machine, "m3");
    get_report("m0").generation = get_report("m1").generation = get_placement().get_generation();
    get_report("m0").is_peer_caught_up[2] = false;
    get_report("m3").role = "joining";
  }

  const std::array<MemberPlacement, kGroupSize> first_members_{{{1, "m0"}, {2, "m1"}, {3, "m2"}}};
  Fleet fleet_;
  FleetState state_;
};

TEST_F(FleetReportsTest, NoMemberMovesOnTheOldReportOfACrashedMachine) {
  propose_move();
  answer_poll({"m0", "m2", "m3"});
  EXPECT_EQ(run_planner(), MovePhase::kProposed);
  get_report("m0").is_peer_caught_up[1] = false;
  EXPECT_EQ(run_planner(), MovePhase::kNone);
  EXPECT_EQ(get_placement().members, first_members_);
}

TEST_F(FleetReportsTest, TheOldMemberStaysUntilTheNewOneIsAVoter) {
  start_move();
  EXPECT_EQ(run_planner(), MovePhase::kCopying);
  EXPECT_EQ(get_placement().list_slot_owners().back(), first_members_[2]);
  get_report("m3").role = "replica";
  EXPECT_EQ(run_planner(), MovePhase::kNone);
  EXPECT_EQ(get_placement().list_slot_owners().back().machine, "m3");
}

TEST_F(FleetReportsTest, ACrashDuringAMoveBringsTheOldMemberBack) {
  start_move();
  const MemberId generation = get_placement().get_generation();
  get_report("m1").failed_move_id = get_placement().move.new_member.id;
  EXPECT_EQ(run_planner(), MovePhase::kCancelling);
  EXPECT_EQ(run_planner(), MovePhase::kCancelling);
  get_report("m3").is_abandoned = true;
  get_report("m3").abandoned_incarnation = {11, 12};
  EXPECT_EQ(run_planner(), MovePhase::kNone);
  EXPECT_EQ(get_placement().members, first_members_);
  EXPECT_EQ(get_placement().abandoned_incarnation, (group::AbandonedIncarnation{11, 12}));
  EXPECT_GT(get_placement().get_generation(), generation);
  EXPECT_EQ(nlohmann::json(state_.placement)["shards"]["s0"]["members"][0]["may_bootstrap"], false);
  EXPECT_EQ(nlohmann::json(state_.placement).get<Placement>(), state_.placement);
}

TEST_F(FleetReportsTest, ANewMemberThatMayHaveVotedIsNotRolledBack) {
  start_move();
  get_report("m1").failed_move_id = get_placement().move.new_member.id;
  ASSERT_EQ(run_planner(), MovePhase::kCancelling);
  get_report("m3").may_have_voted = true;
  EXPECT_EQ(run_planner(), MovePhase::kNone);
  EXPECT_EQ(get_placement().members[2].machine, "m3");
}

TEST_F(FleetReportsTest, ATargetThatCannotWriteItsFilesGetsNoMemberAndIsAvoided) {
  propose_move();
  answer_poll({"m0", "m1", "m2", "m3"});
  get_report("m3").error = "No space left on device";
  ControllerTimers timers;
  EXPECT_EQ(run_planner(timers.update(fleet_, state_, 100 * kSecondNs)), MovePhase::kProposed);
  EXPECT_EQ(run_planner(timers.update(fleet_, state_, 110 * kSecondNs)), MovePhase::kNone);
  EXPECT_EQ(run_planner(timers.update(fleet_, state_, 111 * kSecondNs)), MovePhase::kProposed);
  EXPECT_EQ(get_placement().move.new_member.machine, "m4");
}

TEST_F(FleetReportsTest, ATargetWithoutSpaceForTheStateGetsNoMemberAndIsAvoided) {
  propose_move();
  answer_poll({"m0", "m1", "m2", "m3"});
  get_report("m2").required_disk_bytes = 1000;
  get_report("m3").free_disk_bytes = 999;
  ControllerTimers timers;
  EXPECT_EQ(run_planner(timers.update(fleet_, state_, 100 * kSecondNs)), MovePhase::kProposed);
  EXPECT_TRUE(get_status().reason.ends_with("999 bytes free, and the member needs 1000"));
  EXPECT_TRUE(timers.update(fleet_, state_, 110 * kSecondNs).avoided_machines.contains("m3"));
  get_report("m3").free_disk_bytes = 1000;
  EXPECT_EQ(run_planner(), MovePhase::kCopying);
}

TEST_F(FleetReportsTest, TheReportsOfSilentMachinesProveNothing) {
  const FleetStatus status = make_fleet_status(fleet_, state_, "", {"m0", "m1", "m2"});
  EXPECT_EQ(status.shards.at("s0").state, "unknown");
  EXPECT_EQ(status.machines.at("m0").state, "up");
  EXPECT_EQ(make_fleet_status(fleet_, state_, "", {"m1"}).shards.at("s0").reason,
            "machine m1 has stopped reporting");
  EXPECT_TRUE(make_fleet_status(fleet_, state_, "", {"m3"}).is_protected);
}

TEST_F(FleetReportsTest, AShardThatLacksAGatewayIsDegraded) {
  get_report("m0").reason = metrics::kMissingGatewayReason;
  EXPECT_EQ(get_status().state, "degraded");
}

TEST_F(FleetReportsTest, AShardOfWhichNoMemberForwardsIsNotServing) {
  get_report("m1").is_withdrawn = get_report("m2").is_withdrawn = true;
  EXPECT_EQ(get_status().state, "protected") << "cold replicas";
  get_report("m0").is_withdrawn = true;
  EXPECT_EQ(get_status().state, "not_serving");
}

TEST_F(FleetReportsTest, AMemberWhoseFilesCannotBeWrittenIsReplacedAfterTheMachineTimeout) {
  get_report("m0").is_peer_caught_up[2] = false;
  get_report("m2") = {.id = 3, .is_start_blocked = true};
  ControllerTimers timers;
  run_planner(timers.update(fleet_, state_, 100 * kSecondNs));
  EXPECT_EQ(get_placement().members, first_members_);
  const ExpiredTimers expired = timers.update(fleet_, state_, 110 * kSecondNs);
  run_planner(expired);
  EXPECT_EQ(get_placement().members[2].machine, "m3");
  EXPECT_TRUE(expired.avoided_machines.contains("m2"));
}

TEST_F(FleetReportsTest, RepairsDoNotAlternateBetweenTwoMachinesWhoseMembersCannotForward) {
  get_report("m0").is_peer_caught_up[2] = false;
  ControllerTimers timers;
  MonotonicNs now_ns = 100 * kSecondNs;
  for (const char* machine : {"m3", "m4"}) {
    run_planner(timers.update(fleet_, state_, now_ns));
    run_planner(timers.update(fleet_, state_, now_ns += 300 * kSecondNs));
    const MemberPlacement member = get_placement().members[2];
    EXPECT_EQ(member.machine, machine);
    state_.reports["m2"].clear();
    state_.reports[member.machine]["s0"] = {.id = member.id, .role = "joining"};
    get_report("m0").generation = get_report("m1").generation = get_placement().get_generation();
  }
}

TEST_F(FleetReportsTest, AMemberThatStartsDuringAMoveKeepsTheNewPeer) {
  start_move();
  const ManualClock clock;
  GroupModel group;
  NodeModel waiting_node(group, {.nodes = std::vector<config::NodeConfig>(kGroupSize)}, 1, false);
  EXPECT_EQ(MoveParticipant(clock).choose_placement(get_placement(), &waiting_node, get_report("m1")).members,
            first_members_);
  MoveParticipant restarted(clock);
  restarted.choose_placement(get_placement(), nullptr, get_report("m1"));
  EXPECT_EQ(restarted.choose_placement(get_placement(), &waiting_node, get_report("m1")).members[2].machine,
            "m3");
}

TEST_F(FleetReportsTest, TimeInWhichBothReplicasAreBehindStallsNeither) {
  ControllerTimers timers;
  get_report("m2").is_protected = false;
  timers.update(fleet_, state_, 100 * kSecondNs);
  timers.update(fleet_, state_, 300 * kSecondNs);
  get_report("m1").is_protected = false;
  timers.update(fleet_, state_, 1000 * kSecondNs);
  get_report("m1").is_protected = true;
  EXPECT_TRUE(timers.update(fleet_, state_, 1099 * kSecondNs).stalled_members.empty());
  EXPECT_TRUE(timers.update(fleet_, state_, 1100 * kSecondNs).stalled_members.contains(3));
}

TEST_F(FleetReportsTest, ADrainMovesOnlyTheMemberWhoseLinkIsLossy) {
  state_.drains["m2"] = Drain::kSafe;
  get_report("m0").is_protected = false;
  get_report("m0").reason = "a peer's link to b loses packets";
  EXPECT_EQ(run_planner(), MovePhase::kNone);
  get_report("m0").reason = "a peer's link to c loses packets";
  EXPECT_EQ(run_planner(), MovePhase::kProposed);
}

TEST_F(FleetReportsTest, ASwitchoverEndsIfItsTargetFallsBehind) {
  get_placement().switchover_epoch = 3;
  get_placement().switchover_target = 2;
  get_report("m0").is_peer_caught_up = {true, false, true};
  run_planner();
  EXPECT_EQ(get_placement().switchover_epoch, Epoch{3});
  get_report("m0").is_peer_caught_up = {true, true, false};
  run_planner();
  EXPECT_EQ(get_placement().switchover_epoch, Epoch{0});
}

TEST_F(FleetReportsTest, ACopyHasTheMemberTimeoutAndAnUnreachableTargetTheMachineTimeout) {
  start_move();
  ControllerTimers timers;
  EXPECT_EQ(run_planner(timers.update(fleet_, state_, 100 * kSecondNs)), MovePhase::kCopying);
  get_report("m3").role = "waiting";
  EXPECT_EQ(run_planner(timers.update(fleet_, state_, 300 * kSecondNs)), MovePhase::kCopying);
  const ExpiredTimers expired = timers.update(fleet_, state_, 310 * kSecondNs);
  EXPECT_EQ(run_planner(expired), MovePhase::kCancelling);
  EXPECT_TRUE(expired.avoided_machines.contains("m3"));
}

TEST_F(FleetReportsTest, AShardWhosePrimaryHasNoReportIsDegraded) {
  state_.reports.erase("m0");
  EXPECT_EQ(get_status().state, "degraded");
  EXPECT_EQ(get_status().primary, "m0");
  EXPECT_EQ(get_status().reason, "machine m0 is lost");
}

TEST_F(FleetReportsTest, AShardIsNotServingOnlyIfTheReportsExcludeAQuorum) {
  state_.reports.erase("m0");
  get_report("m1").role = get_report("m2").role = "waiting";
  EXPECT_EQ(get_status().state, "not_serving");
  state_.reports.erase("m1");
  EXPECT_EQ(get_status().state, "unknown");
}

TEST_F(FleetReportsTest, ALostMemberOfANewShardIsReplacedUntilTheFirstEpoch) {
  get_placement().awaits_bootstrap = true;
  state_.reports.erase("m0");
  get_report("m1") = {.id = 2, .role = "waiting"};
  get_report("m2") = {.id = 3, .role = "waiting"};
  EXPECT_EQ(plan_placement(fleet_, state_, {}), state_.placement);
  const ExpiredTimers timers{.stalled_bootstraps = {"s0"}};
  EXPECT_EQ(plan_placement(fleet_, state_, timers).shards.at("s0").members[0].machine, "m3");
  get_report("m1").epoch = 3;
  run_planner(timers);
  EXPECT_EQ(get_placement().members, first_members_);
  EXPECT_FALSE(get_placement().awaits_bootstrap);
  EXPECT_GT(state_.placement.last_poll_id, 0U) << "agents write back only a higher value";
}

TEST_F(FleetReportsTest, AMemberOfANewShardThatCannotStartIsReplaced) {
  get_placement().awaits_bootstrap = true;
  get_report("m0") = {.id = 1, .error = "No space left on device"};
  get_report("m1") = {.id = 2, .role = "waiting"};
  get_report("m2") = {.id = 3, .role = "waiting"};
  run_planner({.stalled_bootstraps = {"s0"}});
  EXPECT_EQ(get_placement().members[0].machine, "m3");
}

TEST_F(FleetReportsTest, AShardWithoutItsGatewayBlocksNoRepair) {
  fleet_.shards["s1"] = {};
  state_.placement.shards["s1"].members = {{{4, "m0"}, {5, "m3"}, {6, "m4"}}};
  state_.placement.last_member_id = 6;
  for (const MemberPlacement& member : state_.placement.shards["s1"].members) {
    state_.reports[member.machine]["s1"] = {.id = member.id,
                                            .generation = 6,
                                            .role = member.id == 4 ? "primary" : "replica",
                                            .epoch = 3,
                                            .is_peer_caught_up = {true, true, true}};
  }
  state_.reports.erase("m2");
  get_report("m0").is_peer_caught_up[2] = false;
  EXPECT_NE(plan_placement(fleet_, state_, {}).shards.at("s0").members[2].machine, "m2");
  // Nor does a member that cannot start.
  state_.reports["m0"]["s1"].is_peer_caught_up[1] = false;
  state_.reports["m3"]["s1"] = {.id = 5, .error = "exit code 1"};
  run_planner();
  EXPECT_NE(get_placement().members[2].machine, "m2");
}

TEST_F(FleetReportsTest, APrimaryWhoseHookFailsHandsOver) {
  get_report("m0").is_hook_failing = get_report("m1").is_hook_failing = true;
  EXPECT_EQ(get_status().state, "degraded");
  run_planner();
  EXPECT_EQ(get_placement().switchover_epoch, Epoch{3});
  EXPECT_EQ(get_placement().switchover_target, 2);
}

TEST_F(FleetReportsTest, NoNodeRestartsForAFileThatOneAgentLacks) {
  for (const char* machine : {"m1", "m2", "m0"}) {
    EXPECT_EQ(get_placement().restart_file_version, 0);
    get_report(machine).needs_restart = true;
    get_report(machine).written_file_version = 9;
    run_planner();
  }
  EXPECT_EQ(get_placement().restart_file_version, 9);
}

}  // namespace
}  // namespace ftnat::fleet

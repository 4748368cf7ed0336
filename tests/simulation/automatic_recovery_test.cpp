// Automatic recovery, and crashes during a rolling restart. A test whose parameter names a mutant shows that
// its scenario ends differently without that rule.
#include "node/supersession_marker.h"
#include "tests/mutants/mutant_switch.h"
#include "tests/simulation/history_fixture.h"

namespace ftnat::simulation {
namespace {

using testing::HasSubstr;

class AutomaticRecoveryTest : public HistoryTest {
 protected:
  void SetUp() override {
    start_group({.recovers_automatically = true, .has_run_records = true, .has_true_wall_clocks = true});
  }

  // The machines keep running, whatever the simulator draws.
  void end_processes(Nodes nodes, bool is_clean) {
    for (const NodeIndex node : nodes) {
      const auto record = world_.machines[node].run_record;
      is_clean ? stop_nodes({node}) : crash_nodes({node});
      *world_.machines[node].run_record = *record;
    }
  }
  void kill_processes(Nodes nodes) { end_processes(nodes, false); }
  void stop_processes(Nodes nodes) { end_processes(nodes, true); }
  void cut_power(Nodes nodes) {
    crash_nodes(nodes);
    for (const NodeIndex node : nodes) world_.reboot_machine(node);
  }
  void isolate_node(NodeIndex node) {
    world_.links = {};
    world_.change_links(node, true, true, [](Link& link) { link.is_cut = true; });
  }
  bool resumes_service(MonotonicNs timeout_ns = 3 * kSecondNs) {
    run_rounds(4);
    return world_.run_until([&] { return world_.find_primary() != nullptr; }, timeout_ns);
  }
  std::uint64_t count_recoveries() { return world_.recovery_checker.get_recovery_count(); }

  // Node 2 stops, and then runs again with node 0 while node 1 is cut off. Returns its disk of that stop.
  DiskImage run_unseen_by_node_1() {
    stop_processes({2});
    DiskImage disk = world_.machines[2].disk;
    isolate_node(1);
    start_nodes({2});
    EXPECT_TRUE(resumes_service());
    run_rounds(8);
    return disk;
  }
};

TEST_F(AutomaticRecoveryTest, ThreeNodesResumeAfterAPowerLoss) {
  cut_power({0, 1, 2});
  start_nodes({0, 1, 2});
  wait_for_protection(world_);
  EXPECT_EQ(count_recoveries(), 1);
  EXPECT_EQ(get_history(1).automatic_count, 1);
  EXPECT_FALSE(has_unknown_ports(1));
}

// The parameter, in ms, varies the phase of the tasks' timers.
class StaggeredPowerLossTest : public AutomaticRecoveryTest, public testing::WithParamInterface<int> {};

// The fence has seen the new epoch, so a disk must have it too.
TEST_P(StaggeredPowerLossTest, ThreeNodesResumeIfTheSurvivorsFailShortlyAfterTheirTakeover) {
  const auto run_for = [this](MonotonicNs duration_ns) {
    world_.run_until([] { return false; }, duration_ns, 100 * kMicrosecondNs);
  };
  run_for(GetParam() * kMillisecondNs);
  const NodeIndex primary = world_.find_primary()->get_node();
  cut_power({primary});
  ASSERT_TRUE(
      world_.run_until([&] { return world_.find_primary() != nullptr; }, kSecondNs, 100 * kMicrosecondNs));
  run_for(2 * kMillisecondNs);
  cut_power({(primary + 1) % kGroupSize, (primary + 2) % kGroupSize});
  start_nodes({0, 1, 2});
  wait_for_protection(world_);
  EXPECT_EQ(count_recoveries(), 1);
}

INSTANTIATE_TEST_SUITE_P(Phases, StaggeredPowerLossTest, testing::Range(0, 10));

TEST_F(AutomaticRecoveryTest, TwoNodesWaitForTheThirdWithoutATimeLimit) {
  cut_power({0, 1, 2});
  start_nodes({0, 1});
  EXPECT_FALSE(resumes_service(60 * kSecondNs));
  start_nodes({2});
  wait_for_protection(world_);
}

TEST_F(AutomaticRecoveryTest, OneNodeWithoutTheOptionPreventsIt) {
  cut_power({0, 1, 2});
  start_nodes({0, 1});
  world_.settings.recovers_automatically = false;
  start_nodes({2});
  EXPECT_FALSE(resumes_service());
  EXPECT_THAT(get_status(0).reason, HasSubstr("awaits a peer's consent"));
  EXPECT_EQ(get_history(recover_on(0)).automatic_count, 0);
}

TEST_F(AutomaticRecoveryTest, ACutLinkPreventsIt) {
  cut_power({0, 1, 2});
  world_.links[1][2].is_cut = true;
  start_nodes({0, 1, 2});
  EXPECT_FALSE(resumes_service());
  world_.links = {};
  wait_for_protection(world_);
}

TEST_F(AutomaticRecoveryTest, ASurvivorLosesNothing) {
  const LogPosition committed = world_.log_checker.get_committed_position();
  cut_power({1, 2});
  start_nodes({1, 2});
  wait_for_protection(world_);
  EXPECT_GE(get_history(1).recoveries[0].origin, committed);
}

TEST_F(AutomaticRecoveryTest, ThePrimaryCrashesWhileBothReplicasFetchItsRecoveredState) {
  cut_power({0, 1, 2});
  for (const NodeIndex node : {0, 1})
    world_.change_links(node, true, true, [](Link& link) { link.is_bulk_stalled = true; });
  start_nodes({0, 1, 2});
  const NodeIndex winner = get_status(0).primary;
  ASSERT_EQ(get_status(winner).role, group::Role::kPrimary);
  cut_power({winner});
  world_.links = {};
  start_nodes({winner});
  EXPECT_TRUE(resumes_service());
  wait_for_protection(world_);
}

TEST_F(AutomaticRecoveryTest, AStoppedNodeRejoinsThroughEitherPeerUntilItsMachineReboots) {
  for (const NodeIndex crashed : {1, 0}) {
    stop_processes({2});
    cut_power({crashed});
    start_nodes({2});
    EXPECT_TRUE(resumes_service());
    start_nodes({crashed});
    wait_for_protection(world_);
  }
  EXPECT_EQ(count_recoveries(), 0);
  stop_processes({2});
  world_.reboot_machine(2);
  cut_power({1});
  start_nodes({2});
  EXPECT_FALSE(resumes_service());
  start_nodes({1});
  wait_for_protection(world_);
}

TEST_F(AutomaticRecoveryTest, TwoNodesRecoverAgainAndAgainWhileTheThirdStaysStopped) {
  stop_processes({2});
  for (const NodeIndex crashed : {0, 1}) {
    run_rounds(8);
    const LogPosition committed = world_.log_checker.get_committed_position();
    kill_processes({crashed});
    start_nodes({crashed});
    ASSERT_TRUE(resumes_service());
    EXPECT_GE(get_history(1 - crashed).recoveries[0].origin, committed);
    EXPECT_FALSE(has_unknown_ports(1 - crashed));
  }
  EXPECT_EQ(count_recoveries(), 2);
  start_nodes({2});
  wait_for_protection(world_);
}

// Node 2 has the only disk with the last batches, and leaves its rows there since its peers serve.
TEST_F(AutomaticRecoveryTest, ANodeThatHasSkippedItsRowsLoadsThemForARecovery) {
  world_.settings.skips_rows = true;
  for (const NodeIndex node : {0, 1}) get_process(node).stall_disk(10 * kSecondNs);
  run_rounds(8);
  const BatchIndex synced_batch = get_process(2).get_components().host.get_synced_batch();
  ASSERT_LT(get_process(0).get_components().host.get_synced_batch(), synced_batch);
  kill_processes({2});
  isolate_node(2);
  start_nodes({2});
  ASSERT_FALSE(get_process(2).get_components().follower.state.has_valid_rows());
  EXPECT_EQ(get_process(2).get_components().state.slots.get_used_count(), 0);

  cut_power({0, 1});
  world_.links = {};
  start_nodes({0, 1});
  wait_for_protection(world_);
  EXPECT_EQ(world_.disk_load_count, 1);
  EXPECT_GE(get_history(0).recoveries[0].origin.batch, synced_batch);
}

// The parameter is the node whose disk has only the files of a migration.
class OlderFilesTest : public AutomaticRecoveryTest, public testing::WithParamInterface<NodeIndex> {};

TEST_P(OlderFilesTest, TheGroupIsNotProtectedBeforeTheFirstSnapshot) {
  for (const NodeIndex node : {0, 1, 2}) get_process(node).stop_cleanly();
  for (const NodeIndex node : {0, 1, 2}) wait_for_exit(world_, node);
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  get_process(GetParam()).get_components().disk_store.adopt_older_files();
  get_process(GetParam()).stall_disk(2 * kSecondNs);
  const auto is_protected = [this] {
    return std::ranges::any_of(Nodes{0, 1, 2},
                               [this](NodeIndex node) { return get_status(node).is_protected; });
  };
  EXPECT_FALSE(world_.run_until(is_protected, kSecondNs, kMillisecondNs));
  EXPECT_NE(world_.find_primary(), nullptr);
  EXPECT_TRUE(world_.run_until(is_protected, 3 * kSecondNs));
}

INSTANTIATE_TEST_SUITE_P(Nodes, OlderFilesTest, testing::Values(0, 1, 2));

// A reboot erases the run record, and a start and a stop from the rolled-back volume must not renew its
// nonce.
TEST_F(AutomaticRecoveryTest, ARolledBackVolumeGainsNoNonceByARebootAndACleanRestart) {
  const DiskImage disk = run_unseen_by_node_1();
  cut_power({2});
  world_.machines[2].disk = disk;
  isolate_node(0);
  for (int count = 0; count < 2; ++count) {
    start_nodes({2});
    EXPECT_FALSE(resumes_service());
    stop_processes({2});
  }
  start_nodes({2});
  world_.links = {};
  wait_for_protection(world_);
  EXPECT_EQ(count_recoveries(), 0);
}

// The parameters are the node whose volume is rolled back, and whether that has a clean stop.
class RebootedRollbackTest : public AutomaticRecoveryTest,
                             public testing::WithParamInterface<std::tuple<NodeIndex, bool>> {};

// The volume passes for intact. Each durable batch is on a second disk, whose state is then the newest.
TEST_P(RebootedRollbackTest, APowerLossLosesNoDurableBatch) {
  const auto [node, is_clean] = GetParam();
  end_processes({node}, is_clean);
  const DiskImage disk = world_.machines[node].disk;
  run_rounds(4);
  start_nodes({node});
  wait_for_protection(world_);
  get_process((node + 1) % kGroupSize).stall_disk(10 * kSecondNs);
  run_rounds(8);
  const BatchIndex durable_batch = get_process(node).get_components().host.get_synced_batch();
  ASSERT_LT(get_process((node + 1) % kGroupSize).get_components().host.get_synced_batch(), durable_batch);
  run_rounds(2);
  cut_power({0, 1, 2});
  world_.machines[node].disk = disk;
  start_nodes({0, 1, 2});
  wait_for_protection(world_);
  EXPECT_EQ(count_recoveries(), 1);
  EXPECT_GE(get_history(node).recoveries[0].origin.batch, durable_batch);
}

INSTANTIATE_TEST_SUITE_P(Nodes, RebootedRollbackTest,
                         testing::Combine(testing::Values(0, 1, 2), testing::Bool()));

// The parameter is whether the rule holds.
class RecoveryRuleTest : public AutomaticRecoveryTest, public testing::WithParamInterface<bool> {
 protected:
  void test_rule(std::string_view mutant_name) {
    if (!GetParam()) mutant_.emplace(mutant_name);
  }
  // With the rule, the group must not serve. Without it, a checker must find a violation of P2.
  void expect_rule_to_prevent_loss(Nodes started_nodes) {
    std::string violation;
    try {
      start_nodes(started_nodes);
      EXPECT_FALSE(resumes_service());
    } catch (const Violation& error) {
      violation = error.what();
    }
    EXPECT_EQ(violation.substr(0, 2), GetParam() ? "" : "P2") << violation;
  }

 private:
  std::optional<mutants::ScopedMutant> mutant_;
};

TEST_P(RecoveryRuleTest, TwoVotersNeedNoRecoveryHoweverLongTheirElectionTakes) {
  test_rule("recover_beside_two_voters");
  for (const NodeIndex node : {1, 2}) get_process(node).get_host().set_promotable(false);
  cut_power({0});
  start_nodes({0});
  run_rounds(40);
  EXPECT_EQ(get_status(0).reason.find("automatic recovery") == std::string::npos, GetParam());
}

TEST_P(RecoveryRuleTest, ANodeThatIsOnlyCutOffIsNotLeftOut) {
  test_rule("recover_without_stop");
  world_.links[1][2].is_cut = world_.links[2][1].is_cut = true;
  world_.links[0][1].is_stream_stalled = true;
  run_rounds(8);
  kill_processes({0});
  isolate_node(2);
  expect_rule_to_prevent_loss({0});
}

TEST_P(RecoveryRuleTest, AStoppedNodeWithALongerLogIsNotLeftOut) {
  test_rule("recover_before_stop_position");
  world_.links[0][1].is_stream_stalled = world_.links[2][1].is_stream_stalled = true;
  get_process(0).stall_disk(10 * kSecondNs);
  run_rounds(4);
  stop_processes({2});
  kill_processes({0});
  world_.links = {};
  expect_rule_to_prevent_loss({0});
}

TEST_P(RecoveryRuleTest, AStoppedNodeThatHasRunAgainIsNotLeftOut) {
  test_rule("recover_without_run_record");
  run_unseen_by_node_1();
  get_process(0).stall_disk(10 * kSecondNs);
  run_rounds(4);
  kill_processes({0});
  isolate_node(2);
  expect_rule_to_prevent_loss({0});
}

TEST_P(RecoveryRuleTest, ARolledBackVolumeDoesNotVoteWithOnePeer) {
  test_rule("admit_without_run_record");
  const DiskImage disk = run_unseen_by_node_1();
  cut_power({2});
  world_.machines[2].disk = disk;
  isolate_node(0);
  expect_rule_to_prevent_loss({2});
}

TEST_P(RecoveryRuleTest, ARolledBackVolumeDoesNotVoteWithAPeerThatHasForgottenItsLaterRun) {
  test_rule("trust_restarted_peer");
  const DiskImage disk = run_unseen_by_node_1();
  cut_power({0, 2});
  world_.machines[0].disk.clear();
  world_.machines[2].disk = disk;
  world_.links = {};
  const auto restart_nodes = [&] {
    start_nodes({0, 2});
    wait_for_protection(world_);
    EXPECT_TRUE(has_unknown_ports(0));
  };
  if (GetParam()) return restart_nodes();
  EXPECT_THAT(restart_nodes, testing::ThrowsMessage<Violation>(testing::StartsWith("P2")));
}

TEST_P(RecoveryRuleTest, WithOnlyTwoIntactStatesOneMayBeRolledBack) {
  test_rule("count_two_disks_as_intact");
  kill_processes({0, 1, 2});  // Even their run records do not help.
  world_.machines[1].disk.clear();
  start_nodes({0, 1, 2});
  wait_for_protection(world_);
  EXPECT_EQ(has_unknown_ports(0), GetParam());
}

TEST_P(RecoveryRuleTest, VolumesThatWereRolledBackWithoutARebootWaitForTheOperator) {
  test_rule("ignore_rollback");
  std::array<DiskImage, kGroupSize> disks;
  for (const NodeIndex node : {0, 1, 2})
    disks[node] = get_process(node).get_disk().create_crash_image(world_.scheduler);
  run_rounds(8);
  kill_processes({0, 1, 2});
  for (const NodeIndex node : {0, 1, 2}) {
    world_.machines[node].disk = disks[node];
    world_.machines[node].run_record->peer_disks = {};  // These would show it too.
  }
  start_nodes({0, 1, 2});
  ASSERT_EQ(resumes_service(), !GetParam());
  if (!GetParam()) return;
  EXPECT_THAT(get_status(0).reason, HasSubstr("state/ of node 0 and node 1 and node 2 was rolled back"));
  EXPECT_TRUE(has_unknown_ports(recover_on(0)));
}

// The old machine of node 1 is off while its successor runs, so it never learns that it was replaced.
class ReplacedMachineTest : public RecoveryRuleTest {
 protected:
  // Node 2 then lags, node 0 is empty, and only the successor, which is unreachable, has the last batches.
  void return_old_machine(bool has_failed_disk = false) {
    kill_processes({1});
    if (has_failed_disk) get_process(2).fail_disk(EIO, 100, 60 * kSecondNs);
    Machine& machine = world_.machines[1];
    const DiskImage old_disk = std::exchange(machine.disk, {});
    const auto old_record = machine.run_record;
    world_.reboot_machine(1);
    start_nodes({1});
    if (!has_failed_disk) wait_for_protection(world_);
    run_rounds(8);
    ASSERT_NE(get_process(1).get_components().host.get_synced_batch(), 0);
    isolate_node(2);
    run_rounds(8);
    crash_nodes({0, 1});
    world_.links = {};
    world_.machines[0].disk.clear();
    world_.reboot_machine(0);  // Its run record would show the replacement too.
    machine.disk = old_disk;
    machine.run_record = old_record;
  }
};

TEST_P(ReplacedMachineTest, ItsStateIsNotIntactAfterAnyRestart) {
  test_rule("trust_replaced_machine");
  return_old_machine();
  start_nodes({0, 1});
  ASSERT_EQ(resumes_service(), !GetParam());
  if (!GetParam()) return;
  EXPECT_THAT(get_status(2).reason,
              HasSubstr("state/ of node 1 was rolled back, or is a replaced machine's"));
  cut_power({1});
  start_nodes({1});
  EXPECT_FALSE(resumes_service());
  EXPECT_TRUE(has_unknown_ports(recover_on(2)));
}

TEST_P(ReplacedMachineTest, ARebootedPeersDiskStillShowsThatItWasReplaced) {
  test_rule("trust_replaced_machine");
  return_old_machine();
  cut_power({2});
  world_.reboot_machine(1);
  start_nodes({0, 1, 2});
  EXPECT_EQ(resumes_service(), !GetParam());
}

TEST_P(ReplacedMachineTest, ARestartedPeerWithAFailedDiskStillKnowsThatItWasReplaced) {
  test_rule("trust_replaced_machine");
  return_old_machine(/*has_failed_disk=*/true);
  kill_processes({2});
  start_nodes({0, 1, 2});
  EXPECT_EQ(resumes_service(), !GetParam());
}

using ReplacedMachineLimitTest = ReplacedMachineTest;

// An expected failure: it asserts today's wrong result. Nothing that node 2 has learned since its disk failed
// outlasts its reboot, so the three machines equal those of a run in which node 1 was never replaced.
TEST_F(ReplacedMachineLimitTest, ExpectedFailureItPassesForIntactAfterARebootOfAPeerWithAFailedDisk) {
  return_old_machine(/*has_failed_disk=*/true);
  const BatchIndex committed_batch = world_.log_checker.get_committed_position().batch;
  cut_power({2});
  start_nodes({0, 1, 2});
  wait_for_protection(world_);
  EXPECT_LT(get_history(0).recoveries[0].origin.batch, committed_batch);
  EXPECT_TRUE(has_unknown_ports(0));
}

TEST_P(ReplacedMachineTest, ItStaysStaleWhenThePeerThatKnewRestarts) {
  test_rule("forget_rollback_report");
  return_old_machine();
  world_.reboot_machine(0);  // Its run record may know the successor's position too.
  start_nodes({1});
  cut_power({2});
  ASSERT_EQ(world_.machines[2].disk.erase(node::kPeerDisksName), 1U);  // As if its disk had refused the file.
  kill_processes({1});
  start_nodes({0, 1, 2});
  EXPECT_EQ(resumes_service(), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(, ReplacedMachineTest, testing::Bool(),
                         [](const testing::TestParamInfo<bool>& test) {
                           return test.param ? "WithRule" : "Mutant";
                         });

// The parameter says whether the rule is in force.
class LevelZeroRecoveryTest : public ReplacedMachineTest {
 protected:
  void SetUp() override {
    for (Machine& machine : world_.machines) machine.newest_level = 0;
    ReplacedMachineTest::SetUp();
  }
};

TEST_P(LevelZeroRecoveryTest, AReplacedMachinesStateIsNotIntact) {
  test_rule("trust_replaced_machine");
  return_old_machine();
  start_nodes({0, 1});
  EXPECT_EQ(resumes_service(), !GetParam());
}

TEST_P(LevelZeroRecoveryTest, AnEpochThatNoDiskHasSyncedNeedsNoOperator) {
  test_rule("require_lost_epoch");
  const Epoch epoch = world_.far_end.fence_epoch;
  for (const NodeIndex node : {1, 2}) get_process(node).stall_tasks("disk", kSecondNs);
  cut_power({0});
  ASSERT_TRUE(world_.run_until([&] { return world_.far_end.fence_epoch > epoch; }, kSecondNs));
  run_rounds(1);
  cut_power({1, 2});
  start_nodes({0, 1, 2});
  EXPECT_EQ(resumes_service(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(, LevelZeroRecoveryTest, testing::Bool());

TEST_F(AutomaticRecoveryTest, ASupersededMachineStartsOnlyOnceItIsEmptied) {
  Machine& machine = world_.machines[1];
  const std::shared_ptr<Process> old_process = machine.replaced = std::exchange(machine.process, nullptr);
  old_process->pause(16 * kRoundNs);
  machine.disk.clear();
  start_nodes({1});
  ASSERT_TRUE(world_.run_until([&] { return !machine.replaced; }, kSecondNs));
  crash_nodes({1});
  machine.disk = old_process->get_disk().create_crash_image(world_.scheduler);
  for (int count = 0; count < 2; ++count) EXPECT_THROW(world_.start_process(1), node::SupersededError);
  machine.disk.clear();
  start_nodes({1});
  wait_for_protection(world_);
}

TEST_P(RecoveryRuleTest, ARecoveryFromTwoDisksAssumesUnknownPortsAfterAReboot) {
  test_rule("trust_unverified_disks");
  cut_power({0, 1});
  start_nodes({1});
  EXPECT_EQ(has_unknown_ports(recover_on(2)), GetParam());
}

// The first start after the reboot takes part in a recovery that commits nothing, and writes a run record.
TEST_F(AutomaticRecoveryTest, ARunRecordDoesNotVerifyADiskFromBeforeItsBoot) {
  cut_power({0, 1});
  start_nodes({1});
  world_.change_links(1, true, true, [](Link& link) { link.is_stream_stalled = true; });
  world_.log_checker.allow_loss(Loss::kEverything, world_.scheduler.get_time_ns() + kSecondNs);
  ASSERT_EQ(get_process(2).request_recover(), std::nullopt);
  ASSERT_TRUE(world_.run_until([&] { return world_.machines[1].run_record->synced.batch != 0; }, kSecondNs));
  kill_processes({1, 2});
  world_.links = {};
  start_nodes({1, 2});
  EXPECT_TRUE(has_unknown_ports(recover_on(2)));
}

TEST_F(AutomaticRecoveryTest, ARecoveryFromTwoDisksKnowsThePortsWithoutAReboot) {
  kill_processes({0, 1});
  start_nodes({1});
  EXPECT_FALSE(has_unknown_ports(recover_on(2)));
}

TEST_P(RecoveryRuleTest, AnEpochThatNoDiskHasSyncedNeedsNoOperator) {
  test_rule("require_lost_epoch");
  const Epoch epoch = world_.far_end.fence_epoch;
  for (const NodeIndex node : {1, 2}) get_process(node).stall_tasks("disk", kSecondNs);
  cut_power({0});
  ASSERT_TRUE(world_.run_until([&] { return world_.far_end.fence_epoch > epoch; }, kSecondNs));
  run_rounds(1);
  cut_power({1, 2});
  start_nodes({0, 1, 2});
  EXPECT_EQ(resumes_service(), GetParam());
}

TEST_F(AutomaticRecoveryTest, TwoVolumesFromBeforeADurableEpochWaitForTheOperator) {
  std::array<DiskImage, kGroupSize> disks;
  for (const NodeIndex node : {1, 2})
    disks[node] = get_process(node).get_disk().create_crash_image(world_.scheduler);
  cut_power({0});
  ASSERT_TRUE(resumes_service());
  run_rounds(4);
  cut_power({1, 2});
  for (const NodeIndex node : {1, 2}) world_.machines[node].disk = disks[node];
  start_nodes({0, 1, 2});
  EXPECT_FALSE(resumes_service());
  EXPECT_THAT(get_status(0).reason, HasSubstr("the fence has seen an epoch that no node knows"));
}

TEST_P(RecoveryRuleTest, APlannedMoveIsRolledBackInstead) {
  test_rule("recover_during_move");
  get_process(2).post_to_member([](group::Member& member) { member.begin_leaving(); });
  run_rounds(2);
  Machine& machine = world_.machines[2];
  machine.replaced = std::exchange(machine.process, nullptr);
  machine.disk.clear();
  machine.is_successor = true;
  world_.change_links(2, true, true, [](Link& link) { link.is_stream_stalled = true; });
  start_nodes({2});
  ASSERT_EQ(get_status(2).role, group::Role::kJoining);
  cut_power({0});
  start_nodes({0});
  run_rounds(40);
  EXPECT_EQ(count_recoveries() == 0, GetParam());
}

TEST_P(RecoveryRuleTest, RepeatedRecoveriesBackOff) {
  test_rule("recover_without_backoff");
  std::vector<std::int64_t> delays_s;
  for (int count = 0; count < 5; ++count) {
    cut_power({0, 1, 2});
    const MonotonicNs start_ns = world_.scheduler.get_time_ns();
    start_nodes({0, 1, 2});
    ASSERT_TRUE(resumes_service(20 * kSecondNs));
    delays_s.push_back((world_.scheduler.get_time_ns() - start_ns + 200 * kMillisecondNs) / kSecondNs);
    wait_for_protection(world_);
  }
  EXPECT_EQ(delays_s, GetParam() ? std::vector<std::int64_t>({0, 1, 2, 4, 8}) : std::vector<std::int64_t>(5));
}

INSTANTIATE_TEST_SUITE_P(, RecoveryRuleTest, testing::Bool(), [](const testing::TestParamInfo<bool>& test) {
  return test.param ? "WithRule" : "Mutant";
});

}  // namespace
}  // namespace ftnat::simulation

// Starts and recoveries with disks of different histories. The checker would report any lost record.
#include "group/messages.h"
#include "recovery/log_file.h"
#include "tests/simulation/history_fixture.h"

namespace ftnat::simulation {
namespace {

// Node 1 is admitted while node 0 still waits for the fence.
TEST_F(HistoryTest, TwoCleanDisksResumeWithoutTheDiskOfTheirSharedWitness) {
  start_group();
  get_process(1).pause(300 * kMillisecondNs);
  world_.scheduler.run_for(100 * kMillisecondNs);
  stop_nodes({0});
  world_.scheduler.run_for(kSecondNs);
  stop_nodes({1, 2});
  world_.machines[2].disk.clear();
  world_.far_end.fence_epoch = 0;
  start_nodes({1, 2});
  start_nodes({0});
  EXPECT_TRUE(wait_until_protected()) << world_.describe_nodes();
}

TEST_F(HistoryTest, ARecoveryReportsThePeersOfAnotherHistory) {
  start_unobserved_group();
  run_rounds(8);
  crash_nodes({0, 1, 2});
  const DiskImage foreign_disk = world_.machines[1].disk;
  start_new_group();
  run_rounds(8);
  crash_nodes({0, 1, 2});
  world_.machines[1].disk = foreign_disk;
  start_nodes({0, 1, 2});
  EXPECT_EQ(recover_on(0, 1), 1);
  EXPECT_EQ(get_status(0).operation.other_history_mask, 1U << 1);
}

TEST_F(HistoryTest, AStatusThatWaitedForAPausedPrimaryIsNotFromBeforeThePause) {
  start_group({.log_bytes = 1 << 20});
  for (int trial = 0; trial < 30; ++trial) {
    wait_for_protection(world_);
    Process& process = get_process(world_.find_primary()->get_node());
    process.pause_at_any_step(200 * kMillisecondNs);
    world_.scheduler.run_for(150 * kMillisecondNs);
    group::MemberStatus status;
    status.is_serving = true;
    process.get_components().link_task->post_after_step(
        [&](group::Member& member) { status = member.get_status(); });
    world_.scheduler.run_for(200 * kMillisecondNs);
    EXPECT_FALSE(status.is_serving) << trial;
  }
}

TEST_F(HistoryTest, TwoBackupsDoNotOutvoteACrashedNodesDisk) {
  start_group();
  stop_nodes({0, 1, 2});
  const std::array backups = {world_.machines[1].disk, world_.machines[2].disk};
  start_nodes({0, 1, 2});
  wait_for_protection(world_);
  crash_nodes({0, 1, 2});
  world_.far_end.fence_epoch = 0;
  for (const NodeIndex node : {1, 2}) world_.machines[node].disk = backups[node - 1];
  start_nodes({0, 1, 2});
  EXPECT_THAT(get_status(1).reason, testing::HasSubstr("node 0 has a state that may be newer"));
  EXPECT_EQ(recover_on(1), 0);
}

TEST_F(HistoryTest, TheFenceExposesTwoBackupsBesideAnEmptyDisk) {
  start_group();
  stop_nodes({2, 1, 0});
  const std::array backups = {world_.machines[0].disk, world_.machines[1].disk, DiskImage()};
  start_nodes({0, 1, 2});
  wait_for_protection(world_);
  stop_nodes({0, 1, 2});
  for (const NodeIndex node : {0, 1, 2}) world_.machines[node].disk = backups[node];
  start_nodes({0, 1, 2});
  EXPECT_THAT(get_status(0).reason, testing::HasSubstr("the fence has seen epoch"));
}

// Nothing else shows that the log went on after node 2 had stopped.
TEST_F(HistoryTest, APeersCleanStopIsNotThisNodes) {
  start_group();
  stop_nodes({2});
  run_rounds(8);
  crash_nodes({0, 1});
  world_.machines[0].disk.clear();
  world_.machines[1].disk = world_.machines[2].disk;
  start_nodes({0, 1, 2});
  EXPECT_THAT(get_status(2).reason, testing::HasSubstr("ftnat recover"));
}

TEST_F(HistoryTest, AnUncommittedTailWithoutItsCleanStopDoesNotKeepTheGroupDown) {
  start_group();
  stop_nodes({2, 1});
  run_rounds(4);
  stop_nodes({0});
  ASSERT_EQ(world_.machines[0].disk.erase("clean-stop"), 1);
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  ASSERT_GT(get_status(0).position, get_status(1).position);
  wait_for_protection(world_);
}

TEST_F(HistoryTest, AnEarlierGroupsDiskWithAHigherEpochIsDiscarded) {
  start_unobserved_group();
  crash_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  recover_on(0);
  ASSERT_TRUE(wait_until_protected());
  stop_nodes({0, 1, 2});
  const DiskImage backup = world_.machines[2].disk;
  start_new_group();
  const std::uint64_t group_id = get_history(0).group_id;
  for (const bool is_clean : {true, false}) {
    is_clean ? stop_nodes({0, 1, 2}) : crash_nodes({0, 1, 2});
    world_.machines[2].disk = backup;
    start_nodes({2, 0, 1});
    if (!is_clean) recover_on(2);
    ASSERT_TRUE(wait_until_protected()) << world_.describe_nodes();
    for (const NodeIndex node : {0, 1, 2}) EXPECT_EQ(get_history(node).group_id, group_id);
  }
}

TEST_F(HistoryTest, TheOperatorChoosesBetweenALaterGroupAndTwoDisksOfAnEarlierOne) {
  start_unobserved_group();
  stop_nodes({2, 1, 0});
  const std::array backups = {world_.machines[0].disk, world_.machines[1].disk};
  start_new_group();
  stop_nodes({0, 1, 2});
  world_.far_end.fence_epoch = 0;
  for (const NodeIndex node : {0, 1}) world_.machines[node].disk = backups[node];
  start_nodes({0, 1, 2});
  EXPECT_THAT(get_process(0).request_recover(), testing::Optional(testing::HasSubstr("--from NAME")));
  EXPECT_EQ(recover_on(0, 2), 2);
  EXPECT_TRUE(wait_until_protected());
}

TEST_F(HistoryTest, TwoForeignDisksDoNotOutvoteAStateThatChangedLater) {
  start_unobserved_group();
  stop_nodes({0, 1, 2});
  std::array disks = {world_.machines[0].disk, world_.machines[1].disk, world_.machines[2].disk};
  start_new_group();
  stop_nodes({0, 1, 2});
  world_.far_end.fence_epoch = 0;
  for (const NodeIndex node : {0, 1, 2}) std::swap(world_.machines[node].disk, disks[node]);
  start_nodes({0, 1, 2});
  ASSERT_TRUE(wait_until_protected());
  stop_nodes({0, 1, 2});
  for (const NodeIndex node : {1, 2}) world_.machines[node].disk = disks[node];
  // The time of the last change must outlast the clean-stop file.
  ASSERT_EQ(world_.machines[0].disk.erase("clean-stop"), 1);
  start_nodes({0, 1, 2});
  EXPECT_THAT(get_process(0).request_recover(), testing::Optional(testing::HasSubstr("--from NAME")));
}

TEST_F(HistoryTest, AFenceThatOnlyTheEmptyNodeHasReadExposesTwoBackups) {
  start_group({.is_fence_visible = false});
  stop_nodes({2, 1, 0});
  const std::array backups = {world_.machines[0].disk, world_.machines[1].disk, DiskImage()};
  start_nodes({0, 1, 2});
  wait_for_protection(world_);
  stop_nodes({0, 1, 2});
  for (const NodeIndex node : {0, 1, 2}) world_.machines[node].disk = backups[node];
  start_nodes({2});
  world_.far_end.fence_epoch = 0;
  start_nodes({0, 1});
  EXPECT_THAT(get_status(0).reason, testing::HasSubstr("the fence has seen epoch"));
}

TEST_F(HistoryTest, RunningAloneIsARecoveryUnlessTheNodeStoppedAlone) {
  start_unobserved_group();
  stop_nodes({0, 1, 2});
  world_.settings.is_replicated = false;
  start_nodes({0});
  EXPECT_EQ(get_history(0).recovery_count, 1);
  EXPECT_NE(get_process(0).get_components().state.get_policy().get_recovery().end_tick, nat::kNoTick);
  stop_nodes({0});
  start_nodes({0});
  EXPECT_EQ(get_history(0).recovery_count, 1);
  crash_nodes({0});
  start_nodes({0});
  EXPECT_EQ(get_history(0).recovery_count, 2);
  stop_nodes({0});
  world_.settings.is_replicated = true;
  world_.far_end.fence_epoch = 0;
  start_nodes({1, 2, 0});
  EXPECT_EQ(recover_on(1), 0);
}

TEST_F(HistoryTest, WithoutRunRecordsOnlyARecoveryFromThreeStatesKnowsThePorts) {
  start_unobserved_group();
  crash_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  EXPECT_FALSE(has_unknown_ports(recover_on(0)));
  run_rounds(12);
  crash_nodes({2});
  crash_nodes({0, 1});
  const DiskImage disk = world_.machines[0].disk;
  world_.machines[1].disk.clear();
  start_nodes({0, 1});
  EXPECT_TRUE(has_unknown_ports(recover_on(0)));
  crash_nodes({0, 1});
  world_.machines[0].disk = disk;
  world_.settings.is_replicated = false;
  start_nodes({0});
  EXPECT_TRUE(has_unknown_ports(0));
}

// Each snapshot starts a log file, whose middle must precede the last write for the damage to be no tear.
void wait_for_long_logs(World& world) {
  world.scheduler.run_for(2 * kSecondNs);
  const auto has_long_log = [&](NodeIndex node) {
    const auto count_batches = [](Bytes bytes) { return recovery::ParsedLog(bytes).get_batches().size(); };
    bool is_long = false;
    for (const auto& [name, file] :
         world.machines[node].process->get_disk().create_crash_image(world.scheduler)) {
      if (!name.ends_with(".log") || file.bytes.empty()) continue;
      const Bytes bytes = file.bytes;
      is_long = count_batches(bytes.first(bytes.size() / 2)) + 2 <= count_batches(bytes);
    }
    return is_long;
  };
  for (int step = 0; !has_long_log(0) || !has_long_log(1); ++step) {
    if (step == 50) throw Violation("the logs of nodes 0 and 1 stay short");
    world.scheduler.run_for(100 * kMillisecondNs);
  }
}

TEST_F(HistoryTest, ALogWithACorruptBatchIsNoSecondState) {
  start_unobserved_group();
  wait_for_long_logs(world_);
  crash_nodes({0, 1, 2});
  const std::array disks = {world_.machines[0].disk, world_.machines[1].disk, world_.machines[2].disk};
  const auto recovers_with_unknown_ports = [&](Nodes nodes, NodeIndex damaged_node, bool is_torn) {
    for (const NodeIndex node : nodes) world_.machines[node].disk = disks[node];
    // Only the last write can be torn.
    std::uint8_t* last_byte = nullptr;
    for (auto& [name, file] : world_.machines[damaged_node].disk) {
      if (!name.ends_with(".log") || file.bytes.empty()) continue;
      last_byte = &file.bytes.back();
      if (!is_torn) file.bytes[file.bytes.size() / 2] ^= 1;
    }
    if (is_torn && last_byte != nullptr) *last_byte ^= 1;
    start_nodes(nodes);
    const bool result = has_unknown_ports(recover_on(0));
    crash_nodes(nodes);
    return result;
  };
  for (const NodeIndex node : {0, 1}) {
    EXPECT_TRUE(recovers_with_unknown_ports({0, 1}, node, /*is_torn=*/false));
    EXPECT_FALSE(recovers_with_unknown_ports({0, 1, 2}, node, /*is_torn=*/true));
    EXPECT_TRUE(recovers_with_unknown_ports({0, 1, 2}, node, /*is_torn=*/false));
  }
}

// No machine reboots, so the run records verify each intact state, and two of those know the ports.
class VerifiedStatesTest : public HistoryTest {
 protected:
  void SetUp() override {
    world_.is_traffic_paused = true;
    world_.start({.has_run_records = true, .are_hosts_observed = false, .has_true_wall_clocks = true});
    start_new_group();
    wait_for_long_logs(world_);
  }
  void kill_group() {
    for (const NodeIndex node : {0, 1, 2}) {
      const auto record = world_.machines[node].run_record;
      crash_nodes({node});
      *world_.machines[node].run_record = *record;
    }
  }
  void corrupt_log(NodeIndex node) {
    for (auto& [name, file] : world_.machines[node].disk) {
      if (name.ends_with(".log") && !file.bytes.empty()) file.bytes[file.bytes.size() / 2] ^= 1;
    }
  }
  void replace_with_copy(NodeIndex node) {
    world_.machines[node].disk = copy_files(world_.machines[node].disk);
  }
  bool recovers_with_unknown_ports(Nodes nodes) {
    start_nodes(nodes);
    return has_unknown_ports(recover_on(0));
  }
};

TEST_F(VerifiedStatesTest, TwoKnowThePortsWithoutTheThirdNode) {
  kill_group();
  EXPECT_FALSE(recovers_with_unknown_ports({0, 1}));
}

TEST_F(VerifiedStatesTest, TwoKnowThePortsBesideACorruptLog) {
  kill_group();
  corrupt_log(1);
  EXPECT_FALSE(recovers_with_unknown_ports({0, 1, 2}));
}

TEST_F(VerifiedStatesTest, ACorruptLogIsNoSecondState) {
  kill_group();
  corrupt_log(1);
  EXPECT_TRUE(recovers_with_unknown_ports({0, 1}));
}

TEST_F(VerifiedStatesTest, TwoKnowThePortsBesideACopy) {
  kill_group();
  replace_with_copy(1);
  EXPECT_FALSE(recovers_with_unknown_ports({0, 1, 2}));
}

TEST_F(VerifiedStatesTest, ACopyIsNoSecondState) {
  kill_group();
  replace_with_copy(1);
  EXPECT_TRUE(recovers_with_unknown_ports({0, 1}));
}

TEST_F(VerifiedStatesTest, ACopyIsASecondStateOnceItsNodeHasCaughtUp) {
  stop_nodes({1});
  replace_with_copy(1);
  start_nodes({1});
  ASSERT_TRUE(wait_until_protected());
  run_rounds(8);
  kill_group();
  EXPECT_FALSE(recovers_with_unknown_ports({0, 1}));
}

TEST_F(HistoryTest, ACrashOfANodeThatAlwaysRanAloneLeavesNoUnknownPorts) {
  world_.is_traffic_paused = true;
  world_.start({.is_replicated = false, .are_hosts_observed = false});
  start_nodes({0});
  for (const std::uint32_t recovery_count : {1, 2}) {
    crash_nodes({0});
    start_nodes({0});
    EXPECT_EQ(get_history(0).recovery_count, recovery_count);
    EXPECT_FALSE(get_process(0).get_components().state.get_policy().get_recovery().has_unknown_ports);
  }
}

TEST_F(HistoryTest, ARecoveryLoadsTheNewerDiskOfAFetchingNode) {
  start_group({.log_bytes = 1 << 20});
  stop_nodes({2});
  run_rounds(8);
  get_process(0).stall_tasks("bulk", kSecondNs);
  get_process(1).get_host().lose_state();
  run_rounds(2);
  crash_nodes({0});
  start_nodes({2});
  // Node 1 still delays its vote, in case its primary is only late.
  EXPECT_EQ(get_process(2).request_recover(), std::nullopt);
  run_rounds(20);
  EXPECT_TRUE(get_status(2).operation.awaits_disk_load);
  EXPECT_EQ(world_.disk_load_count, 1);
  EXPECT_EQ(recover_on(2), 1);
}

TEST_F(HistoryTest, ARecoveryLoadsAFetchingNodesDiskIfNoNodeHasAStateInMemory) {
  start_group({.log_bytes = 1 << 20});
  stop_nodes({2});
  run_rounds(8);
  get_process(0).stall_tasks("bulk", kSecondNs);
  get_process(1).get_host().lose_state();
  run_rounds(2);
  crash_nodes({0});
  world_.machines[2].disk.clear();
  start_nodes({2});
  // Node 1 still awaits an answer from node 0.
  EXPECT_EQ(get_process(1).request_recover(), std::nullopt);
  run_rounds(20);
  EXPECT_EQ(world_.disk_load_count, 1);
  EXPECT_EQ(recover_on(2), 1);
}

// The command runs on the node that reaches both others, or on the one that is cut from the newest state.
TEST_F(HistoryTest, ARecoveryWithOneLinkCutElectsTheNewestState) {
  start_group();
  for (const NodeIndex node : {1, 2}) {
    crash_nodes({1});
    run_rounds(4);
    crash_nodes({2});
    world_.links[0][2].is_cut = world_.links[2][0].is_cut = true;
    start_nodes({1, 2});
    EXPECT_EQ(recover_on(node), 0);
    run_rounds(44);
    const group::OperationStatus operation = get_status(node).operation;
    EXPECT_EQ(operation.state, group::OperationStatus::State::kSucceeded) << operation.error;
    EXPECT_EQ(operation.epoch, get_status(0).epoch);
    world_.links = {};
    wait_for_protection(world_);
  }
}

TEST_F(HistoryTest, ARequestDuringAnOrdinaryElectionReportsNoRecovery) {
  start_group({.delay_ns = kMillisecondNs});
  ASSERT_EQ(get_process(0).request_switchover(2), std::nullopt);
  while (get_process(1).request_recover()) {
    ASSERT_FALSE(get_status(2).is_serving);
    world_.scheduler.run_for(100 * kMicrosecondNs);
  }
  run_rounds(4);
  ASSERT_NE(world_.find_primary(), nullptr);
  EXPECT_EQ(get_history(1).recovery_count, 0);
  EXPECT_THAT(get_status(1).operation.error, testing::HasSubstr("nothing to recover"));
}

TEST_F(HistoryTest, ARecoveryDoesNotLeaveOutANodeThatPausesAsItStarts) {
  start_group();
  crash_nodes({1});
  run_rounds(8);
  crash_nodes({0});
  world_.machines[0].disk.clear();
  start_nodes({0, 1});
  get_process(2).pause(kSecondNs);
  EXPECT_EQ(get_process(1).request_recover(), std::nullopt);
  run_rounds(44);
  EXPECT_THAT(get_status(1).operation.error, testing::HasSubstr("node 2 no longer answers"));
  get_process(2).pause(8 * kRoundNs);
  EXPECT_EQ(recover_on(1), 2);
}

TEST_F(HistoryTest, AStopWaitsForAFetchAlthoughTheThirdNodeHasOnlyJustCrashed) {
  start_group({.log_bytes = 1 << 20});
  get_process(0).stall_tasks("bulk", 2 * kSecondNs);
  get_process(1).get_host().lose_state();
  run_rounds(2);
  crash_nodes({2});
  run_rounds(24);
  get_process(0).stop_cleanly();
  run_rounds(40);
  ASSERT_NE(world_.machines[0].process, nullptr);
  wait_for_exit(world_, 0);
  start_nodes({0, 2});
  wait_for_protection(world_);
}

TEST_F(HistoryTest, ARecoveryWaitsForANodeThatLoadsItsState) {
  start_group();
  crash_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  get_process(0).pause(kSecondNs);
  run_rounds(4);
  get_process(0).get_network().send_datagram(1, get_object_bytes(group::LoadingNotice()));
  run_rounds(1);
  EXPECT_THAT(get_process(1).request_recover(),
              testing::Optional(testing::HasSubstr("node 0 is still loading")));
}

TEST_F(HistoryTest, ANodeThatHangsWhileItLoadsDoesNotKeepTwoWitnessesDown) {
  start_group();
  get_process(2).pause(10 * kSecondNs);
  run_rounds(4);
  stop_nodes({1, 0});
  for (const NodeIndex node : {0, 1}) world_.start_process(node);
  for (int round = 0; round < 16; ++round) {
    for (const NodeIndex node : {0, 1})
      get_process(2).get_network().send_datagram(node, get_object_bytes(group::LoadingNotice()));
    run_rounds(1);
  }
  ASSERT_TRUE(get_status(0).peers[2].is_loading);
  EXPECT_NE(world_.find_primary(), nullptr);
}

// Only node 2 has saved the first recovery, which has the higher epoch.
TEST_F(HistoryTest, ARecoveryDoesNotElectAnAbandonedOne) {
  start_unobserved_group();
  crash_nodes({0, 1, 2});
  const std::array disks = {world_.machines[0].disk, world_.machines[1].disk};
  start_nodes({0, 1, 2});
  recover_on(2);
  ASSERT_TRUE(wait_until_protected());
  if (world_.find_primary()->get_node() != 2) {
    ASSERT_EQ(world_.find_primary()->request_switchover(2), std::nullopt);
  }
  run_rounds(8);
  const Epoch abandoned_epoch = get_status(2).epoch;
  crash_nodes({0, 1, 2});
  for (const NodeIndex node : {0, 1}) world_.machines[node].disk = disks[node];
  world_.far_end.fence_epoch = 0;
  start_nodes({0, 1});
  const NodeIndex primary = recover_on(0);
  ASSERT_LT(get_status(primary).epoch, abandoned_epoch);
  run_rounds(8);
  crash_nodes({1 - primary});
  start_nodes({1 - primary, 2});
  EXPECT_EQ(recover_on(2), primary);
}

TEST(SimulationHistories, LoseAReloadWithEachMutant) {
  for (const char* name : {"ignore_later_history", "compare_across_histories"}) {
    bool has_loss = false;
    for (std::uint64_t index = 0; index < 300 && !has_loss; ++index)
      has_loss = run_seed(kFirstHistorySeed + index, name).violation.starts_with("P2");
    EXPECT_TRUE(has_loss) << name;
  }
}

TEST(SimulationHistories, KeepTheLastConfirmedReload) {
  for (std::uint64_t seed = kFirstHistorySeed; seed < kFirstHistorySeed + 30; ++seed)
    EXPECT_EQ(run_seed(seed).violation, "") << "seed " << seed;
}

}  // namespace
}  // namespace ftnat::simulation

// Restarts that must resume without an operator. The checker would report any lost record.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

class RestartTest : public MemberTest {
 protected:
  void stop_node(NodeIndex node) {
    get_process(node).stop_cleanly();
    wait_for_exit(world_, node);
  }
  // Node 2 then fetches for about 700 ms more.
  void begin_fetch_after_clean_stop() {
    start_group({.log_bytes = 1 << 20});
    stop_node(2);
    run_rounds(6);
    for (const NodeIndex node : {1, 0}) stop_node(node);
    for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
    get_process(2).stall_tasks("fetch", kSecondNs);
    run_rounds(12);
    ASSERT_THAT(get_status(2).reason, testing::StartsWith("fetching"));
  }
  bool wait_for_new_commit() {
    run_rounds(2);
    const LogPosition position = world_.log_checker.get_committed_position();
    return world_.run_until(
        [&] {
          return world_.find_primary() != nullptr && world_.log_checker.get_committed_position() > position;
        },
        12 * kRoundNs);
  }
};

// The node that is down, whether it stopped cleanly, and the offset from it to the node that restarts.
class OneNodeDownTest : public RestartTest,
                        public testing::WithParamInterface<std::tuple<NodeIndex, bool, NodeIndex>> {
 protected:
  void SetUp() override {
    start_group();
    if (std::get<1>(GetParam())) return stop_node(down_);
    get_process(down_).crash();
  }
  void TearDown() override {
    world_.start_process(down_);
    wait_for_protection(world_);
  }

  const NodeIndex down_ = std::get<0>(GetParam());
  const NodeIndex first_ = (down_ + std::get<2>(GetParam())) % kGroupSize;
  const NodeIndex second_ = kGroupSize - down_ - first_;
};

// The first stop follows the failure at once.
TEST_P(OneNodeDownTest, TheOthersRestartInTurn) {
  for (const NodeIndex node : {first_, first_, second_, first_}) {
    stop_node(node);
    world_.start_process(node);
    ASSERT_TRUE(wait_for_new_commit()) << world_.describe_nodes();
  }
}

TEST_P(OneNodeDownTest, TheOthersRestartTogether) {
  run_rounds(4);
  for (const NodeIndex node : {first_, second_}) stop_node(node);
  for (const NodeIndex node : {first_, second_}) world_.start_process(node);
  EXPECT_TRUE(wait_for_new_commit()) << world_.describe_nodes();
}

TEST_P(OneNodeDownTest, TheWitnessRefusesAStaleDisk) {
  run_rounds(4);
  stop_node(first_);
  const DiskImage stale_disk = world_.machines[first_].disk;
  world_.start_process(first_);
  ASSERT_TRUE(wait_for_new_commit());
  stop_node(first_);
  const DiskImage current_disk = std::exchange(world_.machines[first_].disk, stale_disk);
  world_.start_process(first_);
  EXPECT_FALSE(wait_for_new_commit());
  stop_node(first_);
  world_.machines[first_].disk = current_disk;
  world_.start_process(first_);
  EXPECT_TRUE(wait_for_new_commit());
}

INSTANTIATE_TEST_SUITE_P(Simulation, OneNodeDownTest,
                         testing::Combine(testing::Values(0, 1, 2), testing::Bool(), testing::Values(1, 2)));

// Whether the fence knows the last epoch. It reads 0 on a new gateway, and on a segment without a filter.
class TwoBackupsTest : public RestartTest, public testing::WithParamInterface<bool> {};

// The last two nodes of a group to stop name each other. The third has the only current disk, and starts
// last.
TEST_P(TwoBackupsTest, TwoStaleDisksDoNotConfirmEachOther) {
  start_group();
  const auto stop_group = [&] {
    for (const NodeIndex node : {2, 1, 0}) stop_node(node);
  };
  stop_group();
  const std::array backups = {world_.machines[0].disk, world_.machines[1].disk};
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  wait_for_protection(world_);
  run_rounds(8);
  stop_group();
  if (!GetParam()) world_.far_end.fence_epoch = 0;
  for (const NodeIndex node : {0, 1}) {
    world_.machines[node].disk = backups[node];
    world_.start_process(node);
  }
  run_rounds(20);
  EXPECT_EQ(world_.find_primary(), nullptr);
  world_.start_process(2);
  RunResult result;
  restore_service(world_, result, true);
}

INSTANTIATE_TEST_SUITE_P(Simulation, TwoBackupsTest, testing::Bool());

// Node 2 has missed a run of node 0 and a new epoch, and node 1, which knew of both, has lost its disk.
TEST_F(RestartTest, TheFenceExposesAStaleDiskWhoseWitnessIsEmpty) {
  start_group();
  for (const NodeIndex node : {2, 0}) stop_node(node);
  const DiskImage backup = world_.machines[0].disk;
  world_.start_process(0);
  ASSERT_TRUE(wait_for_new_commit());
  ASSERT_EQ(get_process(1).request_switchover(0), std::nullopt);
  run_rounds(8);
  for (const NodeIndex node : {0, 1}) stop_node(node);
  world_.machines[0].disk = backup;
  world_.machines[1].disk = {};
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  run_rounds(20);
  EXPECT_EQ(world_.find_primary(), nullptr);
}

TEST_F(RestartTest, ARecoveryReportsAPausedNodeAsAbsentOnlyIfItDidNotWaitForIt) {
  start_group();
  for (const MonotonicNs pause_ns : {400 * kMillisecondNs, 2 * kSecondNs}) {
    for (const NodeIndex node : {0, 1, 2}) get_process(node).crash();
    for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
    run_rounds(12);
    const LogPosition position = get_status(2).position;
    get_process(2).pause(pause_ns);
    world_.scheduler.run_for(200 * kMillisecondNs);
    ASSERT_FALSE(get_status(0).peers[2].is_reachable);
    world_.log_checker.allow_loss(Loss::kEverything, world_.scheduler.get_time_ns() + 2 * kSecondNs);
    ASSERT_EQ(get_process(0).request_recover(), std::nullopt);
    world_.scheduler.run_for(pause_ns);
    wait_for_protection(world_);
    const group::OperationStatus operation = get_status(0).operation;
    EXPECT_EQ(operation.state, group::OperationStatus::State::kSucceeded);
    EXPECT_TRUE(operation.peer_positions[1]);
    EXPECT_EQ(operation.peer_positions[2], pause_ns < kSecondNs ? std::optional(position) : std::nullopt);
  }
}

// The delay of the first stop after the start, and of the others after that, in ms. Whether node 0 is first.
class InterruptedStartTest : public RestartTest,
                             public testing::WithParamInterface<std::tuple<int, int, bool>> {};

// Node 0 has stopped last, with a batch that the others lack, so they must fetch its state.
TEST_P(InterruptedStartTest, NeedsNoRecovery) {
  const auto [first_delay_ms, second_delay_ms, is_primary_first] = GetParam();
  start_group({.log_bytes = 1 << 20});
  world_.is_traffic_paused = true;  // Otherwise each drain outlasts the start of the fetches.
  run_rounds(2);
  for (const NodeIndex node : {1, 2}) stop_node(node);
  run_rounds(6);
  ASSERT_GT(get_status(0).position.batch, get_status(0).committed_batch);
  stop_node(0);
  for (const NodeIndex node : {0, 1, 2}) {
    world_.change_links(node, true, true, [](Link& link) { link.extra_delay_ns = 4 * kMillisecondNs; });
    world_.start_process(node);
  }
  world_.scheduler.run_for(first_delay_ms * kMillisecondNs);
  for (const bool is_first : {true, false}) {
    for (const NodeIndex node : {0, 1, 2}) {
      if (((node == 0) == is_primary_first) == is_first) get_process(node).stop_cleanly();
    }
    world_.scheduler.run_for(second_delay_ms * kMillisecondNs);
  }
  for (const NodeIndex node : {0, 1, 2}) wait_for_exit(world_, node);
  world_.links = {};
  world_.is_traffic_paused = false;
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  wait_for_protection(world_);
}

INSTANTIATE_TEST_SUITE_P(Simulation, InterruptedStartTest,
                         testing::Combine(testing::Range(16, 32, 2), testing::Values(0, 6, 100),
                                          testing::Bool()));

TEST_F(RestartTest, AStopOfAllNodesDuringOneFetchLeavesThreeCleanDisks) {
  begin_fetch_after_clean_stop();
  for (const NodeIndex node : {0, 1, 2}) get_process(node).stop_cleanly();
  world_.scheduler.run_for(kSecondNs);
  for (const NodeIndex node : {0, 1, 2}) wait_for_exit(world_, node);
  world_.machines[0].disk.clear();
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  wait_for_protection(world_);
}

// Node 2's stalled worker never reports a finished drain, so only the hold limit of 750 ms ends it.
TEST_F(RestartTest, APeersFetchSuspendsTheDrainTimeoutAndDoesNotRestartIt) {
  start_group();
  get_process(2).stall_tasks("worker-0", 5 * kSecondNs);
  get_process(2).stop_cleanly();
  const auto has_stopped = [&] { return get_status(2).role == group::Role::kStopped; };
  ASSERT_FALSE(world_.run_until(has_stopped, 600 * kMillisecondNs));
  restart_node(1);
  get_process(1).stall_tasks("fetch", 400 * kMillisecondNs);
  ASSERT_FALSE(world_.run_until(has_stopped, 400 * kMillisecondNs));
  EXPECT_TRUE(world_.run_until(has_stopped, 400 * kMillisecondNs)) << world_.describe_nodes();
}

TEST_F(RestartTest, AFetchingNodeThatStopsFirstLeavesACleanDisk) {
  begin_fetch_after_clean_stop();
  for (const NodeIndex node : {2, 1, 0}) stop_node(node);
  EXPECT_TRUE(world_.machines[2].disk.contains("clean-stop"));
  world_.machines[0].disk.clear();
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  wait_for_protection(world_);
}

TEST_F(RestartTest, AFetchingNodeDoesNotWaitForCrashedPeers) {
  begin_fetch_after_clean_stop();
  get_process(2).stall_tasks("fetch", 20 * kSecondNs);
  for (const NodeIndex node : {0, 1}) get_process(node).crash();
  get_process(2).stop_cleanly();
  const auto has_stopped = [&] {
    return !world_.machines[2].process || get_process(2).get_member().has_stopped();
  };
  EXPECT_TRUE(world_.run_until(has_stopped, 6 * kSecondNs));
}

TEST_F(RestartTest, UnreadableStatesDoNotCountAsEmpty) {
  start_group();
  for (const NodeIndex node : {2, 1, 0}) stop_node(node);
  world_.machines[2].disk.clear();
  for (const NodeIndex node : {0, 1, 2}) {
    for (auto& [name, file] : world_.machines[node].disk) file.is_readable = false;
    world_.start_process(node, /*bootstrap=*/true);
  }
  run_rounds(20);
  ASSERT_EQ(world_.find_primary(), nullptr);
  for (const NodeIndex node : {0, 1, 2}) {
    const auto has_cause = testing::HasSubstr("the saved state of node 0 and node 1 could not be read");
    EXPECT_THAT(get_status(node).reason, has_cause);
    EXPECT_THAT(get_process(node).request_recover().value_or(""), has_cause);
  }
}

TEST_F(RestartTest, OneUnreadableStateIsFetched) {
  start_group();
  for (const NodeIndex node : {2, 1, 0}) stop_node(node);
  for (auto& [name, file] : world_.machines[2].disk) file.is_readable = false;
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  wait_for_protection(world_);
}

// The node with the faulty links. The nodes stop in turn, so each log has another length.
class FaultyLinkRestartTest : public RestartTest, public testing::WithParamInterface<NodeIndex> {
 protected:
  void check_restart(const std::function<void(Link&)>& impair_link) {
    start_group({.log_bytes = 1 << 20});
    for (const NodeIndex node : {2, 1, 0}) {
      stop_node(node);
      run_rounds(4);
    }
    world_.change_links(GetParam(), true, true, impair_link);
    for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
    world_.scheduler.run_for(2 * kSecondNs);
    EXPECT_TRUE(wait_for_new_commit()) << world_.describe_nodes();
    world_.links = {};
    wait_for_protection(world_);
  }
};

TEST_P(FaultyLinkRestartTest, ALowMtuDoesNotKeepTheGroupDown) {
  check_restart([](Link& link) { link.max_message_bytes = 300; });
}

// The headers of IP, UDP and the encryption have 60 bytes.
TEST_P(FaultyLinkRestartTest, AnMtuOf576DoesNotKeepTheGroupDown) {
  check_restart([](Link& link) { link.max_message_bytes = link.max_datagram_bytes = 576 - 60; });
}

TEST_P(FaultyLinkRestartTest, ALongRoundTripDoesNotKeepTheGroupDown) {
  check_restart([](Link& link) { link.extra_delay_ns = 100 * kMillisecondNs; });
}

INSTANTIATE_TEST_SUITE_P(Simulation, FaultyLinkRestartTest, testing::Values(0, 1, 2));

// Node 0 has stopped last, and both peers have discarded their states for fetches that take seconds. The
// parameter is the number of rounds between their stops.
class SlowFirstFetchTest : public RestartTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_group({.log_bytes = 1 << 20});
    get_process(2).stop_cleanly();
    run_rounds(GetParam());
    stop_node(1);
    wait_for_exit(world_, 2);
    run_rounds(6);
    stop_node(0);
    world_.change_links(0, true, true, [](Link& link) { link.is_bulk_stalled = true; });
    for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
    run_rounds(12);
    for (const NodeIndex node : {1, 2}) ASSERT_THAT(get_status(node).reason, testing::StartsWith("fetching"));
  }
  void check_service_after(MonotonicNs delay_ns) {
    world_.scheduler.run_for(delay_ns);
    ASSERT_TRUE(wait_for_new_commit()) << world_.describe_nodes();
    world_.links = {};
    if (!world_.machines[0].process) world_.start_process(0);
    wait_for_protection(world_);
  }
};

TEST_P(SlowFirstFetchTest, TheReplicasResumeAfterThePrimaryCrashes) {
  get_process(0).crash();
  check_service_after(3 * kSecondNs);
  EXPECT_EQ(world_.disk_load_count, 1U);
}

TEST_P(SlowFirstFetchTest, TheReplicasResumeAfterThePrimaryRestarts) {
  restart_node(0);
  check_service_after(3 * kSecondNs);
}

TEST_P(SlowFirstFetchTest, TheReplicasResumeWhileThePrimaryIsCutOff) {
  world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
  check_service_after(3 * kSecondNs);
}

TEST_P(SlowFirstFetchTest, TheReplicasResumeAfterBothFetchesFail) { check_service_after(6 * kSecondNs); }

TEST_P(SlowFirstFetchTest, TheReplicasResumeWhileBothFetchesAreSlow) {
  world_.change_links(0, true, true, [](Link& link) { link = {.byte_ns = 1300 * kMicrosecondNs}; });
  check_service_after(6 * kSecondNs);
  EXPECT_EQ(world_.disk_load_count, 1U);
}

TEST_P(SlowFirstFetchTest, AReplicaWhoseFetchFailsHelpsToReplaceAStalledPrimary) {
  world_.links[0][1] = world_.links[1][0] = {};
  ASSERT_TRUE(wait_for_new_commit());
  world_.links[0][1].is_stream_stalled = true;
  check_service_after(4 * kSecondNs);
}

TEST_P(SlowFirstFetchTest, OneFailedFetchCausesNoElection) {
  world_.links[0][2] = world_.links[2][0] = {};
  get_process(2).stall_tasks("replay", 4 * kSecondNs);
  const Epoch epoch = get_status(0).epoch;
  check_service_after(6 * kSecondNs);
  EXPECT_EQ(get_status(0).epoch, epoch);
  EXPECT_EQ(world_.disk_load_count, 0U);
}

TEST_P(SlowFirstFetchTest, AStopDuringTheFetchesLeavesCleanDisks) {
  get_process(0).crash();
  for (const NodeIndex node : {1, 2}) get_process(node).stop_cleanly();
  world_.scheduler.run_for(6 * kSecondNs);
  for (const NodeIndex node : {1, 2}) wait_for_exit(world_, node);
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  check_service_after(kSecondNs);
}

INSTANTIATE_TEST_SUITE_P(Simulation, SlowFirstFetchTest, testing::Values(0, 4));

TEST_F(RestartTest, TheGroupResumesIfTheFirstPrimaryCrashesBeforeTheShortestLogIsDiscarded) {
  start_group({.log_bytes = 1 << 20});
  for (const NodeIndex node : {2, 1, 0}) {
    stop_node(node);
    run_rounds(6);
  }
  world_.links[0][1].is_bulk_stalled = true;
  world_.links[0][2].is_stream_stalled = true;
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  run_rounds(12);
  ASSERT_THAT(get_status(1).reason, testing::StartsWith("fetching"));
  ASSERT_THAT(get_status(2).reason, testing::Not(testing::StartsWith("fetching")));
  get_process(0).crash();
  world_.scheduler.run_for(3 * kSecondNs);
  ASSERT_TRUE(wait_for_new_commit()) << world_.describe_nodes();
  world_.links = {};
  world_.start_process(0);
  wait_for_protection(world_);
}

TEST(SimulationStarts, KeepEveryPromise) {
  for (std::uint64_t seed = kFirstStartSeed; seed < kFirstStartSeed + 20; ++seed)
    EXPECT_EQ(run_seed(seed).violation, "") << "seed " << seed;
}

// The link task copies a first batch with the largest rule set for that long.
TEST_F(RestartTest, ASlowFirstBatchCausesNoTakeover) {
  world_.start({});
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node, /*bootstrap=*/true);
  get_process(0).stall_tasks("replay", 15 * kMillisecondNs);  // It encodes that batch.
  const log::BatchLog& log = get_process(0).get_components().log;
  for (int step = 0; step < 100'000 && log.get_last_batch() == 0; ++step)
    world_.scheduler.run_for(5 * kMicrosecondNs);
  ASSERT_EQ(log.get_last_batch(), 1);
  get_process(0).stall_tasks("link", 200 * kMillisecondNs);
  wait_for_protection(world_);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), 1U);
}

// Whether the primary stops too.
class StopDuringFetchTest : public RestartTest, public testing::WithParamInterface<bool> {};

TEST_P(StopDuringFetchTest, NeedsNoSecondRecovery) {
  start_group({.log_bytes = 1 << 20});
  for (const NodeIndex node : {1, 2}) restart_node(node);
  run_rounds(4);
  get_process(0).stall_tasks("bulk", 700 * kMillisecondNs);
  ASSERT_EQ(get_process(1).request_recover(), std::nullopt);
  run_rounds(2);
  for (const NodeIndex node : {1, 2}) ASSERT_THAT(get_status(node).reason, testing::StartsWith("fetching"));
  const auto nodes = GetParam() ? std::vector<NodeIndex>{0, 1, 2} : std::vector<NodeIndex>{1, 2};
  for (const NodeIndex node : nodes) get_process(node).stop_cleanly();
  run_rounds(20);
  for (const NodeIndex node : nodes) wait_for_exit(world_, node);
  for (const NodeIndex node : nodes) world_.start_process(node);
  wait_for_protection(world_);
}

INSTANTIATE_TEST_SUITE_P(Simulation, StopDuringFetchTest, testing::Bool());

// Nothing confirms the disks of nodes 0 and 1. They may be backups of another history with the same length.
TEST_F(RestartTest, ARecoveryExtendsNoLogButItsWinners) {
  start_group();
  for (const NodeIndex node : {0, 1, 2}) get_process(node).stop_cleanly();
  for (const NodeIndex node : {0, 1, 2}) wait_for_exit(world_, node);
  for (const NodeIndex node : {0, 1}) {
    world_.machines[node].disk = world_.machines[2].disk;
    ASSERT_EQ(world_.machines[node].disk.erase("clean-stop"), 1);
  }
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  run_rounds(4);
  ASSERT_EQ(get_status(0).position, get_status(2).position);
  const std::uint64_t fetch_count = world_.fetch_counts[2];
  ASSERT_EQ(get_process(0).call_member([](group::Member& member) { return member.request_recover(0); }),
            std::nullopt);
  wait_for_protection(world_);
  ASSERT_TRUE(get_status(0).is_serving);
  EXPECT_EQ(world_.fetch_counts[2], fetch_count + 1);
}

// Node 0 wins recoveries without reaching the fence, so its peers take high incarnation numbers. Then they
// forget those, and recover without it.
TEST_F(RestartTest, WinnerOfAForgottenRecoveryRejoins) {
  start_group();
  const auto recover_replicas = [&] {
    for (const NodeIndex node : {1, 2}) get_process(node).crash();
    for (const NodeIndex node : {1, 2}) world_.start_process(node);
    run_rounds(2);
    RunResult result;
    ASSERT_EQ(request_recovery(world_, get_process(1), result), std::nullopt);
    run_rounds(2);
  };
  world_.handle_transition = [&](NodeIndex) { get_process(0).stall_tasks("replay", 5 * kRoundNs); };
  for (int count = 0; count < 3; ++count) recover_replicas();
  world_.handle_transition = [](NodeIndex) {};
  const Epoch forgotten_epoch = get_status(0).adopted_epoch;
  world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
  recover_replicas();
  ASSERT_TRUE(wait_for_new_commit());
  ASSERT_LT(get_status(1).adopted_epoch, forgotten_epoch);
  world_.links = {};
  wait_for_protection(world_);
  EXPECT_EQ(get_status(0).role, group::Role::kReplica);
}

}  // namespace
}  // namespace ftnat::simulation

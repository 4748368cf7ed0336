// The durable batch: synced on two disks, however slow they are.
#include "tests/simulation/member_fixture.h"
#include "tests/simulation/service_checker.h"

namespace ftnat::simulation {
namespace {

using testing::HasSubstr;

class DurabilityTest : public MemberTest {
 protected:
  ObservedHost& get_host(NodeIndex node) { return get_process(node).get_host(); }
  void run_ms(std::int64_t duration_ms) { world_.scheduler.run_for(convert_ms_to_ns(duration_ms)); }
  [[nodiscard]] std::size_t count_disks_with(BatchIndex batch) const {
    return std::ranges::count_if(world_.machines, [&](const Machine& machine) {
      return machine.process && machine.process->get_host().get_synced_batch() >= batch;
    });
  }
  // Reloads on node 0, and returns the command's error.
  Process::Refusal run_reload(std::uint16_t denied_port_count) {
    std::optional<Process::Refusal> result;
    get_process(0).change_settings(create_nat_settings(denied_port_count),
                                   [&](const Process::Refusal& refusal) { result.emplace(refusal); });
    world_.run_until([&] { return result.has_value(); }, 15 * kSecondNs);
    return result.value_or("the reload does not end");
  }
  // Runs for duration_ms, during which the durable batch of `node` must advance and be on disk_count disks.
  void expect_progress(NodeIndex node, std::int64_t duration_ms, std::size_t disk_count) {
    const BatchIndex committed_batch = get_status(node).committed_batch;
    for (std::int64_t elapsed_ms = 0; elapsed_ms < duration_ms; ++elapsed_ms) {
      run_ms(1);
      ASSERT_GE(count_disks_with(get_host(node).get_durable_batch()), disk_count);
    }
    EXPECT_GT(get_host(node).get_durable_batch(), committed_batch);
  }
};

TEST_F(DurabilityTest, OneStalledDiskDelaysNothingAndIsReported) {
  start_group();
  get_process(0).stall_disk(2000 * kMillisecondNs);
  for (NodeIndex node = 0; node < kGroupSize; ++node) expect_progress(node, 400, 2);
  EXPECT_EQ(get_status(0).reason, "the log is not being synced on the disk of node 0");
  EXPECT_FALSE(get_status(1).is_protected);
}

TEST_F(DurabilityTest, APrimaryWithoutHeartbeatsFromOneReplicaAndMessagesToTheOtherIsReplaced) {
  start_group({.log_bytes = 1 << 20});
  world_.links[1][0].drops_datagrams = true;
  world_.links[0][2].is_stream_stalled = true;
  run_ms(700);
  ASSERT_NE(world_.find_primary(), nullptr);
  for (int round = 0; round < 5; ++round) expect_progress(world_.find_primary()->get_node(), 200, 2);
}

// The node whose disk fails, whether the link to node 2 passes heartbeats, and wait_for_disk.
class UnreachableDiskTest : public DurabilityTest,
                            public testing::WithParamInterface<std::tuple<NodeIndex, bool, bool>> {};

TEST_P(UnreachableDiskTest, ThePrimaryHandsOverToANodeThatReachesIt) {
  const auto [node, passes_heartbeats, waits_for_disk] = GetParam();
  start_group({.log_bytes = 1 << 20, .waits_for_disk = waits_for_disk});
  const std::size_t epoch_count = world_.log_checker.get_epoch_count();
  get_process(node).fail_disk(EIO, 100, 10 * kSecondNs);
  world_.links[0][2] = world_.links[2][0] = {.is_cut = !passes_heartbeats, .is_stream_stalled = true};
  run_ms(800);
  for (int round = 0; round < 10; ++round) expect_progress(1, 200, 2);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), epoch_count + 1);
}

INSTANTIATE_TEST_SUITE_P(Simulation, UnreachableDiskTest,
                         testing::Combine(testing::Values(0, 1), testing::Bool(), testing::Bool()));

// The parameter is the node whose disk fails.
class ThrottledDiskTest : public DurabilityTest, public testing::WithParamInterface<NodeIndex> {};

TEST_P(ThrottledDiskTest, ThePrimaryHandsOverToANodeThatReachesItInTime) {
  start_group({.log_bytes = 1 << 20});
  const std::size_t epoch_count = world_.log_checker.get_epoch_count();
  get_process(GetParam()).fail_disk(EIO, 100, 10 * kSecondNs);
  world_.links[0][2].byte_ns = 20 * kMicrosecondNs;
  run_ms(2000);
  for (int round = 0; round < 10; ++round) expect_progress(1, 200, 2);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), epoch_count + 1);
}

TEST_P(ThrottledDiskTest, AConstantDelayCausesNoHandover) {
  start_group({.log_bytes = 1 << 20});
  world_.links[0][2].extra_delay_ns = 10 * kMillisecondNs;
  run_ms(500);
  const std::size_t epoch_count = world_.log_checker.get_epoch_count();
  get_process(GetParam()).fail_disk(EIO, 100, 10 * kSecondNs);
  run_ms(3000);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), epoch_count);
}

INSTANTIATE_TEST_SUITE_P(Simulation, ThrottledDiskTest, testing::Values(0, 1));

TEST_F(DurabilityTest, AFailedDiskAndAReplicaThatNoLogReachesCauseNoHandover) {
  start_group({.log_bytes = 1 << 20});
  const std::size_t epoch_count = world_.log_checker.get_epoch_count();
  get_process(0).fail_disk(EIO, 100, 10 * kSecondNs);
  world_.change_links(2, false, true, [](Link& link) { link.max_message_bytes = 1200; });
  run_ms(3000);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), epoch_count);
}

TEST_F(DurabilityTest, AFailedDiskAndACrashedReplicaCauseNoHandover) {
  start_group({.log_bytes = 1 << 20});
  const std::size_t epoch_count = world_.log_checker.get_epoch_count();
  get_process(0).fail_disk(EIO, 100, 10 * kSecondNs);
  run_ms(600);
  get_process(2).crash();
  run_ms(2000);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), epoch_count);
}

TEST_F(DurabilityTest, StandsStillUntilTwoDisksWorkAgain) {
  start_group();
  for (const NodeIndex node : {0, 2}) get_process(node).stall_disk(2000 * kMillisecondNs);
  const BatchIndex durable_batch = std::max(get_host(0).get_synced_batch(), get_host(2).get_synced_batch());
  run_ms(360);
  EXPECT_EQ(get_host(0).get_durable_batch(), durable_batch);
  run_ms(150);
  EXPECT_THAT(get_status(0).reason, HasSubstr("the disk of node 0 and node 2"));
  run_ms(300);
  EXPECT_EQ(get_host(0).get_durable_batch(), durable_batch);

  get_process(1).stall_disk(1200 * kMillisecondNs);
  run_ms(510);
  EXPECT_THAT(get_status(0).reason, HasSubstr("node 0 and node 1 and node 2"));
  EXPECT_EQ(get_host(0).get_durable_batch(), durable_batch);

  wait_for_protection(world_);
  run_ms(200);
  expect_progress(0, 300, 2);
}

TEST_F(DurabilityTest, FollowsSlowDisks) {
  start_group({.log_bytes = 1 << 20});
  world_.sync_delay_ns = 700 * kMillisecondNs;
  expect_progress(0, 3000, 2);
}

TEST_F(DurabilityTest, ThreeFullDisksCostNoPacket) {
  constexpr std::uint64_t kReserveBytes = 60'000;
  start_group({.log_bytes = 1 << 20, .waits_for_disk = true});
  ServiceChecker checker(world_);
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).get_disk().fill_disk(kReserveBytes);
  const storage::DiskLogWriter& disk_log = get_process(0).get_components().disk_writer.get_log();
  ASSERT_TRUE(
      world_.run_until([&] { return disk_log.get_total_bytes() > 3 * kReserveBytes; }, 20 * kSecondNs));
  checker.check_cost(0, {.delay_ns = kRoundNs});
  expect_progress(0, 50, 2);
}

// The parameter is the node that stops.
class StopDuringSyncTest : public DurabilityTest, public testing::WithParamInterface<NodeIndex> {};

TEST_P(StopDuringSyncTest, FramesThatWaitForDisksLeave) {
  start_group({.log_bytes = 1 << 20, .steering = SteeringMode::kSpread, .waits_for_disk = true});
  run_ms(1000);
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).stall_disk(550 * kMillisecondNs);
  const PacketId first_id = world_.packet_checker.get_next_packet_id();
  run_ms(80);
  world_.is_traffic_paused = true;
  const MonotonicNs stop_ns = world_.scheduler.get_time_ns();
  get_process(GetParam()).stop_cleanly();
  wait_for_exit(world_, GetParam());
  int late_count = 0;
  for (PacketId id = first_id; id < world_.packet_checker.get_next_packet_id(); ++id) {
    const PacketOutcome& outcome = world_.packet_checker.get_outcome(id);
    late_count += outcome.node == GetParam() && outcome.end_ns != kNeverNs &&
                  outcome.end_ns > stop_ns + 450 * kMillisecondNs;
  }
  EXPECT_GT(late_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Simulation, StopDuringSyncTest, testing::Values(0, 1));

TEST_F(DurabilityTest, AReloadReturnsOnceTwoSlowDisksHaveIt) {
  start_group({.log_bytes = 1 << 20});
  world_.sync_delay_ns = 2 * kSecondNs;
  EXPECT_EQ(run_reload(1), std::nullopt);
  EXPECT_GE(count_disks_with(get_process(0).get_components().state.get_policy().get_batch()), 2);
}

TEST_F(DurabilityTest, AReloadWithOneWorkingDiskTakesEffectAndFails) {
  start_group({.packet_interval_ns = kRoundNs});
  for (const NodeIndex node : {1, 2}) get_process(node).fail_disk(EIO, 100, 20 * kSecondNs);
  EXPECT_THAT(run_reload(1).value_or(""), HasSubstr("in force, but not durable"));
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    EXPECT_EQ(get_process(node).get_components().state.get_policy().get_settings(), create_nat_settings(1));
}

TEST_F(DurabilityTest, WaitForDiskPassesSteadyPacketsAfterAReloadThatIsNotDurable) {
  start_group({.packet_interval_ns = 200 * kMicrosecondNs, .log_bytes = 1 << 20, .waits_for_disk = true});
  for (const NodeIndex node : {1, 2}) get_process(node).stall_disk(kSecondNs);
  get_process(0).change_settings(create_nat_settings(1), [](const Process::Refusal&) {});
  const auto has_reloaded = [&](const Machine& machine) {
    return machine.process->get_components().state.get_policy().get_settings() == create_nat_settings(1);
  };
  ASSERT_TRUE(world_.run_until([&] { return std::ranges::all_of(world_.machines, has_reloaded); }, kSecondNs,
                               kMillisecondNs));
  run_ms(2);
  const std::uint64_t emitted_count = world_.packet_checker.get_emitted_count();
  run_ms(30);
  EXPECT_GT(world_.packet_checker.get_emitted_count(), emitted_count);
}

// The replicas get the two reloads in one increment, and replay neither.
TEST_F(DurabilityTest, AColdReplicaKnowsTheLimitsThatUnsyncedReloadsReplaced) {
  start_group({.packet_interval_ns = 200 * kMicrosecondNs,
               .min_replay_ns = kMillisecondNs,
               .max_replay_ns = 2 * kMillisecondNs,
               .log_bytes = 8 << 20,
               .waits_for_disk = true});
  wait_for_protection(world_);
  run_ms(500);
  for (const NodeIndex node : {1, 2}) get_process(node).stall_disk(5 * kSecondNs);
  for (const std::uint16_t mtu : {1400, 1450}) {
    nat::NatSettings settings = create_nat_settings(0);
    settings.outside_mtu = mtu;
    get_process(0).change_settings(settings, [](const Process::Refusal&) {});
    run_ms(5);
  }
  run_ms(500);
  const auto get_replaced_mtus = [&](NodeIndex node) {
    const auto policy = get_process(node).get_components().state.share_policy();
    std::vector<std::uint16_t> mtus = {policy->get_settings().outside_mtu};
    for (const nat::ReplacedLimits& limits :
         policy->find_limits_replaced_after(get_host(0).get_durable_batch())
             .value_or(std::span<const nat::ReplacedLimits>()))
      mtus.push_back(limits.egress_mtus[0]);
    return mtus;
  };
  for (const NodeIndex node : {0, 1, 2})
    EXPECT_THAT(get_replaced_mtus(node), testing::ElementsAre(1450, 1500, 1400));
}

TEST_F(DurabilityTest, NodesIgnoreTheirSyncIntervalWhileAPeerHasWaitForDisk) {
  world_.is_traffic_paused = true;
  world_.start({.log_bytes = 4 << 20, .disk_sync_interval_ms = 1000});
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node, /*bootstrap=*/true);
  run_ms(3000);
  get_process(2).stop_cleanly();
  wait_for_exit(world_, 2);
  world_.settings.waits_for_disk = true;
  world_.start_process(2);
  world_.settings.waits_for_disk = false;
  run_ms(1500);
  for (int round = 0; round < 10; ++round) expect_progress(2, 200, 2);
  EXPECT_TRUE(get_status(2).is_protected) << world_.describe_nodes();
}

TEST_F(DurabilityTest, ARestartedNodeLearnsTheDurableBatchWhileTwoDisksFail) {
  start_group({.log_bytes = 4 << 20, .waits_for_disk = true});
  for (const NodeIndex node : {1, 2}) get_process(node).fail_disk(EIO, 100, 5 * kSecondNs);
  run_ms(100);
  get_process(2).crash();
  world_.machines[2].disk.clear();
  world_.start_process(2);
  get_process(2).fail_disk(EIO, 100, 5 * kSecondNs);
  ASSERT_TRUE(world_.run_until([&] { return get_status(2).role == group::Role::kReplica; }, kSecondNs));
  run_ms(10);
  EXPECT_GT(get_host(0).get_durable_batch(), BatchIndex{0});
  EXPECT_EQ(get_host(2).get_durable_batch(), get_host(0).get_durable_batch());
}

TEST_F(DurabilityTest, WaitForDiskWithdrawsANodeUntilItsFetchedStateIsDurable) {
  start_group({.log_bytes = 1 << 20, .waits_for_disk = true});
  for (const NodeIndex node : {0, 1}) get_process(node).stall_disk(3 * kSecondNs);
  run_ms(100);
  restart_node(2);
  ASSERT_TRUE(world_.run_until([&] { return get_status(2).role == group::Role::kReplica; }, kSecondNs));
  for (int step = 0; step < 100; ++step) {
    run_ms(10);
    ASSERT_EQ(get_status(2).health, Health::kWithdrawn);
    ASSERT_NE(get_status(2).role, group::Role::kPrimary);
  }
  EXPECT_TRUE(world_.run_until([&] { return get_status(2).is_protected; }, 5 * kSecondNs));
}

TEST_F(DurabilityTest, WaitForDiskReportsADiskWhoseLagDoesNotFitTheHoldLimitTwice) {
  start_group({.log_bytes = 1 << 20, .waits_for_disk = true});
  get_process(1).stall_disk(kSecondNs);
  run_ms(375);
  EXPECT_EQ(get_status(0).reason, "the log is not being synced on the disk of node 1");
}

// The LogChecker throws if the recovery loses a batch on which an emitted packet depends.
TEST_F(DurabilityTest, WaitForDiskSurvivesARecoveryWithoutTheFastestDisk) {
  start_group({.log_bytes = 1 << 20, .waits_for_disk = true});
  for (const NodeIndex node : {1, 2}) get_process(node).stall_disk(kSecondNs);
  run_ms(100);
  get_process(0).crash();
  for (const NodeIndex node : {1, 2}) restart_node(node);
  run_rounds(4);
  RunResult result;
  ASSERT_EQ(request_recovery(world_, get_process(1), result, Loss::kUnusedBatches), std::nullopt);
  const std::uint64_t emitted_count = world_.packet_checker.get_emitted_count();
  EXPECT_TRUE(
      world_.run_until([&] { return world_.packet_checker.get_emitted_count() > emitted_count; }, kSecondNs));
}

TEST_F(DurabilityTest, AStalledLogWriterOfThePrimaryDoesNotStopServiceWithWaitForDisk) {
  start_group({.log_bytes = 1 << 20, .waits_for_disk = true});
  ServiceChecker checker(world_);
  get_process(0).stall_tasks("disk-log", 2 * kSecondNs);
  run_ms(2000);
  checker.check_cost(0, {.delay_ns = kRoundNs});
}

// The log evicts committed batches that no disk has released yet.
TEST_F(DurabilityTest, FailingDisksLoseNoCountWithWaitForDisk) {
  start_group({.packet_interval_ns = 500 * kMicrosecondNs,
               .log_bytes = 32 << 10,
               .steering = SteeringMode::kSpread,
               .waits_for_disk = true});
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    get_process(node).fail_disk(EIO, 100, 400 * kMillisecondNs);
  world_.links[1][0].is_stream_stalled = true;
  run_ms(400);
  get_process(1).get_network().reset_connection(0);
  world_.links = {};
  wait_for_protection(world_);
  check_traffic_counts(world_);
}

// The snapshot that covers the gap cannot start when the log resumes, because replay is behind.
TEST_F(DurabilityTest, AGapIsRepairedAsSoonAsReplayHasPassedIt) {
  start_group();
  Process& process = get_process(1);
  const storage::DiskLogWriter& disk_log = process.get_components().disk_writer.get_log();
  process.fail_disk(EIO, 100, kRoundNs);
  run_rounds(1);
  ASSERT_TRUE(disk_log.is_paused());
  const BatchIndex discarded_batch = get_status(1).committed_batch;
  const auto stall_replay_until_resumed = [&] {
    process.stall_tasks("replay", kRoundNs);
    return !disk_log.is_paused();
  };
  ASSERT_TRUE(world_.run_until(stall_replay_until_resumed, kSecondNs));
  run_rounds(3);
  EXPECT_GT(get_host(1).get_synced_batch(), discarded_batch);
}

TEST_F(DurabilityTest, APauseOfAllNodesIsNotADiskFailure) {
  start_group();
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).pause(800 * kMillisecondNs);
  expect_progress(0, 1200, 2);
}

TEST_F(DurabilityTest, SurvivesATakeover) {
  start_group();
  const auto [min_batch, max_batch] =
      std::minmax({get_host(1).get_durable_batch(), get_host(2).get_durable_batch()});
  ASSERT_GT(min_batch, 0);
  get_process(0).crash();
  run_rounds(2);
  const NodeIndex winner = get_status(1).is_serving ? 1 : 2;  // Either may have the longer log.
  ASSERT_TRUE(get_status(winner).is_serving);
  EXPECT_GE(get_host(winner).get_durable_batch(), max_batch);
  run_ms(200);
  expect_progress(winner, 300, 2);
}

// A node that has just fetched the state reports no synced batch until its first snapshot is on its disk.
TEST_F(DurabilityTest, WaitsForTheSecondSurvivorsDiskAfterACrash) {
  start_group();
  get_process(2).stall_disk(2000 * kMillisecondNs);
  run_ms(600);
  get_process(0).crash();
  ASSERT_TRUE(world_.run_until([&] { return world_.find_primary() != nullptr; }, 2 * kRoundNs));
  const BatchIndex durable_batch = get_host(1).get_durable_batch();
  run_ms(1300);
  EXPECT_EQ(get_host(1).get_durable_batch(), durable_batch);
  run_ms(400);
  expect_progress(1, 50, 2);
}

// The recovered log is shorter than that of node 0, whose reports must not count.
TEST_F(DurabilityTest, IgnoresTheDiskOfAnAbandonedLog) {
  start_group();
  for (const NodeIndex node : {1, 2}) get_process(node).stall_disk(400 * kMillisecondNs);
  run_ms(390);
  world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
  for (const NodeIndex node : {1, 2}) restart_node(node);
  run_rounds(4);
  RunResult result;
  request_recovery(world_, get_process(1), result);
  ASSERT_TRUE(world_.run_until([&] { return world_.find_primary() != nullptr; }, 10 * kRoundNs));
  const NodeIndex primary = world_.find_primary()->get_node();
  const NodeIndex replica = kGroupSize - primary;
  get_process(replica).stall_disk(400 * kMillisecondNs);
  get_process(0).stall_disk(400 * kMillisecondNs);
  ASSERT_GT(get_host(0).get_synced_batch(), get_status(primary).committed_batch);
  world_.links = {};
  run_ms(300);
  EXPECT_LE(get_host(primary).get_durable_batch(), get_host(replica).get_synced_batch());
}

TEST_F(DurabilityTest, AnUnreplicatedNodeUsesItsOwnDisk) {
  world_.start({.packet_interval_ns = 1000 * kRoundNs, .is_replicated = false});

  world_.start_process(0);
  expect_progress(0, 300, 1);
}

}  // namespace
}  // namespace ftnat::simulation

// After a power loss, a replica keeps its loaded rows and its files if its log is a prefix of the recovered
// one, and otherwise fetches a snapshot.
#include "tests/mutants/mutant_switch.h"
#include "tests/simulation/history_fixture.h"

namespace ftnat::simulation {
namespace {

using testing::ElementsAre;

class LogTailTest : public HistoryTest {
 protected:
  void start_observed_group() { start_group({.has_run_records = true, .has_true_wall_clocks = true}); }

  // Node 0 then has the longest log, and node 2 the shortest.
  void cut_power() {
    for (const NodeIndex node : {2, 1}) {
      get_process(node).stall_disk(10 * kSecondNs);
      world_.scheduler.run_for(50 * kMillisecondNs);
    }
    restart_group();
    ASSERT_GT(get_last_batch(0), get_last_batch(1));
    ASSERT_GT(get_last_batch(1), get_last_batch(2));
  }
  void restart_group() {
    crash_nodes({0, 1, 2});
    for (const NodeIndex node : {0, 1, 2}) world_.reboot_machine(node);
    start_nodes({0, 1, 2});
    world_.fetch_counts = world_.tail_fetch_counts = {};
  }
  void request_recovery_on_node_0() {
    world_.log_checker.allow_loss(Loss::kConnections, world_.scheduler.get_time_ns() + 10 * kSecondNs);
    ASSERT_EQ(get_process(0).request_recover(), std::nullopt);
  }
  BatchIndex get_last_batch(NodeIndex node) {
    return get_process(node).get_components().log.get_last_batch();
  }
  std::uint64_t count_discarded_states(NodeIndex node) {
    return get_process(node).get_components().follower.state.get_reset_count();
  }
  MonotonicNs get_snapshot_time_ns(NodeIndex node) {
    return get_process(node).get_components().disk_writer.get_last_snapshot_ns();
  }

  // Node 1's disk leaves out the counts. Returns the violation, if any.
  std::string recover_with_other_counts() {
    start_observed_group();
    get_process(1).get_disk().fill_disk(1 << 20);
    run_rounds(10);
    cut_power();
    request_recovery_on_node_0();
    wait_for_protection(world_);
    EXPECT_THAT(world_.tail_fetch_counts, ElementsAre(0, 1, 1));
    try {
      check_equal_counters(world_);
    } catch (const Violation& violation) {
      return violation.what();
    }
    return "";
  }

  // The group starts twice from the same clean stop, and so uses one epoch twice. Node 1 then has the disk of
  // the first run, whose last position is also in the log of the second.
  void recover_beside_disk_of_other_run() {
    start_unobserved_group();
    stop_nodes({2, 1, 0});
    const Epoch fence_epoch = world_.far_end.fence_epoch;
    const std::array disks = {world_.machines[0].disk, world_.machines[1].disk, world_.machines[2].disk};
    DiskImage first_disk;
    for (const MonotonicNs duration_ns : {200 * kMillisecondNs, 500 * kMillisecondNs}) {
      first_disk = world_.machines[1].disk;
      world_.far_end.fence_epoch = fence_epoch;
      for (const NodeIndex node : {0, 1, 2}) world_.machines[node].disk = disks[node];
      start_nodes({0, 1, 2});
      ASSERT_TRUE(wait_until_protected());
      world_.scheduler.run_for(duration_ns);
      crash_nodes({0, 1, 2});
    }
    world_.machines[1].disk = first_disk;
    start_nodes({0, 1, 2});
    const auto get_position = [this](NodeIndex node) {
      return get_process(node).get_components().log.get_position();
    };
    ASSERT_EQ(get_position(1).epoch, get_position(0).epoch);
    ASSERT_LT(get_position(1).batch, get_position(0).batch);
    recover_on(0, 0);
    ASSERT_TRUE(wait_until_protected());
  }
};

TEST_F(LogTailTest, ReplicasWithShorterLogsFetchNoSnapshot) {
  start_observed_group();
  cut_power();
  request_recovery_on_node_0();
  wait_for_protection(world_);
  EXPECT_THAT(world_.tail_fetch_counts, ElementsAre(0, 1, 1));
  EXPECT_THAT(world_.fetch_counts, ElementsAre(0, 0, 0));
  // They can take over.
  crash_nodes({0});
  start_nodes({0});
  wait_for_protection(world_);
  check_equal_counters(world_);
}

TEST_F(LogTailTest, AReplicaTakesThePrimarysCounters) { EXPECT_EQ(recover_with_other_counts(), ""); }

TEST_F(LogTailTest, TheLoadedCountersWouldDiffer) {
  const mutants::ScopedMutant mutant("keep_loaded_counters");
  EXPECT_THAT(recover_with_other_counts(), testing::StartsWith("P2"));
}

TEST_F(LogTailTest, TheRecoveryIsOnAReplicasDiskBeforeItsNextSnapshot) {
  start_observed_group();
  cut_power();
  const BatchIndex origin_batch = get_last_batch(0);
  request_recovery_on_node_0();
  ASSERT_TRUE(world_.run_until([&] { return get_process(2).get_host().get_synced_batch() > origin_batch; },
                               kSecondNs, 10 * kMicrosecondNs));
  ASSERT_EQ(get_snapshot_time_ns(2), 0);
  restart_group();
  EXPECT_GT(get_last_batch(2), origin_batch);
  EXPECT_EQ(get_history(2).recovery_count, 1);
  EXPECT_FALSE(get_process(2).get_components().disk_store.is_damaged());
}

// Its disk could be a rolled-back volume.
TEST_F(LogTailTest, TheRunRecordVerifiesNoDiskThatLacksTheRecovery) {
  start_observed_group();
  cut_power();
  get_process(2).stall_disk(kSecondNs);
  request_recovery_on_node_0();
  ASSERT_TRUE(world_.run_until([&] { return get_process(2).get_host().has_committed_state(); }, kSecondNs));
  run_rounds(4);
  EXPECT_EQ(world_.tail_fetch_counts[2], 1);
  EXPECT_EQ(get_process(2).get_run_record()->is_verified, 0);
  wait_for_protection(world_);
  world_.scheduler.run_for(kSecondNs);
  EXPECT_EQ(get_process(2).get_run_record()->is_verified, 1);
}

TEST_F(LogTailTest, AReplicaThatIsAheadOfTheChosenSourceFetchesASnapshot) {
  start_observed_group();
  cut_power();
  EXPECT_EQ(recover_on(1, 1), 1);
  wait_for_protection(world_);
  EXPECT_THAT(world_.tail_fetch_counts, ElementsAre(0, 0, 1));
  EXPECT_THAT(world_.fetch_counts, ElementsAre(1, 0, 0));
}

TEST_F(LogTailTest, AReplicaThatIsBehindThePrimarysLogFilesFetchesASnapshot) {
  start_observed_group();
  get_process(2).stall_disk(10 * kSecondNs);
  world_.scheduler.run_for(3 * kSecondNs);
  cut_power();
  request_recovery_on_node_0();
  wait_for_protection(world_);
  EXPECT_THAT(world_.fetch_counts, ElementsAre(0, 0, 1));
}

TEST_F(LogTailTest, AReplicaThatLacksAPolicyFetchesASnapshot) {
  start_observed_group();
  get_process(2).stall_disk(10 * kSecondNs);
  RunResult result;
  start_reload(world_, get_process(0), result);
  ASSERT_TRUE(world_.run_until([&] { return result.operation_count == 1; }, kSecondNs));
  cut_power();
  request_recovery_on_node_0();
  wait_for_protection(world_);
  EXPECT_THAT(world_.fetch_counts, ElementsAre(0, 0, 1));
}

TEST_F(LogTailTest, ReplicasFetchASnapshotIfThePrimarySendsNoTail) {
  start_observed_group();
  cut_power();
  get_process(0).stall_tasks("tail-serve", 10 * kSecondNs);
  request_recovery_on_node_0();
  wait_for_protection(world_);
  EXPECT_THAT(world_.fetch_counts, ElementsAre(0, 1, 1));
}

TEST_F(LogTailTest, AReplicaDoesNotWaitForEverForTheBatchOfACrashedPrimary) {
  start_observed_group();
  cut_power();
  world_.handle_transition = [this](NodeIndex node) {
    if (node == 2) world_.scheduler.schedule(0, [this] { crash_nodes({0}); });
  };
  get_process(0).stall_tasks("replay", kSecondNs);
  request_recovery_on_node_0();
  const auto get_state_status = [this] { return get_process(2).get_host().get_state_status(); };
  ASSERT_TRUE(
      world_.run_until([&] { return get_state_status() == group::StateStatus::kLoading; }, kSecondNs));
  EXPECT_TRUE(
      world_.run_until([&] { return get_state_status() == group::StateStatus::kMissing; }, 4 * kSecondNs));
}

TEST_F(LogTailTest, AnEqualPositionOfAnotherRunIsNoPrefix) {
  recover_beside_disk_of_other_run();
  EXPECT_EQ(count_discarded_states(1), 1);
  EXPECT_EQ(count_discarded_states(2), 0);
}

TEST_F(LogTailTest, ThePositionAloneWouldJoinTwoRuns) {
  const mutants::ScopedMutant mutant("continue_log_by_position");
  recover_beside_disk_of_other_run();
  EXPECT_EQ(count_discarded_states(1), 0);
}

TEST(TailFaults, KeepEveryPromise) {
  constexpr std::uint64_t kSeedCount = 30;
  std::uint64_t tail_fetch_count = 0;
  for (std::uint64_t seed = kFirstTailSeed; seed < kFirstTailSeed + kSeedCount; ++seed) {
    const RunResult result = run_seed(seed, {}, TraceLevel::kNone, /*has_ipv6=*/seed % 2 == 0);
    EXPECT_EQ(result.violation, "") << "seed " << seed;
    tail_fetch_count += result.tail_fetch_count;
  }
  EXPECT_GT(tail_fetch_count, kSeedCount);
}

}  // namespace
}  // namespace ftnat::simulation

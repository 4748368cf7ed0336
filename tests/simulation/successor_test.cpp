#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

using SuccessorTest = MemberTest;

TEST_F(SuccessorTest, AStoppingPrimaryServesUntilItHasPassedOverAStalledColdReplica) {
  start_group({.min_replay_ns = kMillisecondNs, .max_replay_ns = 2 * kMillisecondNs, .log_bytes = 4 << 20});
  wait_for_protection(world_);
  get_process(1).stall_tasks("replay", 60 * kSecondNs);
  get_process(0).stop_cleanly();
  for (int interval = 0; interval < 50; ++interval) {
    const std::uint64_t emitted_count = world_.packet_checker.get_emitted_count();
    world_.scheduler.run_for(100 * kMillisecondNs);
    ASSERT_GT(world_.packet_checker.get_emitted_count(), emitted_count) << interval;
  }
  EXPECT_TRUE(get_status(2).is_serving);
}

TEST_F(SuccessorTest, AStopEndsAlthoughNoTargetAnswers) {
  start_group({.min_replay_ns = kMillisecondNs, .max_replay_ns = 2 * kMillisecondNs, .log_bytes = 8 << 20});
  wait_for_protection(world_);
  for (const NodeIndex node : {1, 2}) get_process(node).get_host().ignore_switchovers();
  get_process(0).stop_cleanly();
  EXPECT_TRUE(world_.run_until([&] { return !world_.machines[0].process; }, 8 * kSecondNs));
}

TEST_F(SuccessorTest, AStopEndsAlthoughEachAttemptIsAbandonedBeforeItsTimeout) {
  start_group({.min_replay_ns = kMillisecondNs, .max_replay_ns = 2 * kMillisecondNs, .log_bytes = 8 << 20});
  wait_for_protection(world_);
  for (const NodeIndex node : {1, 2}) get_process(node).get_host().ignore_switchovers();
  get_process(0).stop_cleanly();
  for (int second = 0; second < 11 && world_.machines[0].process; ++second) {
    get_process(1 + second % 2).get_port().drop_carrier(100 * kMillisecondNs);
    world_.scheduler.run_for(kSecondNs);
  }
  EXPECT_FALSE(world_.machines[0].process);
}

class DistantSuccessorTest : public MemberTest, public testing::WithParamInterface<NodeIndex> {};

TEST_P(DistantSuccessorTest, AColdReplicaTakesOverFromAStalledWorker) {
  start_group({.min_replay_ns = kMillisecondNs, .max_replay_ns = 2 * kMillisecondNs, .log_bytes = 8 << 20});
  // Gradually, since a step of over one election timeout causes an election.
  for (int step = 0; step < 30; ++step) {
    world_.change_links(GetParam(), true, true,
                        [&](Link& link) { link.extra_delay_ns = step * kMillisecondNs; });
    run_rounds(1);
  }
  run_rounds(60);
  wait_for_protection(world_);
  const NodeIndex primary = world_.find_primary()->get_node();
  get_process(primary).stall_tasks("worker", 10 * kSecondNs);
  const auto has_successor = [&] {
    return world_.find_primary() != nullptr && world_.find_primary()->get_node() != primary;
  };
  ASSERT_TRUE(world_.run_until(has_successor, 600 * kMillisecondNs)) << world_.describe_nodes();
  EXPECT_NE(world_.find_primary()->get_node(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(DistantNode, DistantSuccessorTest, testing::Values(0, 1, 2));

TEST_F(SuccessorTest, AColdReplicaTakesOverWhileASnapshotCutBlocksTheLog) {
  start_group({.min_replay_ns = kMillisecondNs, .max_replay_ns = 2 * kMillisecondNs, .log_bytes = 4 << 20});
  wait_for_protection(world_);
  // The callback runs under the lock that sealing needs.
  ASSERT_TRUE(get_process(0).get_components().writer.arm_cut([&](const recovery::StatePosition& /*cut*/) {
    EXPECT_TRUE(world_.run_until([&] { return get_status(1).is_serving || get_status(2).is_serving; },
                                 kWorkerStallTimeoutNs + 4 * kRoundNs))
        << world_.describe_nodes();
    EXPECT_FALSE(world_.run_until([&] { return world_.is_protected(); }, kSecondNs));
  }));
  wait_for_protection(world_);
}

TEST_F(SuccessorTest, AColdReplicaTakesOverFromAPrimaryThatIsMostlyPaused) {
  start_group({.min_replay_ns = kMillisecondNs, .max_replay_ns = 2 * kMillisecondNs, .log_bytes = 4 << 20});
  wait_for_protection(world_);
  for (const MonotonicNs period_ns : {40 * kMillisecondNs, 17 * kMillisecondNs}) {
    EXPECT_TRUE(get_status(0).is_serving);
    for (int count = 0; count < 15; ++count) {
      get_process(0).pause(15 * kMillisecondNs);
      world_.scheduler.run_for(period_ns);
    }
  }
  EXPECT_TRUE(get_status(1).is_serving || get_status(2).is_serving) << world_.describe_nodes();
}

}  // namespace
}  // namespace ftnat::simulation

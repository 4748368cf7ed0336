#include "tests/mutants/mutant_switch.h"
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

TEST_F(SuccessorTest, ASwitchoverContinuesIfTheLogOfItsColdTargetFillsDuringTheReplay) {
  constexpr MonotonicNs kReplayNs = 400 * kMillisecondNs;
  start_group({.min_replay_ns = kReplayNs, .max_replay_ns = kReplayNs});
  wait_for_protection(world_);
  ASSERT_EQ(get_process(0).request_switchover(1), std::nullopt);
  ASSERT_TRUE(world_.run_until([&] { return get_process(1).get_components().log.is_full(); }, kReplayNs));
  EXPECT_TRUE(world_.run_until([&] { return get_status(1).is_serving; }, kReplayNs))
      << world_.describe_nodes();
}

// The parameter is whether a primary is deposed or hands over.
class StalledWinnersTest : public MemberTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr MonotonicNs kStallNs = 250 * kMillisecondNs;

  // Every winner's replay stalls. Returns the number of winners until one serves.
  int count_winners() {
    start_group({.log_bytes = 4 << 20});
    int winner_count = 0;
    world_.handle_transition = [&](NodeIndex winner) {
      ++winner_count;
      get_process(winner).stall_tasks("replay", kStallNs);
    };
    const MonotonicNs start_ns = world_.scheduler.get_time_ns();
    if (GetParam()) {
      force_election(world_, 0);
    } else {
      EXPECT_EQ(get_process(0).request_switchover(1), std::nullopt);
    }
    EXPECT_TRUE(world_.run_until(
        [&] { return world_.log_checker.get_epoch_count() > 1 && world_.find_primary() != nullptr; },
        10 * kSecondNs));
    outage_ns_ = world_.scheduler.get_time_ns() - start_ns;
    world_.handle_transition = [](NodeIndex) {};
    RecordProperty("outage_ms", static_cast<int>(convert_to_whole_ms(outage_ns_)));
    RecordProperty("winner_count", winner_count);
    return winner_count;
  }

  MonotonicNs outage_ns_ = 0;
};

TEST_P(StalledWinnersTest, OnlyTheFirstIsReplaced) {
  EXPECT_EQ(count_winners(), 2);
  EXPECT_LT(outage_ns_, kStallNs + 100 * kMillisecondNs);
}

TEST_P(StalledWinnersTest, ReplacingEachOneProlongsTheOutage) {
  const mutants::ScopedMutant mutant("replace_every_stalled_winner");
  EXPECT_GT(count_winners(), 2);
}

INSTANTIATE_TEST_SUITE_P(IsDeposed, StalledWinnersTest, testing::Bool());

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

#include <gtest/gtest-spi.h>

#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

using LatentStallTest = MemberTest;

TEST_F(LatentStallTest, AColdReplicaWithStalledReplayIsNoProtection) {
  start_group({.min_replay_ns = kMillisecondNs, .max_replay_ns = 2 * kMillisecondNs, .log_bytes = 4 << 20});
  wait_for_protection(world_);
  get_process(1).stall_tasks("replay", kSecondNs);
  world_.scheduler.run_for(kWorkerStallTimeoutNs + 2 * kRoundNs);
  EXPECT_THAT(get_status(1).reason, testing::HasSubstr("the replay thread is stalled"));
  EXPECT_FALSE(get_status(0).is_protected);
  wait_for_protection(world_);
}

TEST_F(LatentStallTest, APrimaryThatCannotRunCommandsHandsOver) {
  start_group();
  for (const std::string name : {"operator", "bulk", "reset-scan"}) {
    wait_for_protection(world_);
    const NodeIndex stalled = world_.find_primary()->get_node();
    get_process(stalled).stall_tasks(name, 3 * kSecondNs);
    world_.scheduler.run_for(kWorkerStallTimeoutNs + kSecondNs + 4 * kRoundNs);
    const NodeIndex successor = world_.find_primary()->get_node();
    EXPECT_NE(successor, stalled);
    EXPECT_THAT(get_status(stalled).reason, testing::HasSubstr("the " + name + " thread is stalled"));
    EXPECT_NE(get_status(stalled).health, Health::kWithdrawn);
    EXPECT_FALSE(get_status(successor).is_protected);
  }
  wait_for_protection(world_);
}

// Each attempt stalls the scan at another point, until it is within its burst.
TEST_F(LatentStallTest, APrimaryWhoseResetScanStallsInItsBurstHandsOverWithoutAnElection) {
  start_group({.log_bytes = 4 << 20});
  constexpr MonotonicNs kStallNs = 2 * kSecondNs;
  for (int attempt = 0; attempt < 50; ++attempt) {
    Process& stalled = *world_.find_primary();
    node::NodeComponents& components = stalled.get_components();
    stalled.stall_tasks_at_any_step("reset-scan", kStallNs);
    for (int count = 0; count < 50; ++count) {
      components.reset_demoter.request_scan(1, {});
      world_.scheduler.run_for(kMillisecondNs);
    }
    const log::RunningBursts bursts(components.state.worker_gate);
    run_rounds(1);
    const bool is_in_burst = !bursts.have_ended();
    EXPECT_LE(measure_commit_delay(world_, kStallNs), 4 * kMillisecondNs);
    EXPECT_NE(world_.find_primary(), &stalled);
    wait_for_protection(world_);
    if (is_in_burst) return;
  }
  ADD_FAILURE() << "no scan has stalled within its burst";
}

// The handover needs the mutex that the thread holds. Each attempt stalls it at another point of a command.
TEST_F(LatentStallTest, ExpectedFailureAnOperatorThreadThatStallsInAnInputCostsAnElection) {
  start_group({.log_bytes = 4 << 20});
  constexpr MonotonicNs kStallNs = 2 * kSecondNs;
  constexpr MonotonicNs kMaxHandoverNs = 4 * kMillisecondNs;
  const auto measure_handover_ns = [&](bool has_command) {
    wait_for_protection(world_);
    Process& stalled = *world_.find_primary();
    if (has_command) {
      stalled.stall_tasks_at_any_step("operator", kStallNs);
      const packet::FlowKey key{.local_address = kInsidePrefix.address, .protocol = packet::Protocol::kUdp};
      stalled.get_components().operator_task.terminate_connections(
          std::vector<primary::ConnectionKey>(200, {key}));
    } else {
      stalled.stall_tasks("operator", kStallNs);
    }
    const MonotonicNs delay_ns = measure_commit_delay(world_, kStallNs);
    EXPECT_NE(world_.find_primary(), &stalled);
    return delay_ns;
  };
  EXPECT_LE(measure_handover_ns(/*has_command=*/false), kMaxHandoverNs);
  MonotonicNs delay_ns = 0;
  for (int attempt = 0; attempt < 50 && delay_ns <= kMaxHandoverNs; ++attempt)
    delay_ns = measure_handover_ns(/*has_command=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay_ns, kMaxHandoverNs), "delay_ns");
  wait_for_protection(world_);
}

// Each fetch stalls the streams at another point, until one of them has claimed a range of slots.
TEST_F(LatentStallTest, APrimaryWhoseStreamStallsInItsScanHandsOverAndTheFetchEnds) {
  start_group({.log_bytes = 4 << 20, .extra_stream_count = 2});
  constexpr MonotonicNs kStallNs = 5 * kSecondNs;
  for (int attempt = 0; attempt < 50; ++attempt) {
    const NodeIndex source = world_.find_primary()->get_node();
    const NodeIndex returning = (source + 1) % kGroupSize;
    const MonotonicNs end_ns = world_.scheduler.get_time_ns() + kStallNs;
    get_process(source).stall_tasks_at_any_step("bulk-stream", kStallNs);
    restart_node(returning);
    const auto has_fetched = [&] { return get_status(returning).role == group::Role::kReplica; };
    ASSERT_TRUE(world_.run_until(has_fetched, kStallNs - kSecondNs / 2)) << world_.describe_nodes();
    const bool was_blocked = get_status(source).role != group::Role::kPrimary;
    if (was_blocked) {
      EXPECT_THAT(get_status(source).reason, testing::HasSubstr("a bulk-stream thread is stalled"));
    }
    world_.scheduler.run_for(end_ns - world_.scheduler.get_time_ns());
    wait_for_protection(world_);
    if (was_blocked) return;
  }
  ADD_FAILURE() << "no stream has stalled within its range of slots";
}

// An idle link task stalls within its poll, so its first step afterwards began before the stall.
TEST_F(LatentStallTest, ANodeWhoseLeaseEndedDuringAPollGetsNoTraffic) {
  start_group({.steering = SteeringMode::kSpread});
  world_.is_traffic_paused = true;
  world_.scheduler.run_for(kSecondNs);
  const auto is_forwarder = [&] { return world_.far_end.update_forwarders().contains(2); };
  ASSERT_TRUE(is_forwarder());
  get_process(2).stall_tasks("link", kSecondNs);
  world_.change_links(2, true, true, [](Link& link) { link.is_cut = true; });  // It gets no new lease.
  world_.scheduler.run_for(kSecondNs - kMillisecondNs);
  EXPECT_FALSE(world_.run_until(is_forwarder, kRoundNs, 10 * kMicrosecondNs));
}

}  // namespace
}  // namespace ftnat::simulation

// Elections neither cause a fetch nor restart one.
#include <gtest/gtest-spi.h>

#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

class StateFetchTest : public MemberTest {
 protected:
  // Node 2 restarts, and its fetch stalls after its first connection. The disk has been offered the copy by
  // then.
  void start_slow_fetch(MonotonicNs stall_ns) {
    restart_node(2);
    const auto has_first_chunk = [&, loaded = get_policy(2)] {
      return get_policy(2) && get_policy(2) != loaded;
    };
    ASSERT_TRUE(world_.run_until(has_first_chunk, kSecondNs, kMicrosecondNs));
    const auto has_connection = [&state = get_process(2).get_components().state] {
      for (std::uint32_t slot = 0; slot < state.connections.get_slot_count(); ++slot) {
        if (state.connections.get_batch(slot) != 0) return true;
      }
      return false;
    };
    ASSERT_TRUE(world_.run_until(has_connection, kSecondNs, kMicrosecondNs));
    get_process(2).stall_tasks("fetch", stall_ns);
    ASSERT_EQ(get_status(2).role, group::Role::kJoining);
  }
  std::shared_ptr<const nat::Policy> get_policy(NodeIndex node) {
    return get_process(node).get_components().state.share_policy();
  }
};

TEST_F(StateFetchTest, ItContinuesThroughSwitchovers) {
  start_group({.log_bytes = 1 << 20});
  start_slow_fetch(kSecondNs);
  const auto fetch_counts = world_.fetch_counts;
  for (const NodeIndex target : {1, 0, 1}) {
    ASSERT_EQ(get_process(1 - target).request_switchover(target), std::nullopt);
    run_rounds(4);
  }
  wait_for_protection(world_);
  EXPECT_EQ(world_.fetch_counts, fetch_counts);
  check_traffic_counts(world_);
}

TEST_F(StateFetchTest, ItsSnapshotReachesTheDiskWithoutAScanAndLoadsAgain) {
  start_group({.log_bytes = 1 << 20});
  start_slow_fetch(50 * kMillisecondNs);
  const log::SnapshotCapture& disk_capture = get_process(2).get_components().state.captures.snapshots[2];
  const auto is_scanning_or_synced = [&] {
    return disk_capture.is_armed() || get_process(2).get_host().get_synced_batch() != 0;
  };
  ASSERT_TRUE(world_.run_until(is_scanning_or_synced, 5 * kSecondNs, kMicrosecondNs));
  EXPECT_FALSE(disk_capture.is_armed());

  world_.scheduler.run_for(1500 * kMillisecondNs);  // An increment follows it.
  const BatchIndex synced_batch = get_process(2).get_host().get_synced_batch();
  restart_node(2);
  EXPECT_GE(get_process(2).get_components().log.get_last_batch(), synced_batch);
  wait_for_protection(world_);
}

TEST_F(StateFetchTest, OneThatOutlastsTheLogSaysSoAndEnds) {
  start_group({.packet_interval_ns = 500 * kMicrosecondNs, .log_bytes = 32 << 10});
  start_slow_fetch(1800 * kMillisecondNs);
  world_.scheduler.run_for(1800 * kMillisecondNs);
  EXPECT_THAT(get_status(2).reason, testing::HasSubstr("log_buffer_mb"));
  wait_for_protection(world_);
  check_traffic_counts(world_);
}

TEST_F(StateFetchTest, AStoppingPrimaryWaitsForIt) {
  start_group({.log_bytes = 1 << 20});
  start_slow_fetch(1500 * kMillisecondNs);
  get_process(0).stop_cleanly();
  EXPECT_LT(measure_commit_delay(world_, 2 * kSecondNs), 4 * kRoundNs);
  wait_for_exit(world_, 0);
}

TEST_F(StateFetchTest, AStopEndsWithinASecondOfIt) {
  start_group({.log_bytes = 1 << 20});
  start_slow_fetch(1500 * kMillisecondNs);
  get_process(1).stop_cleanly();
  EXPECT_THROW(wait_for_exit(world_, 1), Violation);
  wait_for_clean_stops(world_);
}

// With the smaller log, the successor runs out of space during its replay. The primary then asks the other
// replica, and so on.
TEST_F(MemberTest, AStopEndsAfterTheReplayOfAColdSuccessorOrItsLastAttempt) {
  for (const std::size_t log_bytes : {1 << 20, 32 << 10}) {
    World world(1);
    world.start({.min_replay_ns = 1200 * kMillisecondNs,
                 .max_replay_ns = 1200 * kMillisecondNs,
                 .log_bytes = log_bytes});
    bootstrap_group(world);
    const NodeIndex primary = world.find_primary()->get_node();
    const MonotonicNs start_ns = world.scheduler.get_time_ns();
    world.machines[primary].process->stop_cleanly();
    EXPECT_THROW(wait_for_exit(world, primary), Violation);
    wait_for_clean_stops(world);
    EXPECT_LT(world.scheduler.get_time_ns() - start_ns, (log_bytes == 1 << 20 ? 2 : 7) * kSecondNs);
  }
}

TEST_F(MemberTest, TheSimulatorAllowsAStopWithoutAFetchOrAReplayOneSecond) {
  start_group();
  get_process(0).stall_tasks("link", 1100 * kMillisecondNs);
  get_process(0).stop_cleanly();
  EXPECT_THROW(wait_for_clean_stops(world_), Violation);
}

TEST_F(StateFetchTest, ExpectedFailureASecondCrashStopsTheCommitsUntilItEnds) {
  start_group({.log_bytes = 1 << 20});
  start_slow_fetch(1500 * kMillisecondNs);
  get_process(1).crash();
  const MonotonicNs delay_ns = measure_commit_delay(world_, 2 * kSecondNs);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay_ns, kSecondNs), "delay_ns");
  EXPECT_LT(measure_commit_delay(world_, 8 * kRoundNs), kRoundNs);
}

TEST_F(StateFetchTest, ADeposedPrimaryUndoesItsReloadInstead) {
  start_group({.log_bytes = 1 << 20});
  const auto fetch_counts = world_.fetch_counts;
  nat::NatSettings settings = create_nat_settings(1);
  settings.external_prefixes.push_back({{0xC6120A00}, 31});
  get_process(0).change_settings(settings, [](const Process::Refusal& refusal) { EXPECT_TRUE(refusal); });
  world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
  run_rounds(4);
  ASSERT_EQ(get_policy(0)->get_settings(), settings);
  world_.links = {};
  wait_for_protection(world_);
  EXPECT_EQ(world_.fetch_counts, fetch_counts);
  EXPECT_EQ(get_policy(0)->get_settings(), create_nat_settings(0));
  check_traffic_counts(world_);
}

}  // namespace
}  // namespace ftnat::simulation

// Nodes in different sites: their priorities, and the cost of a takeover over long round trips.
#include "group/priority_monitor.h"
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

constexpr MonotonicNs kHoldTimeNs = group::PriorityMonitor::kMinHoldTimeNs;

class PriorityTest : public MemberTest {
 protected:
  // Node 0 is then the primary, and nodes 1 and 2 have just returned with their priorities.
  void start_with_priorities(std::uint8_t first, std::uint8_t second, WorldSettings settings = {}) {
    settings.packet_interval_ns = 20 * kMillisecondNs;
    settings.log_bytes = 1 << 20;
    start_group(settings);
    world_.priorities = {0, first, second};
    for (const NodeIndex node : {1, 2}) {
      restart_node(node);
      wait_for_protection(world_);
    }
  }
  // Returns how long it takes until `node` serves, or kNeverNs if that is over timeout_ns.
  MonotonicNs wait_for_primary(NodeIndex node, MonotonicNs timeout_ns) {
    const MonotonicNs start_ns = world_.scheduler.get_time_ns();
    return world_.run_until([&] { return get_status(node).is_serving; }, timeout_ns, kRoundNs)
               ? world_.scheduler.get_time_ns() - start_ns
               : kNeverNs;
  }
};

TEST_F(PriorityTest, TheHighestGetsTheRoleAfterTheHoldTimeAndKeepsIt) {
  start_with_priorities(5, 200);
  const MonotonicNs delay_ns = wait_for_primary(2, kHoldTimeNs + kSecondNs);
  EXPECT_TRUE(delay_ns > kHoldTimeNs - kSecondNs && delay_ns != kNeverNs);
  world_.scheduler.run_for(2 * kHoldTimeNs);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), 2);
  check_traffic_counts(world_);
}

TEST_F(PriorityTest, AColdReplicaGetsItToo) {
  start_with_priorities(1, 0, {.max_replay_ns = kRoundNs});
  EXPECT_NE(wait_for_primary(1, kHoldTimeNs + kSecondNs), kNeverNs);
}

TEST_F(PriorityTest, ANodeThatKeepsPausingDoesNotGetIt) {
  start_with_priorities(0, 1);
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(wait_for_primary(2, kHoldTimeNs / 2), kNeverNs);
    get_process(2).pause(4 * kRoundNs);
  }
  ASSERT_TRUE(world_.run_until([&] { return !get_status(0).is_protected; }, kSecondNs));
  wait_for_protection(world_);
  const MonotonicNs delay_ns = wait_for_primary(2, 3 * kHoldTimeNs);
  EXPECT_LT(convert_to_whole_ms(delay_ns), 11'000);
}

TEST_F(PriorityTest, ANodeThatIsCutFromTheThirdDoesNotGetIt) {
  start_with_priorities(0, 1);
  world_.links[1][2].is_cut = world_.links[2][1].is_cut = true;
  EXPECT_EQ(wait_for_primary(2, 2 * kHoldTimeNs), kNeverNs);
}

TEST_F(PriorityTest, TheHoldTimeDoublesIfTheRoleReturns) {
  start_with_priorities(0, 1);
  ASSERT_NE(wait_for_primary(2, kHoldTimeNs + kSecondNs), kNeverNs);
  wait_for_protection(world_);
  ASSERT_EQ(get_process(2).request_switchover(0), std::nullopt);
  ASSERT_NE(wait_for_primary(0, kSecondNs), kNeverNs);
  const MonotonicNs delay_ns = wait_for_primary(2, 2 * kHoldTimeNs + kSecondNs);
  EXPECT_TRUE(delay_ns > 2 * kHoldTimeNs - kSecondNs && delay_ns != kNeverNs);
}

TEST_F(PriorityTest, ItDecidesAnElectionBetweenEqualLogs) {
  start_with_priorities(0, 1);
  world_.is_traffic_paused = true;
  run_rounds(3);
  get_process(0).crash();
  EXPECT_NE(wait_for_primary(2, 4 * kRoundNs), kNeverNs);
}

using SiteTest = MemberTest;

// The last heartbeat, the suspicion, the candidacy, the vote, the first batch and its Ack each cross once.
TEST_F(SiteTest, ATakeoverTakesSixOneWayDelaysAndTheTimeout) {
  constexpr MonotonicNs kOneWayNs = 10 * kMillisecondNs;
  world_.start({.log_bytes = 1 << 20});
  for (const NodeIndex node : {0, 1, 2})
    world_.change_links(node, true, false, [&](Link& link) { link.extra_delay_ns = kOneWayNs; });
  bootstrap_group(world_);
  std::vector<MonotonicNs> durations_ns;
  for (int count = 0; count < 5; ++count) {
    world_.scheduler.run_for(kSecondNs);
    const NodeIndex primary = world_.find_primary()->get_node();
    const MonotonicNs start_ns = world_.scheduler.get_time_ns();
    get_process(primary).crash();
    ASSERT_TRUE(
        world_.run_until([&] { return world_.find_primary() != nullptr; }, kSecondNs, kMillisecondNs));
    durations_ns.push_back(world_.scheduler.get_time_ns() - start_ns);
    world_.start_process(primary);
    wait_for_protection(world_);
  }
  std::ranges::sort(durations_ns);
  EXPECT_LE(convert_to_whole_ms(durations_ns[2]), 78);
}

}  // namespace
}  // namespace ftnat::simulation

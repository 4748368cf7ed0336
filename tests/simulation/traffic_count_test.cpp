// Traffic counts survive a fetch by their node, and a recovery from the disks.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

class TrafficCountTest : public MemberTest {
 protected:
  TrafficCountTest() {
    start_group({.packet_interval_ns = 500 * kMicrosecondNs, .stray_percent = 100});
    check_traffic_counts(world_);
  }

  // `node` emits under its lease while it is cut off, and then has to fetch the state.
  void check_fetch_after_cut(NodeIndex node, bool cuts_outgoing_links) {
    const std::uint64_t fetch_count = world_.fetch_counts[node];
    world_.change_links(node, cuts_outgoing_links, true, [](Link& link) { link.is_cut = true; });
    world_.scheduler.run_for(3 * kSecondNs);
    world_.links = {};
    wait_for_protection(world_);
    ASSERT_GT(world_.fetch_counts[node], fetch_count);
    world_.count_checker.forbid_loss();
    check_traffic_counts(world_);
  }
};

TEST_F(TrafficCountTest, ADeposedPrimaryKeepsThemThroughAFetch) { check_fetch_after_cut(0, true); }

TEST_F(TrafficCountTest, AReplicaKeepsThemThroughAFetch) { check_fetch_after_cut(1, true); }

TEST_F(TrafficCountTest, ThoseThatThePrimaryLoggedAreNotRepeated) { check_fetch_after_cut(1, false); }

TEST_F(TrafficCountTest, APrimaryThatReturnsToItsRoleAcceptsThem) {
  world_.change_links(2, true, true, [](Link& link) { link.is_cut = true; });
  for (const NodeIndex target : {1, 0}) {
    run_rounds(4);
    ASSERT_EQ(get_process(1 - target).request_switchover(target), std::nullopt);
  }
  check_fetch_after_cut(2, true);
}

// With output_commit = "all", a count precedes its frame.
class EarlyTrafficCountTest : public MemberTest {
 protected:
  void check_cut_of_primary(MonotonicNs traffic_duration_ns, bool expects_fetch) {
    // The log has room for about 250 ms of these packets.
    start_group({.packet_interval_ns = 500 * kMicrosecondNs,
                 .log_bytes = 128 << 10,
                 .stray_percent = 100,
                 .holds_all_packets = true});
    check_traffic_counts(world_);  // No count is in flight at the cut.
    const std::uint64_t fetch_count = world_.fetch_counts[0];
    world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
    world_.scheduler.run_for(traffic_duration_ns);
    world_.is_traffic_paused = true;
    world_.scheduler.run_for(kSecondNs);
    world_.is_traffic_paused = false;
    world_.links = {};
    wait_for_protection(world_);
    ASSERT_EQ(world_.fetch_counts[0] > fetch_count, expects_fetch);
    check_traffic_counts(world_);
    EXPECT_EQ(world_.count_checker.get_excess_count(), 0U);
  }
};

TEST_F(EarlyTrafficCountTest, ThoseOfExpiredFramesAreNotRepeated) {
  check_cut_of_primary(100 * kMillisecondNs, false);
}

TEST_F(EarlyTrafficCountTest, ThoseOfFramesBeforeAFetchAreNotRepeated) {
  check_cut_of_primary(3 * kSecondNs, true);
}

using FirstTrafficCountTest = MemberTest;

TEST_F(FirstTrafficCountTest, ItSurvivesAFetchInALaterEpoch) {
  world_.stray_node = 0;
  start_group({.packet_interval_ns = 500 * kMicrosecondNs});
  check_traffic_counts(world_);
  run_rounds(4);
  world_.change_links(2, true, true, [](Link& link) { link.is_cut = true; });
  world_.stray_node = 2;
  run_rounds(4);
  world_.stray_node = 0;
  ASSERT_EQ(get_process(0).request_switchover(1), std::nullopt);
  world_.scheduler.run_for(3 * kSecondNs);
  world_.links = {};
  wait_for_protection(world_);
  ASSERT_GT(world_.fetch_counts[2], 0);
  world_.count_checker.forbid_loss();
  check_traffic_counts(world_);
}

using RestartedPrimaryCountTest = MemberTest;

// Node 0 logs counts whose answers node 2 misses. It then restarts empty, and receives the whole log.
TEST_F(RestartedPrimaryCountTest, ThoseThatItsEarlierIncarnationLoggedAreNotRepeated) {
  start_group({.packet_interval_ns = 500 * kMicrosecondNs, .log_bytes = 1 << 20, .stray_percent = 100});
  check_traffic_counts(world_);
  world_.change_links(2, false, true, [](Link& link) { link.is_cut = true; });
  run_rounds(2);
  ASSERT_EQ(get_process(0).request_switchover(1), std::nullopt);
  run_rounds(1);
  // Node 0 needs the heartbeats of node 2 for its admission.
  world_.change_links(2, true, true, [](Link& link) { link = {.is_stream_stalled = true}; });
  get_process(0).stop_cleanly();
  wait_for_exit(world_, 0);
  world_.machines[0].disk.clear();
  world_.start_process(0);
  run_rounds(8);
  ASSERT_EQ(world_.fetch_counts[0], 0);
  ASSERT_EQ(get_process(1).request_switchover(0), std::nullopt);
  world_.change_links(2, true, true, [](Link& link) { link.is_cut = true; });
  world_.scheduler.run_for(3 * kSecondNs);
  world_.links = {};
  wait_for_protection(world_);
  ASSERT_EQ(world_.find_primary(), &get_process(0));
  ASSERT_GT(world_.fetch_counts[2], 0);
  world_.count_checker.forbid_loss();
  check_traffic_counts(world_);
}

// The two nodes that stop first, the delay between their stops in ms, and wait_for_disk.
class LastNodeCountTest
    : public MemberTest,
      public testing::WithParamInterface<std::tuple<std::array<NodeIndex, 2>, int, bool>> {};

// The last node emits until its lease ends. At the next start it is late for the first election.
TEST_P(LastNodeCountTest, ThoseWithoutAQuorumSurviveACleanStop) {
  const auto [nodes, delay_ms, waits_for_disk] = GetParam();
  const NodeIndex last_node = kGroupSize - nodes[0] - nodes[1];
  start_group({.delay_ns = 2 * kMillisecondNs, .log_bytes = 1 << 20, .waits_for_disk = waits_for_disk});
  check_traffic_counts(world_);
  run_rounds(2);
  get_process(nodes[0]).stop_cleanly();
  world_.scheduler.run_for(delay_ms * kMillisecondNs);
  get_process(nodes[1]).stop_cleanly();
  for (const NodeIndex node : nodes) wait_for_exit(world_, node);
  const std::uint64_t emitted_count = world_.packet_checker.get_emitted_count();
  world_.scheduler.run_for(700 * kMillisecondNs);
  ASSERT_GT(world_.packet_checker.get_emitted_count(), emitted_count);
  get_process(last_node).stop_cleanly();
  wait_for_exit(world_, last_node);
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  for (int step = 0; step < 1000 && get_process(last_node).get_member().get_adopted_epoch() == 0; ++step)
    world_.scheduler.run_for(100 * kMicrosecondNs);
  world_.scheduler.run_for(4 * kMillisecondNs);
  get_process(last_node).pause(30 * kMillisecondNs);
  wait_for_protection(world_);
  world_.count_checker.forbid_loss();
  check_traffic_counts(world_);
}

INSTANTIATE_TEST_SUITE_P(Simulation, LastNodeCountTest,
                         testing::Combine(testing::Values(std::array<NodeIndex, 2>{0, 1},
                                                          std::array<NodeIndex, 2>{1, 0},
                                                          std::array<NodeIndex, 2>{1, 2}),
                                          testing::Values(0, 10, 100), testing::Bool()));

TEST_F(TrafficCountTest, ARecoveryFromTheDisksHasThoseSinceTheLastSnapshot) {
  const auto count_packets = [&] {
    std::uint64_t count = 0;
    const nat::CounterTable& counters = get_process(0).get_components().state.counters;
    for (std::uint32_t subscriber = 0; subscriber < kInsidePrefix.get_address_count(); ++subscriber)
      count += counters.load(nat::get_traffic_counter(subscriber, Side::kInside)).packet_count;
    return count;
  };
  world_.is_traffic_paused = true;
  run_rounds(4);
  const std::uint64_t expected_count = count_packets();
  ASSERT_GT(expected_count, 100);
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).crash();
  world_.start_process(0);
  EXPECT_EQ(count_packets(), expected_count);
}

}  // namespace
}  // namespace ftnat::simulation

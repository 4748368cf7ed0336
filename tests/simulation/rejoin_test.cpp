// A node that fetches or restarts must not keep the others from serving.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

class RejoinTest : public MemberTest {
 protected:
  void set_links(NodeIndex first, NodeIndex second, const Link& link) {
    world_.links[first][second] = world_.links[second][first] = link;
  }
};

TEST_F(RejoinTest, AShortSilenceDoesNotEndAStopsWaitForAFetch) {
  start_group({.log_bytes = 1 << 20});
  for (const NodeIndex node : {1, 2}) restart_node(node);
  run_rounds(4);
  get_process(0).stall_tasks("bulk", 700 * kMillisecondNs);
  ASSERT_EQ(get_process(1).request_recover(), std::nullopt);
  run_rounds(2);
  for (const NodeIndex node : {0, 1, 2}) get_process(node).stop_cleanly();
  run_rounds(2);
  world_.change_links(0, true, true, [](Link& link) { link.drops_datagrams = true; });
  run_rounds(8);
  world_.links = {};
  run_rounds(20);
  for (const NodeIndex node : {0, 1, 2}) wait_for_exit(world_, node);
  for (const NodeIndex node : {0, 1, 2}) world_.start_process(node);
  wait_for_protection(world_);
}

// Node 0 loses two reloads, which it cannot undo. The winner's first batch reaches nobody.
TEST_F(RejoinTest, AFetchingNodeDoesNotVoteByTheBatchesThatItHasLost) {
  start_group({.log_bytes = 1 << 20});
  // Node 0 rightly gives no vote to a replica that lacks a batch of the winner's log.
  const auto has_whole_log = [&](NodeIndex node) {
    return get_process(node).get_components().log.get_position() ==
           get_process(0).get_components().log.get_position();
  };
  ASSERT_TRUE(
      world_.run_until([&] { return has_whole_log(1) && has_whole_log(2); }, kSecondNs, 10 * kMicrosecondNs));
  for (int count = 0; count < 2; ++count)
    get_process(0).change_settings(create_nat_settings(1), [](const Process::Refusal&) {});
  world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
  set_links(1, 2, {.is_stream_stalled = true});
  const auto is_primary = [&](NodeIndex node) { return get_status(node).role == group::Role::kPrimary; };
  ASSERT_TRUE(
      world_.run_until([&] { return is_primary(1) || is_primary(2); }, kSecondNs, 10 * kMicrosecondNs));
  const NodeIndex winner = is_primary(1) ? 1 : 2;
  set_links(1, 2, {.is_cut = true});
  get_process(winner).stall_tasks("bulk", kSecondNs);
  run_rounds(4);
  const std::uint64_t fetch_count = world_.fetch_counts[0];
  set_links(0, winner, {});
  ASSERT_TRUE(world_.run_until([&] { return world_.fetch_counts[0] > fetch_count; }, kSecondNs));
  set_links(0, winner, {.is_cut = true});
  set_links(0, kGroupSize - winner, {});
  EXPECT_TRUE(world_.run_until([&] { return world_.find_primary() != nullptr; }, 2 * kSecondNs))
      << world_.describe_nodes();
}

TEST_F(RejoinTest, ARunThatOnlyOnePeerHeardOfDoesNotSupersedeTheNextOne) {
  start_group({.election_timeout_ms = 100});
  world_.change_links(1, true, true, [](Link& link) { link.is_cut = true; });
  run_rounds(12);
  get_process(2).stop_cleanly();
  wait_for_exit(world_, 2);
  const DiskImage backup = world_.machines[2].disk;
  world_.start_process(2);
  run_rounds(1);
  set_links(0, 2, {.is_cut = true});
  set_links(1, 2, {});
  run_rounds(2);
  const std::uint64_t number = get_status(2).incarnation;
  get_process(2).crash();
  set_links(0, 2, {});
  set_links(1, 2, {.is_cut = true});
  world_.machines[2].disk = backup;
  world_.start_process(2);
  run_rounds(16);
  ASSERT_EQ(get_status(2).incarnation, number);
  ASSERT_EQ(get_status(2).role, group::Role::kReplica);
  world_.links = {};
  wait_for_protection(world_);
}

// The log on disk has no traffic counts.
TEST_F(RejoinTest, ARecoveryPrefersAStateInMemoryToAnEqualOneFromADisk) {
  start_group();
  world_.is_traffic_paused = true;
  run_rounds(4);
  const auto is_synced = [&] {
    return get_process(0).get_host().get_synced_batch() == get_status(0).position.batch;
  };
  ASSERT_TRUE(world_.run_until(is_synced, kSecondNs));
  for (const NodeIndex node : {0, 1}) restart_node(node);
  run_rounds(4);
  ASSERT_EQ(get_status(0).position, get_status(2).position);
  ASSERT_EQ(get_process(0).request_recover(), std::nullopt);
  ASSERT_TRUE(world_.run_until([&] { return world_.find_primary() != nullptr; }, kSecondNs));
  EXPECT_EQ(world_.find_primary()->get_node(), 2);
}

}  // namespace
}  // namespace ftnat::simulation

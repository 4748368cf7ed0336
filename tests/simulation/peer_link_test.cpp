// The status and the elections with links that pass heartbeats, but could not carry the log.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

class PeerLinkTest : public MemberTest {
 protected:
  bool becomes_protected(MonotonicNs timeout_ns) {
    return world_.run_until([&] { return get_status(0).is_protected; }, timeout_ns);
  }
};

TEST_F(PeerLinkTest, ALinkBetweenTheReplicasThatCannotCarryTheLogIsNoProtection) {
  start_group();
  for (const Link& link : {Link{.max_message_bytes = 1400}, Link{.is_stream_stalled = true}}) {
    for (const NodeIndex sender : {1, 2}) {
      world_.links[sender][kGroupSize - sender] = link;
      run_rounds(8);
      EXPECT_FALSE(becomes_protected(1500 * kMillisecondNs));
      EXPECT_THAT(get_status(0).reason, testing::HasSubstr("do not reach each other with full packets"));
      world_.links = {};
      wait_for_protection(world_);
    }
  }
}

// The log has about 400 kB/s. At 200 kB/s, a single probe takes 8 ms.
TEST_F(PeerLinkTest, ALinkBetweenTheReplicasThatIsSlowerThanTheLogIsNoProtection) {
  start_group({.packet_interval_ns = 400 * kMicrosecondNs, .log_bytes = 1 << 20, .election_timeout_ms = 8});
  for (const NodeIndex sender : {1, 2}) {
    Link& link = world_.links[sender][kGroupSize - sender];
    link.byte_ns = kMicrosecondNs;
    EXPECT_FALSE(world_.run_until([&] { return !get_status(0).is_protected; }, 2 * kSecondNs))
        << world_.describe_nodes();
    link.byte_ns = 5 * kMicrosecondNs;
    run_rounds(8);
    EXPECT_FALSE(becomes_protected(3 * kSecondNs));
    link.byte_ns = 0;
    run_rounds(48);
    EXPECT_THAT(get_status(0).reason, testing::HasSubstr(fmt::format("the link from node {} to", sender)));
    EXPECT_TRUE(becomes_protected(kSecondNs));
  }
}

TEST_F(PeerLinkTest, ALossyLinkIsNoProtection) {
  start_group({.election_timeout_ms = 8});
  world_.is_traffic_paused = true;
  for (const auto& [sender, receiver] : {std::pair(0, 2), std::pair(2, 0), std::pair(1, 2)}) {
    world_.links[sender][receiver].loss_percent = 10;
    run_rounds(24);
    EXPECT_FALSE(becomes_protected(3 * kSecondNs)) << sender << " to " << receiver;
    world_.links = {};
    EXPECT_TRUE(becomes_protected(2 * kSecondNs));
  }
}

// Without traffic the node has no request that could be late, and its read barriers need no message of its
// own.
TEST_F(PeerLinkTest, AReplicaStaysRecoveringWhileItsMessagesAreLate) {
  start_group({.election_timeout_ms = 8});
  world_.links[2][0].loss_percent = 20;
  const auto is_healthy = [&] { return get_status(2).health == Health::kHealthy; };
  world_.links[0][2].is_cut = true;
  ASSERT_TRUE(world_.run_until([&] { return !is_healthy(); }, kSecondNs));
  world_.links[0][2].is_cut = false;
  EXPECT_FALSE(world_.run_until(is_healthy, 3 * kSecondNs));
  world_.links = {};
  EXPECT_TRUE(world_.run_until(is_healthy, 3 * kSecondNs));
}

// The time until the first loss is random, so the test bounds the probes' interval, and the time from then.
TEST_F(PeerLinkTest, ALinkThatLosesOnlyFullPacketsIsNoProtection) {
  start_group({.packet_interval_ns = 500 * kMicrosecondNs, .log_bytes = 1 << 20});
  world_.links[1][2].long_loss_percent = 15;
  const auto get_counts = [&] { return get_process(1).get_network().get_segment_counts(2); };
  for (int message_count = 0; get_counts().lost_count == 0; ++message_count) {
    ASSERT_LT(message_count, 100) << "the link carries no full packet";
    const std::uint32_t sent_count = get_counts().sent_count;
    ASSERT_TRUE(
        world_.run_until([&] { return get_counts().sent_count != sent_count; }, 110 * kMillisecondNs));
  }
  run_rounds(28);
  EXPECT_FALSE(becomes_protected(2 * kSecondNs));
  EXPECT_EQ(get_status(0).reason, "the link from node 1 to a peer loses packets");
  world_.links = {};
  EXPECT_TRUE(becomes_protected(2 * kSecondNs));
}

// The probes and the log may share that node's port.
TEST_F(PeerLinkTest, AReplicaWhoseLogIsLateGetsNoTrain) {
  start_group({.packet_interval_ns = 400 * kMicrosecondNs, .log_bytes = 4 << 20});
  const auto count_probes = [&] {
    const std::uint32_t sent_count = get_process(1).get_network().get_segment_counts(2).sent_count;
    run_rounds(20);
    return get_process(1).get_network().get_segment_counts(2).sent_count - sent_count;
  };
  run_rounds(40);
  EXPECT_GT(count_probes(), 50);
  // A short queue, which delays the heartbeats too.
  world_.links[0][2].extra_delay_ns = 2 * kMillisecondNs;
  run_rounds(1);
  EXPECT_LE(count_probes(), 5);
  world_.links = {};
  run_rounds(40);
  EXPECT_GT(count_probes(), 50);
  world_.links[0][2].byte_ns = 5 * kMicrosecondNs;
  run_rounds(4);
  EXPECT_LE(count_probes(), 5);
}

TEST_F(PeerLinkTest, LeasesContinueWhileNoLinkCarriesTheLog) {
  start_group({.log_bytes = 1 << 20});
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    world_.change_links(node, true, true, [](Link& link) { link.is_stream_stalled = true; });
  run_rounds(60);
  EXPECT_TRUE(get_process(0).get_host().has_lease()) << world_.describe_nodes();
  world_.links = {};
  wait_for_protection(world_);
}

TEST_F(PeerLinkTest, APrimaryThatIsElectedWhileNoLinkCarriesTheLogHasALease) {
  start_group({.log_bytes = 1 << 20});
  const Epoch epoch = get_status(0).epoch;
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    world_.change_links(node, true, true, [](Link& link) { link.is_stream_stalled = true; });
  run_rounds(8);
  get_process(0).pause(5 * kRoundNs);
  const auto has_no_lease = [&] {
    return std::ranges::none_of(
        world_.machines, [](const Machine& machine) { return machine.process->get_host().has_lease(); });
  };
  // Node 0 may be elected again, and continue the clock from its uncommitted batches.
  run_rounds(4);
  const log::BatchLog& log = get_process(0).get_components().log;
  for (const NodeIndex node : {1, 2}) {
    Process& process = get_process(node);
    EXPECT_GE(process.get_components().emit_controller.get_permission().estimate_group_time(
                  process.get_clock().peek_ns()),
              log.get_batch(log.get_last_batch()).get_header().group_time_ms);
  }
  EXPECT_FALSE(world_.run_until(has_no_lease, 3 * kSecondNs)) << world_.describe_nodes();
  EXPECT_GT(get_status(0).adopted_epoch, epoch);
  world_.links = {};
  wait_for_protection(world_);
}

TEST_F(PeerLinkTest, AFormerPrimaryWhoseLinkWorksForAMomentRanksBelowItsPeers) {
  start_group({.packet_interval_ns = 500 * kMicrosecondNs,
               .log_bytes = 1 << 20,
               .election_timeout_ms = 8,
               .steering = SteeringMode::kSpread});
  run_rounds(24);
  world_.change_links(0, true, true, [](Link& link) { link.is_stream_stalled = true; });
  run_rounds(6);
  ASSERT_NE(get_status(0).role, group::Role::kPrimary);
  world_.links = {};
  run_rounds(4);
  EXPECT_EQ(get_status(0).health, Health::kDegraded);
  for (const NodeIndex node : {1, 2}) EXPECT_EQ(get_status(node).health, Health::kRecovering);
  EXPECT_FALSE(
      world_.run_until([&] { return world_.far_end.update_forwarders().contains(0); }, 14 * kRoundNs));
  run_rounds(6);
  EXPECT_EQ(get_status(0).health, Health::kHealthy);
}

TEST_F(PeerLinkTest, AGroupWithOneDistantNodeStartsAndSurvivesACrash) {
  world_.change_links(2, true, true, [](Link& link) { link.extra_delay_ns = 30 * kMillisecondNs; });
  start_group({.log_bytes = 1 << 20});
  EXPECT_FALSE(world_.run_until([&] { return !world_.is_protected(); }, kSecondNs))
      << world_.describe_nodes();
  get_process(0).crash();
  EXPECT_TRUE(world_.run_until([&] { return world_.find_primary() != nullptr; }, 500 * kMillisecondNs));
  EXPECT_LT(measure_commit_delay(world_, kSecondNs), 500 * kMillisecondNs);
}

TEST_F(PeerLinkTest, AColdGroupWithOneDistantNodeStarts) {
  world_.change_links(2, true, true, [](Link& link) { link.extra_delay_ns = 30 * kMillisecondNs; });
  start_group({.max_replay_ns = kMillisecondNs, .log_bytes = 4 << 20});
}

TEST_F(PeerLinkTest, AWinnerThatCommitsThroughADistantNodeKeepsItsRole) {
  world_.change_links(2, true, true, [](Link& link) { link.extra_delay_ns = 39 * kMillisecondNs; });
  start_group({.packet_interval_ns = 8 * kMillisecondNs, .log_bytes = 1 << 20});
  const std::size_t epoch_count = world_.log_checker.get_epoch_count();
  world_.change_links(0, true, true, [](Link& link) { link.is_stream_stalled = true; });
  EXPECT_FALSE(
      world_.run_until([&] { return get_status(2).role == group::Role::kCandidate; }, 700 * kMillisecondNs));
  EXPECT_TRUE(get_status(1).is_serving);
  EXPECT_LT(measure_commit_delay(world_, kSecondNs), 300 * kMillisecondNs);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), epoch_count + 1);
}

TEST_F(PeerLinkTest, TheRoundTripOfAnAbsentPeerDoesNotShortenTheTimeout) {
  for (const NodeIndex node : {0, 1})
    world_.change_links(node, true, true, [](Link& link) { link.extra_delay_ns = 15 * kMillisecondNs; });
  world_.start({.log_bytes = 1 << 20});
  for (const NodeIndex node : {0, 1}) world_.start_process(node);
  run_rounds(40);
  EXPECT_GT(get_status(0).election_timeout_ns, 30 * kMillisecondNs);
}

TEST_F(PeerLinkTest, ASwitchoverElectsADistantTarget) {
  world_.change_links(2, true, true, [](Link& link) { link.extra_delay_ns = 30 * kMillisecondNs; });
  start_group({.log_bytes = 1 << 20});
  ASSERT_EQ(get_process(0).request_switchover(2), std::nullopt);
  run_rounds(40);
  EXPECT_EQ(get_status(0).operation.state, group::OperationStatus::State::kSucceeded)
      << get_status(0).operation.error;
  wait_for_protection(world_);
}

}  // namespace
}  // namespace ftnat::simulation

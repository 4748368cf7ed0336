// Links on which heartbeats pass while the log does not, and the delays that must not be taken for one.
#include <gtest/gtest-spi.h>

#include "group/messages.h"
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

// The fault, and whether it is on the links from the node and on those to it.
using Impairment = std::tuple<LinkFault, std::pair<bool, bool>>;

class HalfWorkingLinkTest : public MemberTest, public testing::WithParamInterface<Impairment> {
 protected:
  void impair_links(NodeIndex node) {
    const auto [is_outgoing, is_incoming] = std::get<1>(GetParam());
    world_.change_links(node, is_outgoing, is_incoming,
                        [](Link& link) { link = create_half_working_link(std::get<0>(GetParam())); });
  }
};

TEST_P(HalfWorkingLinkTest, OnThePrimaryCostsOneTakeoverAtMost) {
  start_group();
  impair_links(0);
  EXPECT_LT(measure_commit_delay(world_, 5 * kSecondNs), 250 * kMillisecondNs);
  EXPECT_LE(world_.log_checker.get_epoch_count(), 2);
  world_.links = {};
  wait_for_protection(world_);
}

TEST_P(HalfWorkingLinkTest, OnAReplicaCostsNothingAndIsReported) {
  start_group();
  impair_links(1);
  EXPECT_LE(measure_commit_delay(world_, kSecondNs), kMillisecondNs);
  for (int sample = 0; sample < 100; ++sample) {
    ASSERT_LE(measure_commit_delay(world_, 20 * kMillisecondNs), kMillisecondNs);
    ASSERT_FALSE(get_status(0).is_protected) << sample;
    ASSERT_FALSE(get_status(1).is_protected) << sample;
  }
  EXPECT_EQ(world_.log_checker.get_epoch_count(), 1);
  world_.links = {};
  wait_for_protection(world_);
}

INSTANTIATE_TEST_SUITE_P(
    Simulation, HalfWorkingLinkTest,
    testing::Combine(testing::Values(LinkFault::kLoss, LinkFault::kSmallMtu, LinkFault::kThrottle),
                     testing::Values(std::pair(true, false), std::pair(false, true), std::pair(true, true))));

// Loss on the primary's link can block one replica's stream for a whole retransmission timeout, while each
// gap in the other's stays below the commit timeout of 37 ms. Nothing then deposes the primary.
TEST_F(MemberTest, ExpectedFailureUnevenLossAtThePrimaryDelaysOneReplicasPackets) {
  start_group({.log_bytes = 1 << 20, .election_timeout_ms = 9, .holds_all_packets = true});
  world_.stray_node = 1;
  const PacketChecker& checker = world_.packet_checker;
  const PacketId initial_id = checker.get_next_packet_id();
  PacketId first_id = 0;
  // Some schedules cause an election, which ends the delay.
  for (int attempt = 0;; ++attempt) {
    ASSERT_LT(attempt, 20) << "every attempt has caused an election";
    const std::size_t epoch_count = world_.log_checker.get_epoch_count();
    first_id = checker.get_next_packet_id();
    world_.links[1][0].is_stream_stalled = true;
    for (int round = 0; round < 8; ++round) {
      world_.links[2][0].is_stream_stalled = true;
      world_.scheduler.run_for(2 * kMillisecondNs);
      world_.links[2][0].is_stream_stalled = false;
      world_.scheduler.run_for(kRoundNs - 2 * kMillisecondNs);
    }
    if (world_.log_checker.get_epoch_count() == epoch_count) break;
    world_.links = {};
    world_.scheduler.run_for(2 * kSecondNs);
    if (!get_status(0).is_serving) {
      ASSERT_EQ(world_.find_primary()->request_switchover(0), std::nullopt);
    }
    world_.scheduler.run_for(2 * kSecondNs);
  }
  EXPECT_FALSE(world_.far_end.update_forwarders().contains(1));
  world_.links = {};
  run_rounds(4);
  MonotonicNs delay_ns = 0;
  for (PacketId id = initial_id; id < checker.get_next_packet_id(); ++id) {
    const PacketOutcome& outcome = checker.get_outcome(id);
    if (outcome.end_ns == kNeverNs || checker.get_packet(id).part != DatagramPart::kWhole) continue;
    EXPECT_LT(outcome.end_ns - outcome.arrival_ns, 250 * kMillisecondNs) << id;
    if (id >= first_id) delay_ns = std::max(delay_ns, outcome.end_ns - outcome.arrival_ns);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay_ns, 114 * kMillisecondNs), "delay_ns");  // ServiceChecker's bound.
}

TEST_F(MemberTest, ASlowLinkIsStillReportedJustAfterASwitchover) {
  start_group({.log_bytes = 4 << 20});
  world_.links[0][1].is_stream_stalled = true;
  ASSERT_TRUE(world_.run_until([&] { return get_status(0).reason.find("too slowly") != std::string::npos; },
                               kSecondNs));
  ASSERT_EQ(get_process(0).request_switchover(2), std::nullopt);
  EXPECT_FALSE(world_.run_until([&] { return get_status(2).is_protected; }, 3 * kSecondNs));
  EXPECT_TRUE(get_status(2).is_serving);
  world_.links = {};
  wait_for_protection(world_);
}

TEST_F(MemberTest, AReplicaOnASlowLinkStaysDegraded) {
  start_group({.log_bytes = 4 << 20});
  world_.is_traffic_paused = true;
  world_.change_links(1, true, true, [](Link& link) { link.extra_delay_ns = 15 * kMillisecondNs; });
  run_rounds(2);
  EXPECT_FALSE(world_.run_until([&] { return get_status(1).health > Health::kDegraded; }, kSecondNs));
  EXPECT_GT(get_status(1).election_timeout_ns, 30 * kMillisecondNs);
}

TEST_F(MemberTest, ACandidateWinsAlthoughItHearsThePrimaryAgain) {
  start_group({.election_timeout_ms = 10});
  world_.is_traffic_paused = true;
  world_.links[1][2].extra_delay_ns = world_.links[2][1].extra_delay_ns = 3 * kMillisecondNs;
  run_rounds(2);
  world_.links[0][2].is_cut = world_.links[2][0].is_cut = world_.links[0][1].drops_datagrams = true;
  ASSERT_TRUE(world_.run_until([&] { return get_status(1).role == group::Role::kCandidate; }, kRoundNs,
                               10 * kMicrosecondNs));
  world_.links[0][1] = {};
  run_rounds(1);
  EXPECT_EQ(get_status(1).role, group::Role::kPrimary);
  EXPECT_EQ(get_process(1).get_member().get_adopted_epoch(), 4);
}

// Node 1 withdraws because node 2 hears the primary once more, and node 2 then votes for the withdrawn epoch.
TEST_F(MemberTest, AWastedVoteDoesNotWasteTheNext) {
  start_group({.election_timeout_ms = 4});
  world_.is_traffic_paused = true;
  world_.links[1][2].extra_delay_ns = world_.links[2][1].extra_delay_ns = 8 * kMillisecondNs;
  run_rounds(2);
  world_.links[0][1].drops_datagrams = true;
  for (const auto& [drops_datagrams, duration_ms] : {std::pair(true, 6), {false, 2}, {true, 50}}) {
    world_.links[0][2].drops_datagrams = drops_datagrams;
    world_.scheduler.run_for(duration_ms * kMillisecondNs);
  }
  EXPECT_EQ(get_status(1).role, group::Role::kPrimary);
  EXPECT_EQ(get_status(2).adopted_epoch, 7);
}

TEST_F(MemberTest, AFormerPrimaryStaysIneligibleAfterAWastedVote) {
  start_group({.delay_ns = 700 * kMicrosecondNs});
  ASSERT_EQ(get_process(0).request_switchover(1), std::nullopt);
  ASSERT_TRUE(world_.run_until([&] { return get_process(0).get_member().get_adopted_epoch() == 4; }, kRoundNs,
                               kMicrosecondNs));
  ASSERT_EQ(get_status(1).role, group::Role::kCandidate);
  get_process(1).crash();
  run_rounds(1);
  EXPECT_EQ(get_status(2).role, group::Role::kPrimary);
}

// The fetch takes longer than the interval between two stalls, as a large one does on a contended host.
TEST_F(MemberTest, ShortWorkerStallsDoNotRestartAFetch) {
  start_group({.log_bytes = 4 << 20});
  const std::uint64_t fetch_count = world_.fetch_counts[2];
  world_.handle_transition = [this](NodeIndex node) {
    if (node == 2) get_process(2).stall_tasks("fetch", 8 * kRoundNs);
  };
  restart_node(2);
  for (int count = 0; count < 8; ++count) {
    run_rounds(3);
    ASSERT_NE(world_.find_primary(), nullptr);
    if (get_status(2).role == group::Role::kReplica) break;
    get_process(world_.find_primary()->get_node()).stall_tasks("worker-0", 2 * kRoundNs);
  }
  EXPECT_EQ(get_status(2).role, group::Role::kReplica);
  EXPECT_EQ(world_.fetch_counts[2], fetch_count + 1);
}

class CommitLagTest : public MemberTest {
 protected:
  void set_outgoing_links(NodeIndex node, const Link& link) {
    world_.change_links(node, true, false, [&](Link& changed) { changed = link; });
  }
};

TEST_F(CommitLagTest, SwitchoverToANodeThatCannotSendItsLogIsUndone) {
  start_group();
  set_outgoing_links(1, {.max_message_bytes = sizeof(group::Ack)});
  ASSERT_EQ(get_process(0).request_switchover(1), std::nullopt);
  EXPECT_LT(measure_commit_delay(world_, 3 * kSecondNs), 250 * kMillisecondNs);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), 3);
}

TEST_F(CommitLagTest, SmallMtuIsFoundBeforeABatchExceedsIt) {
  start_group();
  set_outgoing_links(0, {.max_message_bytes = 1400});
  EXPECT_TRUE(world_.run_until([&] { return get_status(1).is_serving || get_status(2).is_serving; },
                               250 * kMillisecondNs));
}

// Node 2 sends only Acks, which pass, so the log commits while the requests of node 1 wait.
TEST_F(CommitLagTest, APrimaryThatReceivesNoLongPacketIsReplacedWhenOneReplicaSendsRequests) {
  start_group({.packet_interval_ns = 500 * kMicrosecondNs, .log_bytes = 1 << 20});
  run_rounds(24);
  world_.stray_node = 1;
  world_.change_links(0, false, true, [](Link& link) { link.max_message_bytes = sizeof(group::Ack); });
  world_.scheduler.schedule(5 * kMillisecondNs, [this] { world_.stray_node = 0; });
  EXPECT_TRUE(world_.run_until([&] { return get_status(1).is_serving || get_status(2).is_serving; },
                               50 * kMillisecondNs));
}

TEST_F(CommitLagTest, AnIdlePrimaryThatReceivesNoRequestIsReplaced) {
  start_group({.packet_interval_ns = 500 * kMicrosecondNs, .log_bytes = 1 << 20});
  world_.is_traffic_paused = true;
  world_.scheduler.run_for(5 * kSecondNs);
  const LogPosition position = get_status(0).position;
  ASSERT_TRUE(world_.run_until([&] { return get_status(0).committed_batch > position.batch; }, kSecondNs));
  world_.is_traffic_paused = false;
  world_.stray_node = 1;
  world_.change_links(0, false, true, [](Link& link) { link.is_stream_stalled = true; });
  EXPECT_TRUE(world_.run_until([&] { return get_status(1).is_serving || get_status(2).is_serving; },
                               50 * kMillisecondNs));
}

TEST_F(CommitLagTest, EachNewFaultIsHandled) {
  start_group();
  for (int count = 0; count < 5; ++count) {
    set_outgoing_links(world_.find_primary()->get_node(), {.is_stream_stalled = true});
    EXPECT_LT(measure_commit_delay(world_, 300 * kMillisecondNs), 150 * kMillisecondNs);
    world_.links = {};
    wait_for_protection(world_);
  }
}

TEST_F(CommitLagTest, ElectionsBackOffOnANetworkThatIsTooSlowEverywhere) {
  start_group({.log_bytes = 4 << 20});
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    set_outgoing_links(node, {.byte_ns = 50 * kMicrosecondNs});
  world_.scheduler.run_for(3 * kSecondNs);
  const std::size_t epoch_count = world_.log_checker.get_epoch_count();
  const BatchIndex committed_batch = world_.log_checker.get_committed_position().batch;
  EXPECT_LE(epoch_count, 10);
  world_.scheduler.run_for(3 * kSecondNs);
  EXPECT_LE(world_.log_checker.get_epoch_count(), epoch_count + 1);
  EXPECT_GT(world_.log_checker.get_committed_position().batch, committed_batch + 100);
}

TEST_F(CommitLagTest, TheBackoffEndsWhenTheNetworkIsFastAgain) {
  start_group({.log_bytes = 4 << 20});
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    set_outgoing_links(node, {.byte_ns = 50 * kMicrosecondNs});
  world_.scheduler.run_for(2 * kSecondNs);
  const std::size_t epoch_count = world_.log_checker.get_epoch_count();
  ASSERT_TRUE(
      world_.run_until([&] { return world_.log_checker.get_epoch_count() > epoch_count; }, 5 * kSecondNs));
  world_.links = {};
  run_rounds(20);
  set_outgoing_links(world_.find_primary()->get_node(), {.is_stream_stalled = true});
  EXPECT_LT(measure_commit_delay(world_, 300 * kMillisecondNs), 50 * kMillisecondNs);
}

// A log that is full for a moment must not excuse the primary afterwards.
TEST_F(CommitLagTest, LossyPrimaryIsReplacedAfterTheLogsWereFull) {
  start_group({.max_replay_ns = kMillisecondNs, .log_bytes = 32 << 10});
  const auto stall_replicas_until_full = [&] {
    bool are_full = true;
    for (const NodeIndex node : {1, 2}) {
      for (const char* name : {"replay", "fetch"}) get_process(node).stall_tasks(name, 3 * kMillisecondNs);
      are_full &= get_process(node).get_components().log.is_full();
    }
    return are_full;
  };
  ASSERT_TRUE(world_.run_until(stall_replicas_until_full, 3 * kSecondNs));
  set_outgoing_links(0, {.loss_percent = 20});
  EXPECT_LT(measure_commit_delay(world_, kSecondNs), 250 * kMillisecondNs);
}

TEST_F(CommitLagTest, PrimaryKeepsItsRoleIfTheReplicasCannotFormAGroup) {
  start_group({.log_bytes = 4 << 20});
  get_process(2).crash();
  set_outgoing_links(0, {.is_stream_stalled = true});
  EXPECT_FALSE(world_.run_until([&] { return world_.find_primary() == nullptr; }, 400 * kMillisecondNs));
}

TEST_F(CommitLagTest, ReplicasThatDoNotReachEachOtherAreNoProtection) {
  start_group({.log_bytes = 4 << 20});
  world_.links[1][2].is_cut = true;
  run_rounds(3);
  EXPECT_THAT(get_status(0).reason, testing::HasSubstr("do not reach each other"));
  set_outgoing_links(0, {.is_stream_stalled = true});
  EXPECT_FALSE(world_.run_until([&] { return world_.find_primary() == nullptr; }, 400 * kMillisecondNs));
}

// The links carry the load, but the backlog takes longer than the timeout to pass them.
TEST_F(CommitLagTest, ServiceResumesAfterBothReplicasLogsWereFull) {
  start_group({.packet_interval_ns = 500 * kMicrosecondNs, .log_bytes = 256 << 10});
  set_outgoing_links(0, {.byte_ns = 2 * kMicrosecondNs});
  for (const NodeIndex node : {1, 2}) get_process(node).stall_tasks("replay", 2 * kSecondNs);
  EXPECT_GT(measure_commit_delay(world_, 2 * kSecondNs), 500 * kMillisecondNs);
  EXPECT_TRUE(world_.run_until(
      [&, end = get_status(0).position] { return get_status(0).committed_batch >= end.batch; }, kSecondNs));
  EXPECT_EQ(world_.log_checker.get_epoch_count(), 1);
  wait_for_protection(world_);
  // The requests that waited are answered in one batch, which these links do not pass within the timeout.
  EXPECT_LE(world_.log_checker.get_epoch_count(), 2);
}

TEST_F(CommitLagTest, LargeBarrierGetsTheTimeThatItNeeds) {
  start_group({.log_bytes = 128 << 20, .compares_digests = false});
  set_outgoing_links(0, {.byte_ns = 30});
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).stall_tasks("replay", 9 * kSecondNs);
  constexpr std::size_t kEncodedPrefixBytes = 5;
  nat::NatSettings settings = create_nat_settings(0);
  settings.exempt_destinations.assign((30 << 20) / kEncodedPrefixBytes, {Ipv4Address{0xC0000200}, 24});
  get_process(0).change_settings(std::move(settings),
                                 [](const auto& refusal) { EXPECT_EQ(refusal, std::nullopt); });
  EXPECT_THAT(measure_commit_delay(world_, 2 * kSecondNs),
              testing::AllOf(testing::Gt(900 * kMillisecondNs), testing::Lt(kSecondNs)));
  EXPECT_EQ(get_status(0).role, group::Role::kPrimary);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), 1);
}

class LargePolicyTest : public MemberTest {
 protected:
  // Returns once node 0 has appended a policy of about size_bytes.
  void append_policy(std::size_t size_bytes) {
    constexpr std::size_t kEncodedPrefixBytes = 5;
    start_group({.log_bytes = 8 << 20, .compares_digests = false});
    nat::NatSettings settings = create_nat_settings(0);
    settings.exempt_destinations.assign(size_bytes / kEncodedPrefixBytes, {Ipv4Address{0xC0000200}, 24});
    get_process(0).change_settings(std::move(settings), [](const auto& /*refusal*/) {});
    const log::BatchLog& log = get_process(0).get_components().log;
    const std::uint64_t end_bytes = log.get_appended_bytes() + size_bytes;
    ASSERT_TRUE(
        world_.run_until([&] { return log.get_appended_bytes() >= end_bytes; }, kSecondNs, kMicrosecondNs));
  }
  bool has_election(MonotonicNs timeout_ns) {
    return world_.run_until([this] { return world_.log_checker.get_epoch_count() > 1; }, timeout_ns);
  }
};

TEST_F(LargePolicyTest, TheLinkThreadsWorkOnItCausesNoElection) {
  append_policy(1 << 20);
  get_process(0).stall_tasks("link", 40 * kMillisecondNs);
  EXPECT_FALSE(has_election(kSecondNs));
  get_process(0).crash();
  EXPECT_TRUE(has_election(kRoundNs));
}

TEST_F(LargePolicyTest, ACrashMeanwhileIsNoticedLater) {
  append_policy(1 << 20);
  get_process(0).crash();
  EXPECT_TRUE(has_election(group::kLargeBatchDelayNs + kRoundNs));
}

TEST_F(LargePolicyTest, ASmallOneDelaysNoElection) {
  append_policy(64 << 10);
  get_process(0).stall_tasks("link", 40 * kMillisecondNs);
  EXPECT_TRUE(has_election(kRoundNs));
}

TEST_F(CommitLagTest, IdleReservationsPauseWhileAReplicasReplayIsLate) {
  start_group();
  const auto is_paused = [this] {
    return get_process(0).get_components().emit_controller.get_permission().is_reserver_paused();
  };
  EXPECT_FALSE(is_paused());
  get_process(1).stall_tasks("replay", 300 * kMillisecondNs);
  EXPECT_TRUE(world_.run_until(is_paused, 250 * kMillisecondNs));
  EXPECT_TRUE(world_.run_until(std::not_fn(is_paused), kSecondNs));
}

TEST_F(CommitLagTest, LongPromotionIsNotInterrupted) {
  start_group({.min_replay_ns = 10 * kSecondNs, .max_replay_ns = 20 * kSecondNs, .log_bytes = 4 << 20});
  get_process(0).crash();
  run_rounds(40);
  ASSERT_EQ(world_.find_primary(), nullptr);
  EXPECT_TRUE(world_.run_until([&] { return world_.find_primary() != nullptr; }, 20 * kSecondNs));
  EXPECT_EQ(get_status(1).takeover_count + get_status(2).takeover_count, 1);
}

}  // namespace
}  // namespace ftnat::simulation

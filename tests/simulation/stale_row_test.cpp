// The last ACK of a handshake, or a segment that undoes a RST, reaches a node that has an old version of the
// row.
#include <gtest/gtest-spi.h>

#include "tests/mutants/mutant_switch.h"
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

using packet::kTcpAck, packet::kTcpFin, packet::kTcpRst, packet::kTcpSyn;

class StaleRowTest : public MemberTest {
 protected:
  // These two return whether the server's data still passes after the timeout of an incomplete handshake.
  // `mutation` applies only once the random traffic has ended, whose promises it would break too.
  // The stale node has the closed row of the 5-tuple's previous connection.
  bool reopen_and_idle(std::string_view mutation = {}) {
    start_idle_group();
    const mutants::ScopedMutant mutant(mutation);
    start_handshake(1000, 2000);
    send_segment(Side::kInside, kTcpAck, 1001, 2001);
    send_segment(Side::kInside, kTcpFin | kTcpAck, 1001, 2001);
    send_segment(Side::kOutside, kTcpFin | kTcpAck, 2001, 1002);
    get_process(1).stall_tasks("replay", 8 * kRoundNs);
    start_handshake(1100, 2100);
    EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1101, 2101, 1));
    world_.scheduler.run_for(convert_ms_to_ns(2 * kFlowTimeoutMs));
    return send_segment(Side::kOutside, kTcpAck, 2101, 1101);
  }

  // The stale node has only the first SYN of a simultaneous open.
  bool open_and_idle(std::string_view mutation = {}) {
    start_idle_group();
    const mutants::ScopedMutant mutant(mutation);
    EXPECT_TRUE(send_segment(Side::kInside, kTcpSyn, 1000, 0));
    run_rounds(1);
    get_process(1).stall_tasks("replay", 8 * kRoundNs);
    EXPECT_TRUE(send_segment(Side::kOutside, kTcpSyn, 2000, 0));
    EXPECT_TRUE(send_segment(Side::kInside, kTcpSyn | kTcpAck, 1000, 2001));
    EXPECT_TRUE(send_segment(Side::kOutside, kTcpAck, 2001, 1001, 1));
    world_.scheduler.run_for(convert_ms_to_ns(2 * kFlowTimeoutMs));
    return send_segment(Side::kOutside, kTcpAck, 2001, 1001);
  }

  void establish_connection() {
    start_idle_group();
    start_handshake(1000, 2000);
    EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001));
    run_rounds(1);
  }

  bool is_established_after_idling(NodeIndex node = 2) {
    world_.scheduler.run_for(convert_ms_to_ns(2 * transitory_timeout_ms_));
    return send_segment(Side::kInside, kTcpAck, 1001, 2001, node);
  }

  void edit_settings(const auto& edit) {
    nat::NatSettings settings = get_process(0).get_components().state.get_policy().get_settings();
    edit(settings);
    get_process(0).change_settings(settings, [](const auto& refusal) { EXPECT_EQ(refusal, std::nullopt); });
  }

  // Returns whether the connection outlives the reclaim of unconfirmed RSTs.
  bool survives_lost_ack_at_quota(std::uint32_t reset_sequence) {
    establish_connection();
    edit_settings([](nat::NatSettings& settings) { settings.max_connections_per_subscriber = 1; });
    world_.scheduler.run_for(kSecondNs);
    get_process(1).stall_tasks("replay", 8 * kRoundNs);
    EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, reset_sequence, 0));
    EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
    get_process(1).crash();
    world_.scheduler.run_for(8 * kSecondNs);
    return is_established_after_idling();
  }

  // A RST beside a crash becomes an unconfirmed one, which only a segment that undoes the RST clears.
  bool is_reset_after_idling() {
    world_.scheduler.run_for(convert_ms_to_ns(2 * transitory_timeout_ms_));
    return has_unconfirmed_reset(2);
  }

  [[nodiscard]] bool has_unconfirmed_reset(NodeIndex node) {
    const nat::NatState& state = get_process(node).get_components().state;
    return state.find_connection(flow_.get_outbound_key()).version.row.has_unconfirmed_reset;
  }

  [[nodiscard]] bool is_row_pinned(NodeIndex node) {
    const auto found = get_process(node).get_components().state.find_connection(flow_.get_outbound_key());
    EXPECT_NE(found.slot, nat::kNoSlot);
    return found.version.row.is_pinned != 0;
  }

  void switch_primary(NodeIndex target) {
    ASSERT_EQ(world_.find_primary()->request_switchover(target), std::nullopt);
    run_rounds(4);
    ASSERT_TRUE(get_status(target).is_serving);
  }

  static constexpr std::uint32_t kUnconfirmedSequence = 500'000;
  Flow flow_{packet::Protocol::kTcp, {kInsidePrefix.address, 6000}, {{0xC6130001}, 80}};

  WorldSettings world_settings_;
  std::uint32_t transitory_timeout_ms_ = kFlowTimeoutMs;
  std::uint32_t closed_timeout_ms_ = kClosedTcpTimeoutMs;

  void start_idle_group(std::uint32_t established_timeout_ms = 100 * kFlowTimeoutMs) {
    start_group(world_settings_);
    world_.is_traffic_paused = true;
    nat::NatSettings settings = create_nat_settings(0);
    settings.timeouts.tcp_established_ms = established_timeout_ms;
    settings.timeouts.tcp_transitory_ms = transitory_timeout_ms_;
    settings.timeouts.tcp_closed_ms = closed_timeout_ms_;
    get_process(0).change_settings(settings, [](const auto& refusal) { EXPECT_EQ(refusal, std::nullopt); });
    run_rounds(4);
  }

  void start_handshake(std::uint32_t subscriber_isn, std::uint32_t server_isn) {
    EXPECT_TRUE(send_segment(Side::kInside, packet::kTcpSyn, subscriber_isn, 0));
    EXPECT_TRUE(
        send_segment(Side::kOutside, packet::kTcpSyn | packet::kTcpAck, server_isn, subscriber_isn + 1));
  }

  // Returns whether it was emitted.
  bool send_segment(Side side, std::uint8_t flags, std::uint32_t sequence, std::uint32_t acknowledgment,
                    NodeIndex node = 0) {
    Packet packet{flow_,
                  side,
                  {.protocol = flow_.protocol,
                   .source = flow_.inside,
                   .destination = flow_.remote,
                   .tcp_flags = flags,
                   .sequence = sequence,
                   .acknowledgment = acknowledgment}};
    if (side == Side::kOutside) {
      const auto found = get_process(0).get_components().state.find_connection(flow_.get_outbound_key());
      packet.spec.source = std::exchange(packet.spec.destination, found.version.row.get_local_endpoint(side));
    }
    const std::uint64_t emitted_count = world_.packet_checker.get_emitted_count();
    world_.stray_node = node;
    world_.send_packet(packet);
    return world_.run_until([&] { return world_.packet_checker.get_emitted_count() > emitted_count; },
                            kRoundNs);
  }
};

TEST_F(StaleRowTest, AReopenedConnectionOutlivesItsHandshake) { EXPECT_TRUE(reopen_and_idle()); }

TEST_F(StaleRowTest, ItEndsWithTheMutant) { EXPECT_FALSE(reopen_and_idle("reopen_with_opening_timeout")); }

TEST_F(StaleRowTest, AnOpeningRowSendsTheLastAckToThePrimary) { EXPECT_TRUE(open_and_idle()); }

TEST_F(StaleRowTest, AnOpeningRowHidesTheLastAckWithTheMutant) {
  EXPECT_FALSE(open_and_idle("pass_opening_row"));
}

TEST_F(StaleRowTest, AChallengeAckAtAStaleReplicaUndoesTheReset) {
  establish_connection();
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  EXPECT_TRUE(is_established_after_idling());
}

TEST_F(StaleRowTest, AnInboundSegmentAtAStaleReplicaUndoesTheResetAfterATakeover) {
  establish_connection();
  get_process(2).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpAck, 2001, 1001, 2));
  get_process(0).crash();
  EXPECT_TRUE(is_established_after_idling());
}

TEST_F(StaleRowTest, AChallengeAckAtAStaleReplicaClearsAnUnconfirmedReset) {
  establish_connection();
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, kUnconfirmedSequence, 0));
  EXPECT_TRUE(has_unconfirmed_reset(0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  run_rounds(16);
  EXPECT_FALSE(has_unconfirmed_reset(0));
}

TEST_F(StaleRowTest, AConnectionSurvivesAnUnconfirmedResetAndTheLossOfItsChallengeAck) {
  establish_connection();
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, kUnconfirmedSequence, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  get_process(1).crash();
  EXPECT_TRUE(is_established_after_idling());
}

TEST_F(StaleRowTest, ANewPrimaryTakesTheTimeOfAnUnconfirmedResetFromItsRow) {
  establish_connection();
  world_.links[0][1].drops_datagrams = true;
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  world_.scheduler.run_for(convert_ms_to_ns(nat::kTickMs.get_value()) + kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, kUnconfirmedSequence, 0));
  get_process(0).crash();
  world_.scheduler.run_for(kSecondNs);
  EXPECT_TRUE(has_unconfirmed_reset(2));
}

TEST_F(StaleRowTest, ANewPrimaryReclaimsARowWithAnUnconfirmedResetOnceItsRoomIsNeeded) {
  establish_connection();
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, kUnconfirmedSequence, 0));
  world_.scheduler.run_for(kSecondNs);  // A RST beside the crash would be pinned.
  get_process(0).crash();
  world_.scheduler.run_for(3 * kSecondNs);
  ASSERT_TRUE(has_unconfirmed_reset(2));
  Process& primary = *world_.find_primary();
  nat::NatSettings settings = primary.get_components().state.get_policy().get_settings();
  settings.max_connections_per_subscriber = 1;
  primary.change_settings(settings, [](const auto& refusal) { EXPECT_EQ(refusal, std::nullopt); });
  const nat::NatState& state = get_process(2).get_components().state;
  EXPECT_TRUE(world_.run_until(
      [&] { return state.find_connection(flow_.get_outbound_key()).slot == nat::kNoSlot; }, 9 * kSecondNs));
}

TEST_F(StaleRowTest, ASegmentAtAStaleReplicaUndoesTheSubscribersReset) {
  establish_connection();
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kInside, kTcpRst, 1500, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  EXPECT_TRUE(is_established_after_idling());
}

TEST_F(StaleRowTest, AChallengeAckAtADeposedPrimaryUndoesTheResetWithColdStandbys) {
  world_settings_.max_replay_ns = kMillisecondNs;
  transitory_timeout_ms_ = 3000;
  establish_connection();
  world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
  ASSERT_TRUE(world_.run_until([&] { return get_status(1).is_serving; }, kSecondNs));
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0, 1));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001));
  world_.scheduler.run_for(3 * world_.settings.limits.read_lease_ns);
  world_.links = {};
  EXPECT_TRUE(is_established_after_idling(1));
}

// The parameters are the stale node, of which 0 is a deposed primary, and the side that sends the RST.
class LostChallengeAckTest : public StaleRowTest,
                             public testing::WithParamInterface<std::tuple<NodeIndex, Side>> {};

TEST_P(LostChallengeAckTest, TheConnectionSurvivesTheCrashOfTheStaleNode) {
  const auto [stale_node, side] = GetParam();
  closed_timeout_ms_ = transitory_timeout_ms_;  // Above half a lease, as every configurable value is.
  establish_connection();
  if (stale_node == 0) {
    world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
    ASSERT_TRUE(world_.run_until([&] { return get_status(1).is_serving; }, kSecondNs));
  } else {
    get_process(1).stall_tasks("replay", 8 * kRoundNs);
  }
  EXPECT_TRUE(send_segment(side, kTcpRst, side == Side::kInside ? 1500 : 2500, 0, 1 - stale_node));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, stale_node));
  get_process(stale_node).crash();
  EXPECT_TRUE(is_established_after_idling());
}

INSTANTIATE_TEST_SUITE_P(, LostChallengeAckTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values(Side::kOutside, Side::kInside)));

// The parameter is replication.lease_ms.
class LongElectionTimeoutTest : public StaleRowTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  void lose_challenge_ack(const std::function<void(Link&)>& break_link) {
    world_settings_.election_timeout_ms = GetParam();
    transitory_timeout_ms_ = 4000;
    establish_connection();
    world_.scheduler.run_for(2 * kSecondNs);
    world_.change_links(1, true, true, break_link);
    EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
    EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  }
};

TEST_P(LongElectionTimeoutTest, AConnectionSurvivesTheStalledStreamsOfTheStaleNode) {
  lose_challenge_ack([](Link& link) { link.is_stream_stalled = true; });
  EXPECT_TRUE(is_established_after_idling());
}

TEST_P(LongElectionTimeoutTest, AConnectionSurvivesACutAndACrashOfTheStaleNode) {
  lose_challenge_ack([](Link& link) { link.is_cut = true; });
  get_process(1).crash();
  EXPECT_TRUE(is_established_after_idling());
}

TEST_P(LongElectionTimeoutTest, AConnectionSurvivesAStallOfTheStaleNodesWorkers) {
  world_settings_.worker_stall_timeout_ms = 200;
  lose_challenge_ack([&](Link& /*link*/) { get_process(1).stall_tasks("replay", 8 * kRoundNs); });
  for (const char* name : {"worker-0", "worker-1"}) get_process(1).stall_tasks(name, 10 * kSecondNs);
  EXPECT_TRUE(is_established_after_idling());
}

INSTANTIATE_TEST_SUITE_P(, LongElectionTimeoutTest, testing::Values(0, 200, 500, 1000));

TEST_F(StaleRowTest, AHalfClosedConnectionSurvivesTheLossOfItsChallengeAck) {
  establish_connection();
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpFin | kTcpAck, 2001, 1001));
  run_rounds(1);
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2002, 1));
  get_process(1).crash();
  EXPECT_TRUE(is_established_after_idling());
}

TEST_F(StaleRowTest, ALostChallengeAckOfAConfirmedResetEndsNothingWhileRoomIsShort) {
  EXPECT_TRUE(survives_lost_ack_at_quota(2500));
}

TEST_F(StaleRowTest, ALostChallengeAckOfAnUnconfirmedResetEndsNothingWhileRoomIsShort) {
  EXPECT_TRUE(survives_lost_ack_at_quota(kUnconfirmedSequence));
}

TEST_F(StaleRowTest, ExpectedFailureAtLevelZeroALostChallengeAckEndsAConnectionWhileRoomIsShort) {
  for (Machine& machine : world_.machines) machine.newest_level = 0;
  const bool is_established = survives_lost_ack_at_quota(2500);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_established), "is_established");
}

TEST_F(StaleRowTest, AResetNearTheIdleTimeoutIsPinned) {
  transitory_timeout_ms_ = 39'000;
  establish_connection();
  world_.scheduler.run_for(4500 * kMillisecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_FALSE(has_unconfirmed_reset(0));
  get_process(1).crash();
  world_.scheduler.run_for(2 * kSecondNs);
  EXPECT_TRUE(is_row_pinned(2));
}

// Release 0.5.0 neither clears nor sets the stored time.
TEST_F(StaleRowTest, TheStoredTimeOfAnEarlierResetDoesNotDateADemotion) {
  transitory_timeout_ms_ = 10'000;
  establish_connection();
  world_.scheduler.run_for(30 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  run_rounds(2);
  world_.corrupted_node = 0;
  nat::NatState& state = get_process(0).get_components().state;
  auto [slot, version] = state.find_connection(flow_.get_outbound_key());
  version.row.auxiliary -= 28'000;
  state.connections.restore(slot, version.row, version.batch);
  get_process(1).crash();
  EXPECT_TRUE(is_established_after_idling(0));
}

TEST_F(StaleRowTest, AResetBeforeAReloadOfTheTimeoutsIsPinned) {
  transitory_timeout_ms_ = 10'000;
  establish_connection();
  world_.scheduler.run_for(15 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  edit_settings([](nat::NatSettings& settings) { settings.timeouts.tcp_transitory_ms = 20'000; });
  run_rounds(4);
  get_process(1).crash();
  world_.scheduler.run_for(2 * kSecondNs);
  EXPECT_TRUE(is_row_pinned(2));
}

TEST_F(StaleRowTest, AReloadOfTheTimeoutsDoesNotHideALateReport) {
  transitory_timeout_ms_ = 10'000;
  establish_connection();
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  edit_settings([](nat::NatSettings& settings) { settings.timeouts.tcp_transitory_ms = 9950; });
  EXPECT_TRUE(is_established_after_idling());
}

// The parameter is the paused node.
class ReturnedNodeTest : public StaleRowTest, public testing::WithParamInterface<NodeIndex> {};

TEST_P(ReturnedNodeTest, ItsReportsEndThePin) {
  establish_connection();
  world_.scheduler.run_for(4 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  get_process(GetParam()).pause(2 * kSecondNs);
  world_.scheduler.run_for(1900 * kMillisecondNs);
  EXPECT_TRUE(is_row_pinned(2));
  world_.scheduler.run_for(3 * kSecondNs);
  EXPECT_FALSE(is_row_pinned(2));
}

TEST_P(ReturnedNodeTest, ItsReportsDoNotEndThePinOfAnotherNodesCrash) {
  establish_connection();
  world_.scheduler.run_for(4 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  restart_node(2);
  ASSERT_TRUE(world_.run_until([&] { return world_.is_protected(); }, kSecondNs));
  get_process(GetParam()).pause(kSecondNs);
  world_.scheduler.run_for(6 * kSecondNs);
  EXPECT_TRUE(is_row_pinned(2));
  if (!get_status(2).is_serving) switch_primary(2);
  world_.scheduler.run_for(3 * kSecondNs);
  EXPECT_TRUE(is_row_pinned(2));
}

INSTANTIATE_TEST_SUITE_P(, ReturnedNodeTest, testing::Values(0, 1));

// Its heartbeats pass, but its reports cannot.
TEST_F(StaleRowTest, ANodeWhoseStreamsAreStalledDoesNotEndThePin) {
  establish_connection();
  world_.scheduler.run_for(4 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  get_process(1).pause(2 * kSecondNs);
  world_.change_links(1, true, true, [](Link& link) { link.is_stream_stalled = true; });
  world_.scheduler.run_for(8 * kSecondNs);
  EXPECT_TRUE(is_row_pinned(2));
  world_.links = {};
  ASSERT_TRUE(world_.run_until([&] { return world_.is_protected(); }, 10 * kSecondNs));
  world_.scheduler.run_for(5 * kSecondNs);
  EXPECT_FALSE(is_row_pinned(2));
}

TEST_F(StaleRowTest, ANodeThatKeepsPausingLeavesNoOldPins) {
  establish_connection();
  world_.scheduler.run_for(4 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  for (int count = 0; count < 4; ++count) {
    get_process(1).pause(500 * kMillisecondNs);
    world_.scheduler.run_for(1500 * kMillisecondNs);
  }
  EXPECT_TRUE(has_unconfirmed_reset(2));
  EXPECT_FALSE(is_row_pinned(2));
}

TEST_F(StaleRowTest, AChallengeAckThatExpiresAtAStalledWorkerEndsNothing) {
  transitory_timeout_ms_ = 3000;
  establish_connection();
  for (const char* name : {"worker-0", "worker-1"}) get_process(1).stall_tasks(name, 2 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_FALSE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  EXPECT_TRUE(is_established_after_idling());
}

TEST_F(StaleRowTest, AChallengeAckThatAStalledWorkerHasEmittedStaysPinnedUntilItsReport) {
  transitory_timeout_ms_ = 3000;
  establish_connection();
  world_.scheduler.run_for(4 * kSecondNs);
  get_process(1).stall_tasks("replay", 8 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  for (const char* name : {"worker-0", "worker-1"}) get_process(1).stall_tasks(name, 8 * kSecondNs);
  world_.scheduler.run_for(7 * kSecondNs);
  EXPECT_TRUE(is_row_pinned(0));
  world_.scheduler.run_for(3 * kSecondNs);
  EXPECT_FALSE(has_unconfirmed_reset(0));
  EXPECT_TRUE(is_established_after_idling());
}

TEST_F(StaleRowTest, AResetLongAfterTheStartOfAStallStands) {
  establish_connection();
  for (const char* name : {"worker-0", "worker-1"}) get_process(1).stall_tasks(name, 6 * kSecondNs);
  world_.scheduler.run_for(3 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  EXPECT_FALSE(is_established_after_idling());
}

TEST_F(StaleRowTest, ANodeThatKeepsStallingCausesDemotionsButNoFurtherPins) {
  transitory_timeout_ms_ = 3000;
  establish_connection();
  for (int count = 0; count < 8; ++count) {
    for (const char* name : {"worker-0", "worker-1"}) get_process(1).stall_tasks(name, 800 * kMillisecondNs);
    if (count == 5) send_segment(Side::kOutside, kTcpRst, 2001, 0);
    world_.scheduler.run_for(kSecondNs);
  }
  EXPECT_TRUE(has_unconfirmed_reset(0));
  EXPECT_FALSE(is_row_pinned(0));
}

TEST_F(StaleRowTest, RepeatedFailuresEndNoEarlierPin) {
  constexpr std::size_t kFlowCount = 264;
  start_idle_group(/*established_timeout_ms=*/1'000'000);
  node::NodeComponents& components = get_process(0).get_components();
  for (std::size_t index = 0; index < kFlowCount; ++index) {
    flow_.remote.port = 1000 + index;
    start_handshake(1000, 2000);
    ASSERT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001));
    ASSERT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
    components.reset_demoter.request_scan(1, std::array{group::FailureWindow{0, GroupTimeMs{UINT64_MAX}}});
    world_.scheduler.run_for(convert_ms_to_ns(nat::kTickMs.get_value()));
  }
  for (std::size_t index = 0; index < kFlowCount; ++index) {
    flow_.remote.port = 1000 + index;
    const nat::Connection row =
        get_process(2).get_components().state.find_connection(flow_.get_outbound_key()).version.row;
    EXPECT_TRUE(row.has_unconfirmed_reset) << index;
    EXPECT_TRUE(row.is_pinned) << index;
  }
}

// Node 1 crashes every 3 s, each time just after a connection's RST.
class CrashLoopTest : public StaleRowTest {
 protected:
  static constexpr std::uint32_t kLimit = 24;
  static constexpr std::uint16_t kFirstPort = 6000;

  void start_with_limit(std::uint32_t nat::NatSettings::*limit) {
    start_idle_group(/*established_timeout_ms=*/1'000'000);
    edit_settings([&](nat::NatSettings& settings) { settings.*limit = kLimit; });
    world_.scheduler.run_for(3 * kSecondNs);
  }

  // Returns false if the connection is refused.
  bool open_connection(std::uint16_t index) {
    flow_.inside.port = kFirstPort + index;
    if (!send_segment(Side::kInside, kTcpSyn, 1000, 0)) return false;
    EXPECT_TRUE(send_segment(Side::kOutside, kTcpSyn | kTcpAck, 2000, 1001));
    EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001));
    return true;
  }

  // Returns the number of refused connections. Their indexes are from 1 to crash_count.
  int run_crash_loop(std::uint16_t crash_count) {
    int refused_count = 0;
    for (std::uint16_t index = 1; index <= crash_count; ++index) {
      if (open_connection(index)) {
        EXPECT_TRUE(send_segment(reset_sender_, kTcpRst, reset_sender_ == Side::kInside ? 1001 : 2001, 0));
      } else {
        ++refused_count;
      }
      restart_node(1);
      world_.scheduler.run_for(3 * kSecondNs);
    }
    return refused_count;
  }

  [[nodiscard]] bool has_pinned_row(std::uint16_t index) {
    flow_.inside.port = kFirstPort + index;
    const auto found = get_process(2).get_components().state.find_connection(flow_.get_outbound_key());
    return found.slot != nat::kNoSlot && found.version.row.is_pinned != 0;
  }

  void check_pin_limit() {
    constexpr std::uint16_t kCrashCount = kLimit + 4;
    EXPECT_EQ(run_crash_loop(kCrashCount), 0);
    EXPECT_FALSE(has_pinned_row(1));
    for (std::uint16_t age = 0; age < kLimit / 2; ++age)
      EXPECT_TRUE(has_pinned_row(kCrashCount - age)) << age;
  }

  Side reset_sender_ = Side::kOutside;
};

TEST_F(CrashLoopTest, ThePinsDoNotFillTheConnectionQuota) {
  start_with_limit(&nat::NatSettings::max_connections_per_subscriber);
  check_pin_limit();
}

TEST_F(CrashLoopTest, ThePinsDoNotFillThePortQuota) {
  start_with_limit(&nat::NatSettings::max_ports_per_subscriber);
  check_pin_limit();
}

TEST_F(CrashLoopTest, ThePinsDoNotFillTheTable) {
  start_with_limit(&nat::NatSettings::max_connections);
  check_pin_limit();
}

TEST_F(CrashLoopTest, ThePinsDoNotKeepAllBlocksOfAnAddress) {
  constexpr std::uint32_t kBlockCount = 6;
  start_with_limit(&nat::NatSettings::max_connections_per_subscriber);
  for (std::uint32_t index = 0; index < kBlockCount; ++index, ++flow_.inside.address.value)
    ASSERT_EQ(run_crash_loop(1), 0);
  world_.scheduler.run_for(12 * kSecondNs);
  EXPECT_TRUE(open_connection(0));
  --flow_.inside.address.value;
  EXPECT_TRUE(has_pinned_row(1));
}

TEST_F(CrashLoopTest, ThePinsOfTheSubscribersResetsCountAfterTheClosedTimeout) {
  transitory_timeout_ms_ = 200'000;  // Longer than the loop.
  reset_sender_ = Side::kInside;
  start_with_limit(&nat::NatSettings::max_ports_per_subscriber);
  check_pin_limit();
}

TEST_F(CrashLoopTest, ThePinsOfInboundResetsStayForTheTransitoryTimeout) {
  transitory_timeout_ms_ = 200'000;
  start_with_limit(&nat::NatSettings::max_ports_per_subscriber);
  ASSERT_EQ(run_crash_loop(6), 0);  // Longer than the window of one crash.
  edit_settings([](nat::NatSettings& settings) { settings.max_ports_per_subscriber = 6; });
  run_rounds(4);
  switch_primary(2);
  world_.scheduler.run_for(15 * kSecondNs);
  EXPECT_TRUE(has_pinned_row(1));
}

TEST_F(CrashLoopTest, AtLevelZeroTheSubscribersResetsAreReclaimedAfterTheClosedTimeout) {
  for (Machine& machine : world_.machines) machine.newest_level = 0;
  transitory_timeout_ms_ = 200'000;
  closed_timeout_ms_ = 2000;
  reset_sender_ = Side::kInside;
  start_with_limit(&nat::NatSettings::max_ports_per_subscriber);
  EXPECT_EQ(run_crash_loop(kLimit + 4), 0);
}

TEST_F(CrashLoopTest, ThePinsOfOneCrashStayInAFullQuota) {
  start_with_limit(&nat::NatSettings::max_connections_per_subscriber);
  for (std::uint16_t index = 0; index < kLimit; ++index) ASSERT_TRUE(open_connection(index));
  for (std::uint16_t index = 0; index < kLimit; ++index) {
    flow_.inside.port = kFirstPort + index;
    ASSERT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  }
  restart_node(1);
  world_.scheduler.run_for(20 * kSecondNs);
  for (std::uint16_t index = 0; index < kLimit; ++index) EXPECT_TRUE(has_pinned_row(index)) << index;
}

TEST_F(CrashLoopTest, ThePinsOfOneCrashAfterALongStallStayInAFullQuota) {
  transitory_timeout_ms_ = 12'000;
  start_with_limit(&nat::NatSettings::max_connections_per_subscriber);
  for (std::uint16_t index = 0; index < kLimit; ++index) ASSERT_TRUE(open_connection(index));
  run_rounds(1);
  for (const char* name : {"replay", "worker-0", "worker-1"})
    get_process(1).stall_tasks(name, 10 * kSecondNs);
  for (std::uint16_t index = 0; index < kLimit; ++index) {
    flow_.inside.port = kFirstPort + index;
    ASSERT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
    if (index == 0) world_.scheduler.run_for(5 * kSecondNs);
  }
  restart_node(1);
  world_.scheduler.run_for(3 * kSecondNs);
  ASSERT_TRUE(has_pinned_row(0));
  world_.scheduler.run_for(30 * kSecondNs);
  EXPECT_TRUE(has_pinned_row(0));
}

class LongFaultTest : public CrashLoopTest {
 protected:
  // Returns the number of the fault's pins that a crash of node 1 after 20 s ends in a full quota.
  int count_ended_pins(const std::function<void()>& start_fault) {
    transitory_timeout_ms_ = 12'000;
    start_with_limit(&nat::NatSettings::max_connections_per_subscriber);
    for (std::uint16_t index = 0; index < kLimit; ++index) EXPECT_TRUE(open_connection(index));
    run_rounds(1);
    start_fault();
    for (std::uint16_t index = 0; index < kLimit; ++index) {
      flow_.inside.port = kFirstPort + index;
      EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
      if (index == kLimit / 2) world_.scheduler.run_for(20 * kSecondNs);
    }
    EXPECT_TRUE(has_pinned_row(0));
    world_.links = {};
    restart_node(1);
    world_.scheduler.run_for(30 * kSecondNs);
    int ended_count = 0;
    for (std::uint16_t index = 0; index <= kLimit / 2; ++index) ended_count += has_pinned_row(index) ? 0 : 1;
    return ended_count;
  }
};

TEST_F(LongFaultTest, ACrashEndsNoPinOfStalledStreams) {
  const auto stall_streams = [&] {
    world_.change_links(1, true, true, [](Link& link) { link.is_stream_stalled = true; });
  };
  EXPECT_EQ(count_ended_pins(stall_streams), 0);
}

TEST_F(LongFaultTest, ExpectedFailureACrashEndsThePinsOfStalledThreads) {
  const int ended_count = count_ended_pins([&] {
    for (const char* name : {"replay", "worker-0", "worker-1"})
      get_process(1).stall_tasks(name, 30 * kSecondNs);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ended_count, 0), "ended_count");
}

// It is withdrawn, but keeps its lease.
TEST_F(StaleRowTest, ACrashOfANodeWithOneStalledWorkerPinsItsLastResets) {
  transitory_timeout_ms_ = 20'000;
  establish_connection();
  world_.scheduler.run_for(4 * kSecondNs);
  get_process(1).stall_tasks("worker-0", 10 * kSecondNs);
  world_.scheduler.run_for(4 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  get_process(1).crash();
  world_.scheduler.run_for(2 * kSecondNs);
  EXPECT_TRUE(is_row_pinned(2));
}

TEST_F(StaleRowTest, ExpectedFailureARestartedSuccessorDoesNotRepeatAnUnfinishedScan) {
  transitory_timeout_ms_ = 3000;
  establish_connection();
  get_process(0).stall_tasks("reset-scan", 2 * kSecondNs);
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  restart_node(1);
  ASSERT_TRUE(world_.run_until([&] { return world_.is_protected(); }, kSecondNs));
  switch_primary(1);
  const bool is_established = is_established_after_idling(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_established), "is_established");
}

TEST_F(StaleRowTest, ExpectedFailureAStopJustAfterAStallOfItsStreamsGivesUpANodesReports) {
  transitory_timeout_ms_ = 3000;
  establish_connection();
  world_.change_links(1, true, true, [](Link& link) { link.is_stream_stalled = true; });
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  get_process(1).stop_cleanly();
  const bool is_established = is_established_after_idling();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_established), "is_established");
}

TEST_F(StaleRowTest, ExpectedFailureARecoveryDemotesNoReset) {
  world_settings_.waits_for_disk = world_settings_.recovers_automatically = true;
  transitory_timeout_ms_ = 3000;
  establish_connection();
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).crash();
  for (NodeIndex node = 0; node < kGroupSize; ++node) world_.start_process(node);
  ASSERT_TRUE(world_.run_until([&] { return world_.is_protected(); }, 3 * kSecondNs));
  const nat::NatState& state = get_process(0).get_components().state;
  ASSERT_NE(state.find_connection(flow_.get_outbound_key()).slot, nat::kNoSlot);
  const bool is_demoted = has_unconfirmed_reset(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_demoted), "is_demoted");
}

TEST_F(CrashLoopTest, ANewPrimaryLimitsThePinsWithoutAFurtherCrash) {
  start_with_limit(&nat::NatSettings::max_connections_per_subscriber);
  ASSERT_EQ(run_crash_loop(6), 0);  // Longer than the window of one crash.
  world_.scheduler.run_for(10 * kSecondNs);
  ASSERT_TRUE(has_pinned_row(1));
  edit_settings([](nat::NatSettings& settings) { settings.max_connections_per_subscriber = 6; });
  run_rounds(4);
  switch_primary(2);
  world_.scheduler.run_for(15 * kSecondNs);
  EXPECT_FALSE(has_pinned_row(1));
  EXPECT_TRUE(has_pinned_row(6));
}

TEST_F(CrashLoopTest, ExpectedFailureItEndsAConnectionWhoseChallengeAckTheFirstCrashLost) {
  start_with_limit(&nat::NatSettings::max_connections_per_subscriber);
  ASSERT_TRUE(open_connection(0));
  run_rounds(1);
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  restart_node(1);
  world_.scheduler.run_for(3 * kSecondNs);
  ASSERT_TRUE(has_pinned_row(0));
  EXPECT_EQ(run_crash_loop(kLimit + 4), 0);
  const bool is_kept = has_pinned_row(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

TEST_F(StaleRowTest, ExpectedFailureAChallengeAckThatAStalledWorkerDropsEndsAConnectionWhileRoomIsShort) {
  transitory_timeout_ms_ = 3000;
  establish_connection();
  edit_settings([](nat::NatSettings& settings) { settings.max_connections_per_subscriber = 1; });
  world_.scheduler.run_for(4 * kSecondNs);
  for (const char* name : {"worker-0", "worker-1"}) get_process(1).stall_tasks(name, 2 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  EXPECT_FALSE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  world_.scheduler.run_for(12 * kSecondNs);
  const bool has_row =
      get_process(2).get_components().state.find_connection(flow_.get_outbound_key()).slot != nat::kNoSlot;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_row), "has_row");
}

TEST_F(StaleRowTest, ARepeatedScanPinsNoResetAfterTheFailureWindow) {
  transitory_timeout_ms_ = 20'000;
  establish_connection();
  restart_node(1);
  world_.scheduler.run_for(3 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  switch_primary(2);
  EXPECT_FALSE(is_row_pinned(2));
}

TEST_F(StaleRowTest, AResetBetweenTwoFailureWindowsIsNotPinned) {
  transitory_timeout_ms_ = 20'000;
  establish_connection();
  restart_node(1);
  world_.scheduler.run_for(2 * kSecondNs);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  world_.scheduler.run_for(3 * kSecondNs);
  restart_node(1);
  world_.scheduler.run_for(kSecondNs);
  EXPECT_FALSE(is_row_pinned(0));
}

TEST_F(StaleRowTest, AFetchedRowWithAResetBeforeTheFailureWindowIsNotPinned) {
  transitory_timeout_ms_ = 20'000;
  establish_connection();
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  world_.scheduler.run_for(4 * kSecondNs);
  get_process(1).crash();
  world_.machines[1].disk = {};
  world_.start_process(1);
  ASSERT_TRUE(world_.run_until([&] { return world_.is_protected(); }, 3 * kSecondNs));
  get_process(2).crash();
  run_rounds(12);
  switch_primary(1);
  EXPECT_FALSE(is_row_pinned(1));
}

TEST_F(StaleRowTest, ASuccessorPinsAResetInTheFailureWindowAndALaterFailureKeepsThePin) {
  transitory_timeout_ms_ = 20'000;
  establish_connection();
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  restart_node(0);
  world_.scheduler.run_for(8 * kSecondNs);
  EXPECT_TRUE(is_row_pinned(2));
  restart_node(1);
  world_.scheduler.run_for(kSecondNs);
  EXPECT_TRUE(is_row_pinned(2));
}

TEST_F(StaleRowTest, AResetBesideARestartBecomesUnconfirmedOnEveryNode) {
  establish_connection();
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  restart_node(1);
  ASSERT_TRUE(world_.run_until([&] { return world_.is_protected(); }, kSecondNs));
  run_rounds(2);
  for (NodeIndex node = 0; node < kGroupSize; ++node) EXPECT_TRUE(has_unconfirmed_reset(node));
}

TEST_F(StaleRowTest, AResetAtTheEndOfASilentNodesLeaseBecomesUnconfirmed) {
  transitory_timeout_ms_ = 3000;
  establish_connection();
  world_.change_links(1, true, true, [](Link& link) { link.is_cut = true; });
  world_.scheduler.run_for(world_.settings.limits.read_lease_ns * 9 / 10);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2500, 0));
  get_process(1).crash();
  EXPECT_TRUE(is_established_after_idling());
}

TEST_F(StaleRowTest, AResetLongBeforeACrashStands) {
  transitory_timeout_ms_ = 3000;
  establish_connection();
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  world_.scheduler.run_for(kSecondNs);
  get_process(1).crash();
  EXPECT_FALSE(is_established_after_idling());
}

TEST_F(StaleRowTest, AResetBesideACleanStopAndAShortPauseStands) {
  establish_connection();
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  get_process(2).pause(100 * kMillisecondNs);
  get_process(1).stop_cleanly();
  EXPECT_FALSE(is_established_after_idling());
}

TEST_F(StaleRowTest, AResetThatAnswersASegmentStandsDespiteTheClockError) {
  establish_connection();
  world_.links[1][0].extra_delay_ns = 5 * kMillisecondNs;
  run_rounds(8);
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  EXPECT_FALSE(is_established_after_idling());
}

TEST_F(StaleRowTest, ATakeoverDoesNotLetAnEarlierSegmentUndoTheReset) {
  establish_connection();
  world_.links[0][1].drops_datagrams = true;  // Delays the replica's barriers.
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  world_.links = {};
  run_rounds(2);
  get_process(0).crash();
  EXPECT_TRUE(is_reset_after_idling());
}

// An expected failure: a known issue.
TEST_F(StaleRowTest, ATakeoverBeforeTheReportLetsAnEarlierSegmentUndoTheReset) {
  establish_connection();
  world_.links[1][0].extra_delay_ns = 5 * kMillisecondNs;  // The error of the replica's group time.
  run_rounds(8);
  world_.links[0][1].drops_datagrams = true;
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  get_process(0).crash();
  const bool is_reset = is_reset_after_idling();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reset), "is_reset");
}

TEST_F(StaleRowTest, ANewPrimaryTakesTheTimeOfAResetFromItsRow) {
  establish_connection();
  world_.links[0][1].drops_datagrams = true;
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1001, 2001, 1));
  run_rounds(1);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  get_process(0).crash();
  EXPECT_TRUE(is_reset_after_idling());
}

TEST_F(StaleRowTest, ASegmentBeforeTheResetDoesNotUndoIt) {
  establish_connection();
  get_process(1).stall_tasks("replay", 8 * kRoundNs);
  EXPECT_TRUE(send_segment(Side::kInside, kTcpFin | kTcpAck, 1001, 2001));  // Delays the replica's barriers.
  run_rounds(1);
  EXPECT_TRUE(send_segment(Side::kInside, kTcpAck, 1002, 2001, 1));
  run_rounds(1);
  EXPECT_TRUE(send_segment(Side::kOutside, kTcpRst, 2001, 0));
  EXPECT_FALSE(is_established_after_idling());
}

}  // namespace
}  // namespace ftnat::simulation

// A RST that its receiver discards does not end an idle connection, and a dead connection does not keep room
// that others need.
#include "tests/conformance/tcp_fixture.h"

namespace ftnat::test {
namespace {

constexpr std::uint32_t kServerIsn = 500;
constexpr Segment kUnconfirmedReset = {kServerSide, packet::kTcpRst, 900'000, 0};

Segment make_server_data(const char* verdict, double delay_s) {
  return {kServerSide, packet::kTcpAck, 501, 101, verdict, delay_s};
}

class StrayReset : public Tcp {
 protected:
  // The next segment of `side` after run_after_handshake().
  PacketSpec make_segment(Side side, std::uint8_t flags) {
    PacketSpec spec = side == kClientSide ? make_request(packet::Protocol::kTcp, kSubscriberA, kServer)
                                          : make_request(packet::Protocol::kTcp, kServer, external.value());
    spec.tcp_flags = flags;
    spec.sequence = side == kClientSide ? 101 : 501;
    spec.acknowledgment = side == kClientSide ? 501 : 101;
    return spec;
  }
  // Inverts the byte at ip_offset of the IP packet. Returns "pass" if a frame leaves, or the drop reason.
  std::string send_corrupted(const PacketSpec& spec, std::size_t ip_offset) {
    ByteVector frame = build_frame(spec);
    frame[spec.get_ip_offset() + ip_offset] ^= 0xFF;
    take_over();
    send_frame(frame, get_ingress(spec));
    if (!result.drops.empty()) return std::string(packet::get_name(result.drops[0]));
    received = read_translation(spec, result.frames.at(0).bytes);
    return "pass";
  }
  nat::Connection get_row() {
    return get_state()
        .find_connection(packet::make_flow_key(kSubscriberA, kServer, packet::Protocol::kTcp, Side::kInside))
        .version.row;
  }
  // Lets the sweeper run, without a packet of the connection.
  void idle_for(int duration_s) {
    for (; duration_s > 0; duration_s -= 5) advance_seconds(5);
  }
  void open_udp_flows(Ipv4Address address, std::uint16_t count) {
    for (; count > 0; --count) deliver(make_udp({address, ++last_port_}, kOtherServer));
  }

  static constexpr std::size_t kIpChecksumOffset = 10;
  static constexpr std::size_t kTcpChecksumOffset = 36;

 private:
  std::uint16_t last_port_ = 0;
};
FTNAT_INSTANTIATE_STATEFUL(StrayReset);

// A primary of 0.5.0 leaves the auxiliary word to the 5-tuple's next connection.
TEST_P(StrayReset, TheStoredTimeOfAResetIsNoPeerNonce) {
  for (const double delay_s : {1.0, 1.0015, 100.0, 100.0015}) {
    run_after_handshake({});
    nat::Connection established = get_row();
    run_exchange({{kServerSide, packet::kTcpRst, 501, 0, "pass", delay_s}});
    established.auxiliary = get_row().auxiliary;
    ASSERT_NE(established.auxiliary, 0U);
    EXPECT_EQ(established.get_peer_nonce(), 0U) << delay_s;
  }
}

TEST_P(StrayReset, OnlyTheSubscribersDemotedResetIsReclaimedAfterTheClosedTimeout) {
  const auto get_reclaim_delay_ms = [&] {
    const nat::Connection row = get_row();
    EXPECT_TRUE(row.has_unconfirmed_reset);
    return nat::kTickMs * (row.get_reclaim_tick(get_state().get_policy().get_timeouts(row)) - row.auxiliary);
  };
  const auto demote_reset = [&](bool pins_row) { send_hint(get_row().make_reset_demotion(pins_row)); };
  const Segment own_reset = {kClientSide, packet::kTcpRst, 101, 0};
  const Segment own_data = {kClientSide, packet::kTcpAck, 101, 501, "pass", 0, 7, /*payload_length=*/1};
  run_after_handshake({kUnconfirmedReset});
  const GroupTimeMs transitory_delay_ms = get_reclaim_delay_ms();
  for (const bool pins_row : {false, true}) {
    run_after_handshake({{kServerSide, packet::kTcpRst, 501, 0}});
    demote_reset(pins_row);
    EXPECT_EQ(get_reclaim_delay_ms(), transitory_delay_ms);

    run_after_handshake({own_reset});
    demote_reset(/*pins_row=*/false);
    demote_reset(pins_row);
    const GroupTimeMs closed_delay_ms = get_reclaim_delay_ms();
    EXPECT_NEAR(closed_delay_ms.get_value(), 135'000, nat::kTickMs.get_value());
    run_exchange({own_data});
    EXPECT_EQ(get_reclaim_delay_ms(), transitory_delay_ms);

    run_after_handshake({own_reset});
    demote_reset(pins_row);
    run_exchange({make_server_data("pass", 0), kUnconfirmedReset});
    EXPECT_EQ(get_reclaim_delay_ms(), transitory_delay_ms);
  }
}

TEST_P(StrayReset, ResetsAndFinsWithABadChecksumAreTranslatedAndChangeNothing) {
  for (const std::size_t offset : {kIpChecksumOffset, kTcpChecksumOffset}) {
    run_after_handshake({});
    const std::uint64_t digest = get_state().compute_digest();
    for (const std::uint8_t flags : {packet::kTcpRst, kFinAck}) {
      ASSERT_EQ(send_corrupted(make_segment(kClientSide, flags), offset), "pass");
      EXPECT_EQ(received.source, external);
      ASSERT_EQ(send_corrupted(make_segment(kServerSide, flags), offset), "pass");
      EXPECT_EQ(received.destination, kSubscriberA);
    }
    EXPECT_EQ(get_state().compute_digest(), digest);
    run_exchange({make_server_data("pass", 7440)});
  }
}

TEST_P(StrayReset, AResetWithABadChecksumIsRefusedLikeAnyOther) {
  run_after_handshake({});
  const PacketSpec inbound = make_segment(kServerSide, packet::kTcpRst);
  const PacketSpec outbound = make_segment(kClientSide, packet::kTcpRst);
  const std::pair<PacketSpec, const char*> cases[] = {
      {inbound.with(&PacketSpec::sequence, kFar), "tcp_out_of_window"},
      {inbound.with(&PacketSpec::source, kOtherServer), "unsolicited"},
      {outbound.with(&PacketSpec::destination, kOtherServer), "tcp_no_state"},
      {outbound.with(&PacketSpec::tcp_flags, packet::kTcpRst | packet::kTcpSyn), "tcp_invalid_flags"}};
  for (const auto& [spec, verdict] : cases) EXPECT_EQ(send_corrupted(spec, kTcpChecksumOffset), verdict);
}

TEST_P(StrayReset, AResetWithOptionsPayloadAndPaddingIsVerified) {
  run_after_handshake({});
  PacketSpec reset = make_segment(kServerSide, packet::kTcpRst);
  reset.ip_options = {1, 1, 1, 0};
  reset.payload = make_payload(33);
  reset.padding_bytes = 3;
  deliver(reset);
  run_exchange({make_server_data("unsolicited", 270)});
}

TEST_P(StrayReset, AFragmentedResetChangesNothing) {
  run_after_handshake({});
  const PacketSpec reset =
      make_segment(kClientSide, packet::kTcpRst).with(&PacketSpec::payload, make_payload(8));
  send_frame(build_fragment_frame(reset, 0, 24), kClientSide);
  EXPECT_EQ(result.frames.size(), 1U);
  run_exchange({make_server_data("pass", 7440)});
}

TEST_P(StrayReset, OnlyAResetJustAfterTheWatermarkShortensTheTimeout) {
  for (const auto& [distance, verdict] :
       {std::pair(1U, "unsolicited"), {65'536U, "unsolicited"}, {65'537U, "pass"}, {8'000'000U, "pass"}}) {
    run_after_handshake({{kServerSide, packet::kTcpRst, kServerIsn + distance, 0}});
    idle_for(400);
    run_exchange({make_server_data(verdict, 7000)});
  }
}

TEST_P(StrayReset, AnUnconfirmedResetDoesNotExtendTheDeadline) {
  run_after_handshake(
      {{kServerSide, packet::kTcpRst, 900'000, 0, "pass", 8350}, make_server_data("unsolicited", 21)});
}

TEST_P(StrayReset, AFinOrAnotherResetConfirmsAReset) {
  const Segment client_fin = {kClientSide, kFinAck, 101, 501};
  const Segment confirmed_reset = {kServerSide, packet::kTcpRst, 501, 0};
  for (const Exchange& ending :
       {Exchange{{kServerSide, kFinAck, 501, 101}, kUnconfirmedReset},
        Exchange{kUnconfirmedReset, confirmed_reset}, Exchange{confirmed_reset, kUnconfirmedReset},
        Exchange{kUnconfirmedReset, {kClientSide, packet::kTcpRst, 101, 0}}}) {
    run_after_handshake(ending);
    run_exchange({make_server_data("unsolicited", 270)});
  }
  run_after_handshake({client_fin, kUnconfirmedReset, make_server_data("pass", 7000)});
}

TEST_P(StrayReset, AnUnconfirmedResetEndsTheConnectionOnlyOverThreeQuartersOfALimit) {
  const nat::NatLayout default_layout = layout;
  settings.timeouts.udp_ms = 1'000'000;
  const nat::NatSettings default_settings = settings;
  // Each limit is 8, and the connection uses one.
  const std::pair<std::function<void()>, bool> limits[] = {
      {[&] { settings.max_connections_per_subscriber = 8; }, true},
      {[&] { settings.max_ports_per_subscriber = 8; }, true},
      {[&] { layout.max_connections = 8; }, false},
      {[&] {
         settings.port_block_size = nat::kDynamicPortCount / 8;
         settings.external_prefixes = {{kFirstExternal, 32}};
       },
       false}};
  for (const auto& [set_limit, is_own_limit] : limits) {
    for (const std::uint32_t other_count : {5, 6}) {
      layout = default_layout;
      settings = default_settings;
      set_limit();
      run_after_handshake({kUnconfirmedReset});
      idle_for(300);  // The room runs short only after the sweeper's first visit.
      for (std::uint32_t index = 0; index < other_count; ++index)
        open_udp_flows({kSubscriberA.address.value + (is_own_limit ? 0 : 1 + index)}, 1);
      idle_for(10);
      take_over();
      EXPECT_EQ(get_state().slots.get_used_count(), 6U);
      run_exchange({make_server_data(other_count == 5 ? "pass" : "unsolicited", 0)});
    }
  }
}

TEST_P(StrayReset, WithoutRoomAConnectionHasTheTransitoryTimeoutToShowThatItLives) {
  settings.max_connections_per_subscriber = 1;
  const Segment challenge_ack = {kClientSide, packet::kTcpAck, 101, 501};
  for (const Segment& sign : {challenge_ack, make_server_data("pass", 0)}) {
    run_after_handshake({kUnconfirmedReset});
    idle_for(240);
    run_exchange({sign});
    idle_for(600);
    run_exchange({make_server_data("pass", 0)});
  }
  // The subscriber's data may have crossed the RST, so it only delays the end.
  Segment client_data = challenge_ack;
  client_data.payload_length = 100;
  run_after_handshake({kUnconfirmedReset});
  for (int count = 0; count < 3; ++count) {
    idle_for(240);
    run_exchange({client_data});
  }
  take_over();
  idle_for(280);
  run_exchange({make_server_data("unsolicited", 0)});
}

TEST_P(StrayReset, ANewConnectionDoesNotInheritAnUnconfirmedReset) {
  settings.max_connections_per_subscriber = 1;
  run_after_handshake({kUnconfirmedReset,
                       {kClientSide, packet::kTcpSyn, kFar, 0},
                       {kServerSide, kTcpSynAck, 7000, kFar + 1},
                       {kClientSide, packet::kTcpAck, kFar + 1, 7001}});
  idle_for(600);
  run_exchange({{kServerSide, packet::kTcpAck, 7001, kFar + 1}});
}

TEST_P(StrayReset, TheSweeperSparesARowThatHasChangedSinceItWasRead) {
  run_after_handshake({kUnconfirmedReset});
  const auto [slot, version] = get_state().find_connection(
      packet::make_flow_key(kSubscriberA, kServer, packet::Protocol::kTcp, Side::kInside));
  run_exchange({make_server_data("pass", 0)});
  get_nat().get_executor().terminate_if_unchanged(slot, version.row, get_time());
  run_exchange({make_server_data("pass", 0)});
}

}  // namespace
}  // namespace ftnat::test

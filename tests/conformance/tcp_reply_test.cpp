// MSS clamping, and the RSTs and ICMP errors that answer a segment without a connection or a rejected packet.
// Conformance::send() compares each RST with the one that RFC 9293 prescribes.
#include "tests/conformance/tcp_fixture.h"

namespace ftnat::test {
namespace {

// padding_bytes no-operation options precede the MSS option.
ByteVector make_mss_options(std::uint16_t mss, std::size_t padding_bytes = 0) {
  ByteVector options(padding_bytes, 1);
  append_be(options, 0x02040000 | mss, 4);
  options.resize(8, 1);
  return options;
}

class TcpReply : public Stateful {
 protected:
  // Whether `spec` is translated as usual, but leaves with expected_options.
  bool has_emitted_options(const PacketSpec& spec, const ByteVector& expected_options) {
    take_over();
    send_frame(build_frame(spec), get_ingress(spec));
    if (result.frames.size() != 1) return false;
    received =
        read_translation(spec, result.frames[0].bytes).with(&PacketSpec::tcp_options, expected_options);
    return result.frames[0].bytes == build_frame(received);
  }
  // The number of frames that answer `frame`.
  std::size_t count_replies(const ByteVector& frame) {
    send_frame(frame, Side::kInside);
    EXPECT_EQ(result.drops.size(), 1);
    return result.frames.size();
  }

  PacketSpec syn_ = make_request(packet::Protocol::kTcp, kSubscriberA, kServer);
  PacketSpec ack_ = syn_.with(&PacketSpec::tcp_flags, packet::kTcpAck).with(&PacketSpec::acknowledgment, 77);
};
FTNAT_INSTANTIATE_STATEFUL(TcpReply);

TEST_P(TcpReply, TheMssOfBothSynsFitsTheSmallerMtuAtAnyOffset) {
  settings.inside_mtu = 1492;
  for (std::size_t padding_bytes = 0; padding_bytes <= 4; ++padding_bytes) {
    for (const std::uint16_t mss : {0, 1200, 1452, 1453, 1460, 65535}) {
      SCOPED_TRACE(testing::Message() << "MSS " << mss << " after " << padding_bytes << " bytes");
      ++syn_.source.port;
      syn_.tcp_options = make_mss_options(mss, padding_bytes);
      syn_.ip_options.resize(padding_bytes / 4 * 4, 1);
      const ByteVector expected = make_mss_options(std::min<std::uint16_t>(mss, 1452), padding_bytes);
      for (int attempt = 0; attempt < 2; ++attempt) EXPECT_TRUE(has_emitted_options(syn_, expected));
      const PacketSpec syn_ack = make_reply(received).with(&PacketSpec::tcp_options, syn_.tcp_options);
      for (int attempt = 0; attempt < 2; ++attempt) EXPECT_TRUE(has_emitted_options(syn_ack, expected));
      const PacketSpec ack = make_next_segment(syn_, packet::kTcpAck, syn_ack);
      EXPECT_EQ(send(ack), "pass");
      EXPECT_TRUE(has_emitted_options(syn_ack, expected));
    }
  }
}

TEST_P(TcpReply, TheMssLimitChangesByAReload) {
  start_nat();
  syn_.tcp_options = make_mss_options(8960);
  settings.outside_mtu = 1400;
  for (const auto& [limit, expected] : {std::pair(0, 1360), {1200, 1200}, {1460, 1360}, {65535, 8960}}) {
    settings.max_tcp_mss = limit;
    reload_settings();
    ++syn_.source.port;
    EXPECT_TRUE(has_emitted_options(syn_, make_mss_options(expected))) << "max_tcp_mss " << limit;
  }
}

TEST_P(TcpReply, TheMssOfAHairpinIsClampedAndMalformedOptionsAreLeft) {
  settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberB, {kFirstExternal, 80}}};
  syn_.tcp_options = make_mss_options(8960);
  EXPECT_TRUE(has_emitted_options(syn_.with(&PacketSpec::destination, Endpoint{kFirstExternal, 80}),
                                  make_mss_options(1460)));
  for (const ByteVector& options : {ByteVector{1, 1, 2, 4},
                                    {2, 3, 0xFF, 0xFF},
                                    {0, 1, 1, 1, 2, 4, 0xFF, 0xFF},
                                    {8, 0, 1, 1, 2, 4, 0xFF, 0xFF},
                                    {9, 6, 2, 4, 0xFF, 0xFF, 1, 1}}) {
    ++syn_.source.port;
    EXPECT_EQ(
        send(syn_.with(&PacketSpec::tcp_options, options).with(&PacketSpec::payload, ByteVector{0xFF, 0xFF})),
        "pass");
  }
}

TEST_P(TcpReply, ASegmentOfAnEndedConnectionGetsAResetAfterACommit) {
  const PacketSpec syn_ack = make_reply(deliver(syn_));
  const PacketSpec ack = make_next_segment(syn_, packet::kTcpAck, deliver(syn_ack));
  deliver(ack);
  end_connection(packet::make_flow_key(kSubscriberA, kServer, packet::Protocol::kTcp, Side::kInside));
  for (const double delay_s : {0, 10}) {
    advance_seconds(delay_s);
    EXPECT_EQ(send(ack.with(&PacketSpec::payload, make_payload(100))), "tcp_no_state");
    EXPECT_FALSE(has_unheld_frame());
    EXPECT_EQ(send(make_next_segment(syn_ack, packet::kTcpAck, syn_)), "unsolicited");
  }
  EXPECT_EQ(
      send(ack.with(&PacketSpec::tcp_flags, packet::kTcpFin).with(&PacketSpec::payload, make_payload(3))),
      "tcp_no_state");
  EXPECT_EQ(send(ack.with(&PacketSpec::vlan_ether_types, std::vector<std::uint16_t>{0x88A8, 0x8100})),
            "tcp_no_state");
}

TEST_P(TcpReply, NoResetAnswersAResetACorruptSegmentOrAForeignSource) {
  EXPECT_EQ(count_replies(build_frame(ack_)), 1);
  EXPECT_EQ(count_replies(build_frame(ack_.with(&PacketSpec::tcp_flags, kRstAck))), 0);
  EXPECT_EQ(count_replies(build_frame(ack_.with(&PacketSpec::source, kOtherServer))), 0);
  ByteVector frame = build_frame(ack_);
  frame[45] ^= 1;  // The acknowledgment number.
  EXPECT_EQ(count_replies(frame), 0);
}

TEST_P(TcpReply, ResetsHaveTheirOwnRateLimit) {
  std::size_t reset_count = 0;
  for (int index = 0; index < 200; ++index) reset_count += count_replies(build_frame(ack_));
  EXPECT_EQ(reset_count, nat::IcmpRateLimiter::kDestinationRate);
  EXPECT_EQ(count_replies(build_frame(ack_.with(&PacketSpec::source, kSubscriberB))), 1);
  EXPECT_EQ(count_replies(build_frame(syn_.with(&PacketSpec::ttl, 1))), 1);
}

TEST_P(TcpReply, ARejectRuleAnswersInBothDirectionsAndOpensNothing) {
  const Endpoint external{kFirstExternal, 80};
  settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberB, external},
                              {packet::Protocol::kUdp, kSubscriberB, external}};
  settings.firewall_rules = {{.destinations = {{kOtherServer.address, 32}}},
                             {.notifies_sender = true, .name = "rest"}};
  for (const packet::Protocol protocol : kProtocols) {
    EXPECT_EQ(send(make_request(protocol, kSubscriberA, kOtherServer)), "firewall_denied");
    for (const PacketSpec& request :
         {make_request(protocol, kSubscriberA, kServer), make_request(protocol, kServer, external)}) {
      if (protocol == packet::Protocol::kIcmp && request.source == kServer) continue;
      const bool is_tcp = protocol == packet::Protocol::kTcp;
      EXPECT_EQ(send(request), is_tcp ? "firewall_rejected" : "firewall_rejected+icmp");
      EXPECT_TRUE(is_tcp || has_sent_error(kFirstExternal, packet::kAdministrativelyProhibited, request));
      EXPECT_FALSE(has_unheld_frame());
    }
  }
  EXPECT_EQ(send(make_udp(kServer, {kFirstExternal, 81})), "unsolicited");
  EXPECT_EQ(get_state().slots.get_used_count(), 0);
  EXPECT_EQ(get_counter(1).packet_count, 5);
}

}  // namespace
}  // namespace ftnat::test

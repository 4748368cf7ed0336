#include "packet/parse.h"

#include <gtest/gtest.h>

#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

constexpr Endpoint kSource = {{0x64400001}, 40000};
constexpr Endpoint kDestination = {{0xC0000209}, 443};
constexpr std::size_t kIp = 14;
constexpr std::size_t kTransport = 34;

PacketSpec make_spec(packet::Protocol protocol) {
  return {.protocol = protocol, .source = kSource, .destination = kDestination, .payload = make_payload(32)};
}

packet::DropReason parse(ByteVector bytes, packet::Packet& packet, Side side = Side::kInside) {
  bytes.shrink_to_fit();  // So that ASan sees a read past the frame.
  return packet::parse_packet(
      {.data = bytes.data(), .length = static_cast<std::uint16_t>(bytes.size()), .side = side}, packet);
}

ByteVector patch_be16(ByteVector bytes, std::size_t offset, std::uint16_t value) {
  write_be16(bytes, offset, value);
  return bytes;
}

TEST(Parse, LocalEndIsTheOutboundSourceAndTheInboundDestination) {
  for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
    packet::Packet packet;
    ASSERT_EQ(parse(build_frame(make_spec(protocol)), packet, Side::kInside), packet::DropReason::kNone);
    EXPECT_EQ(packet.flow.key,
              (packet::FlowKey{kSource.address, kDestination.address, 40000, 443, protocol, Side::kInside}));
    ASSERT_EQ(parse(build_frame(make_spec(protocol)), packet, Side::kOutside), packet::DropReason::kNone);
    EXPECT_EQ(packet.flow.key,
              (packet::FlowKey{kDestination.address, kSource.address, 443, 40000, protocol, Side::kOutside}));
  }
}

TEST(Parse, ReadsTcpFieldsBehindTagsAndOptionsAndClearsThemForOtherProtocols) {
  PacketSpec spec = make_spec(packet::Protocol::kTcp);
  spec.vlan_ether_types = {0x88A8, 0x8100};
  spec.ip_options = {0x94, 4, 0, 0};
  spec.tcp_options = {2, 4, 5, 180, 1, 3, 3, 7};
  spec.acknowledgment = 77;
  spec.padding_bytes = 9;
  packet::Packet packet;
  ASSERT_EQ(parse(build_frame(spec), packet), packet::DropReason::kNone);
  EXPECT_EQ(std::tie(packet.ip_offset, packet.transport_offset, packet.ip_length, packet.ttl),
            std::tuple(22, 46, 84, 64));
  const auto fields =
      std::tie(packet.flow.tcp.sequence, packet.flow.tcp.acknowledgment, packet.flow.tcp.payload_length,
               packet.flow.tcp.flags, packet.flow.tcp.window_scale);
  for (const packet::Protocol protocol : {packet::Protocol::kUdp, packet::Protocol::kIcmp}) {
    ASSERT_EQ(parse(build_frame(spec), packet), packet::DropReason::kNone);
    EXPECT_EQ(fields, std::tuple(1000U, 77U, 32, packet::kTcpSyn, 7));
    ASSERT_EQ(parse(build_frame(make_spec(protocol)), packet), packet::DropReason::kNone);
    EXPECT_EQ(fields, std::tuple(0U, 0U, 0, 0, 0));
  }
}

TEST(Parse, FindsTheWindowScale) {
  const std::pair<ByteVector, std::uint8_t> cases[] = {{{}, packet::kNoWindowScale},
                                                       {{1, 3, 3, 0}, 0},
                                                       {{3, 3, 200, 0}, 14},
                                                       {{0, 3, 3, 7}, packet::kNoWindowScale},
                                                       {{1, 1, 3, 3}, packet::kNoWindowScale},
                                                       {{8, 0, 1, 1, 1, 3, 3, 7}, packet::kNoWindowScale},
                                                       {{1, 1, 1, 3}, packet::kNoWindowScale},
                                                       {{9, 5, 3, 3, 2, 3, 3, 9}, 9}};
  for (const auto& [options, expected] : cases) {
    packet::Packet packet;
    ASSERT_EQ(
        parse(build_frame(make_spec(packet::Protocol::kTcp).with(&PacketSpec::tcp_options, options)), packet),
        packet::DropReason::kNone);
    EXPECT_EQ(packet.flow.tcp.window_scale, expected) << testing::PrintToString(options);
  }
}

TEST(Parse, ClassifiesKinds) {
  const PacketSpec echo = make_spec(packet::Protocol::kIcmp);
  const ByteVector reply = build_frame(echo.with(&PacketSpec::icmp_type, 0));
  const struct {
    const char* description;
    ByteVector frame;
    Side side;
    packet::PacketKind kind;
    std::uint16_t local_port;
  } cases[] = {
      {"outbound request", build_frame(echo), Side::kInside, packet::PacketKind::kFlow, 40000},
      {"inbound reply", reply, Side::kOutside, packet::PacketKind::kFlow, 443},
      {"inbound request", build_frame(echo), Side::kOutside, packet::PacketKind::kPortless, 0},
      {"outbound reply", reply, Side::kInside, packet::PacketKind::kPortless, 0},
      {"GRE", build_frame(make_spec(packet::Protocol::kGre)), Side::kInside, packet::PacketKind::kPortless,
       0},
      {"error", build_frame(echo.with(&PacketSpec::icmp_type, 3)), Side::kInside,
       packet::PacketKind::kIcmpError, 0},
      {"first fragment", build_fragment_frame(make_spec(packet::Protocol::kUdp), 0, 16), Side::kInside,
       packet::PacketKind::kFirstFragment, 40000},
      {"later fragment", build_fragment_frame(echo, 16, 40), Side::kInside,
       packet::PacketKind::kLaterFragment, 0},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.description);
    packet::Packet packet;
    ASSERT_EQ(parse(row.frame, packet, row.side), packet::DropReason::kNone);
    EXPECT_EQ(packet.kind, row.kind);
    EXPECT_EQ(packet.flow.key.local_port, row.local_port);
  }
}

TEST(Parse, NamesEachRejection) {
  const PacketSpec tcp_spec = make_spec(packet::Protocol::kTcp);
  const PacketSpec icmp_spec = make_spec(packet::Protocol::kIcmp);
  const ByteVector tcp = build_frame(tcp_spec);
  const ByteVector udp = build_frame(make_spec(packet::Protocol::kUdp));
  const std::tuple<const char*, ByteVector, packet::DropReason> cases[] = {
      {"IPv6", patch_be16(udp, 12, 0x86DD), packet::DropReason::kIpv6},
      {"ARP", patch_be16(udp, 12, 0x0806), packet::DropReason::kNotIp},
      {"three tags", build_frame(tcp_spec.with(&PacketSpec::vlan_ether_types, {0x8100, 0x8100, 0x8100})),
       packet::DropReason::kNotIp},
      {"protocol 0", patch_be16(udp, kIp + 8, 0x4000), packet::DropReason::kUnsupportedProtocol},
      {"redirect", build_frame(icmp_spec.with(&PacketSpec::icmp_type, 5)),
       packet::DropReason::kUnsupportedIcmp},
      {"fragmented error", build_fragment_frame(icmp_spec.with(&PacketSpec::icmp_type, 3), 0, 16),
       packet::DropReason::kUnsupportedIcmp},
      {"version 5", patch_be16(udp, kIp, 0x5500), packet::DropReason::kMalformed},
      {"header length 16", patch_be16(udp, kIp, 0x4400), packet::DropReason::kMalformed},
      {"total length below the header", patch_be16(udp, kIp + 2, 19), packet::DropReason::kMalformed},
      {"total length inside the UDP header", patch_be16(udp, kIp + 2, 27), packet::DropReason::kMalformed},
      {"total length inside the TCP header", patch_be16(tcp, kIp + 2, 39), packet::DropReason::kMalformed},
      {"total length inside the ICMP header", patch_be16(build_frame(icmp_spec), kIp + 2, 27),
       packet::DropReason::kMalformed},
      {"UDP length 7", patch_be16(udp, kTransport + 4, 7), packet::DropReason::kMalformed},
      {"UDP length beyond the packet", patch_be16(udp, kTransport + 4, 41), packet::DropReason::kMalformed},
      {"TCP data offset 4", patch_be16(tcp, kTransport + 12, 0x4002), packet::DropReason::kMalformed},
      {"TCP data offset beyond the packet", patch_be16(tcp, kTransport + 12, 0xE002),
       packet::DropReason::kMalformed},
      {"first fragment inside the TCP header", build_fragment_frame(tcp_spec, 0, 16),
       packet::DropReason::kMalformed},
      {"later fragment inside the TCP header", build_fragment_frame(tcp_spec, 8, 32),
       packet::DropReason::kMalformed},
      {"fragment of 12 bytes before another", build_fragment_frame(icmp_spec, 8, 20),
       packet::DropReason::kMalformed},
      {"empty fragment", build_fragment_frame(icmp_spec, 8, 8), packet::DropReason::kMalformed},
      {"fragment beyond 65,535", patch_be16(udp, kIp + 6, 0x1FFF), packet::DropReason::kMalformed},
  };
  for (const auto& [description, frame, expected] : cases) {
    packet::Packet packet;
    EXPECT_EQ(packet::get_name(parse(frame, packet)), packet::get_name(expected)) << description;
  }
}

TEST(Parse, RejectsEveryTruncation) {
  for (const packet::Protocol protocol :
       {packet::Protocol::kTcp, packet::Protocol::kUdp, packet::Protocol::kIcmp}) {
    ByteVector frame = build_frame(make_spec(protocol).with(&PacketSpec::vlan_ether_types, {0x8100}));
    while (!frame.empty()) {
      frame.pop_back();
      packet::Packet packet;
      EXPECT_EQ(parse(frame, packet), packet::DropReason::kMalformed) << frame.size();
    }
  }
}

}  // namespace
}  // namespace ftnat::test

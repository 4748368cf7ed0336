#include "packet/parse.h"

#include <gtest/gtest.h>

#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

constexpr Endpoint kSource = {{0x64400001}, 40000};
constexpr Endpoint kDestination = {{0xC0000209}, 443};
constexpr std::size_t kIp = 14;
constexpr std::size_t kTransport = 34;

PacketSpec make_spec(Protocol protocol) {
  return {.protocol = protocol, .source = kSource, .destination = kDestination, .payload = make_payload(32)};
}

DropReason parse(ByteVector bytes, Packet& packet, Side side = Side::kInside) {
  bytes.shrink_to_fit();  // So that ASan sees a read past the frame.
  return parse_packet(
      {.data = bytes.data(), .length = static_cast<std::uint16_t>(bytes.size()), .side = side}, packet);
}

ByteVector patch_be16(ByteVector bytes, std::size_t offset, std::uint16_t value) {
  write_be16(bytes, offset, value);
  return bytes;
}

TEST(Parse, LocalEndIsTheOutboundSourceAndTheInboundDestination) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    Packet packet;
    ASSERT_EQ(parse(build_frame(make_spec(protocol)), packet, Side::kInside), DropReason::kNone);
    EXPECT_EQ(packet.flow.key,
              (FlowKey{kSource.address, kDestination.address, 40000, 443, protocol, Side::kInside}));
    ASSERT_EQ(parse(build_frame(make_spec(protocol)), packet, Side::kOutside), DropReason::kNone);
    EXPECT_EQ(packet.flow.key,
              (FlowKey{kDestination.address, kSource.address, 443, 40000, protocol, Side::kOutside}));
  }
}

TEST(Parse, ReadsTcpFieldsBehindTagsAndOptionsAndClearsThemForOtherProtocols) {
  PacketSpec spec = make_spec(Protocol::kTcp);
  spec.vlan_ether_types = {0x88A8, 0x8100};
  spec.ip_options = {0x94, 4, 0, 0};
  spec.tcp_options = {2, 4, 5, 180, 1, 3, 3, 7};
  spec.acknowledgment = 77;
  spec.padding_bytes = 9;
  Packet packet;
  ASSERT_EQ(parse(build_frame(spec), packet), DropReason::kNone);
  EXPECT_EQ(std::tie(packet.ip_offset, packet.transport_offset, packet.ip_length, packet.ttl),
            std::tuple(22, 46, 84, 64));
  const auto fields =
      std::tie(packet.flow.tcp.sequence, packet.flow.tcp.acknowledgment, packet.flow.tcp.payload_length,
               packet.flow.tcp.flags, packet.flow.tcp.window_scale);
  for (const Protocol protocol : {Protocol::kUdp, Protocol::kIcmp}) {
    ASSERT_EQ(parse(build_frame(spec), packet), DropReason::kNone);
    EXPECT_EQ(fields, std::tuple(1000U, 77U, 32, kTcpSyn, 7));
    ASSERT_EQ(parse(build_frame(make_spec(protocol)), packet), DropReason::kNone);
    EXPECT_EQ(fields, std::tuple(0U, 0U, 0, 0, 0));
  }
}

TEST(Parse, FindsTheWindowScale) {
  const std::pair<ByteVector, std::uint8_t> cases[] = {
      {{}, kNoWindowScale},           {{1, 3, 3, 0}, 0},
      {{3, 3, 200, 0}, 14},           {{0, 3, 3, 7}, kNoWindowScale},
      {{1, 1, 3, 3}, kNoWindowScale}, {{8, 0, 1, 1, 1, 3, 3, 7}, kNoWindowScale},
      {{1, 1, 1, 3}, kNoWindowScale}, {{9, 5, 3, 3, 2, 3, 3, 9}, 9}};
  for (const auto& [options, expected] : cases) {
    Packet packet;
    ASSERT_EQ(parse(build_frame(make_spec(Protocol::kTcp).with(&PacketSpec::tcp_options, options)), packet),
              DropReason::kNone);
    EXPECT_EQ(packet.flow.tcp.window_scale, expected) << testing::PrintToString(options);
  }
}

TEST(Parse, ClassifiesKinds) {
  const PacketSpec echo = make_spec(Protocol::kIcmp);
  const ByteVector reply = build_frame(echo.with(&PacketSpec::icmp_type, 0));
  const struct {
    const char* description;
    ByteVector frame;
    Side side;
    PacketKind kind;
    std::uint16_t local_port;
  } cases[] = {
      {"outbound request", build_frame(echo), Side::kInside, PacketKind::kFlow, 40000},
      {"inbound reply", reply, Side::kOutside, PacketKind::kFlow, 443},
      {"inbound request", build_frame(echo), Side::kOutside, PacketKind::kReverseQuery, 0},
      {"outbound reply", reply, Side::kInside, PacketKind::kReverseQuery, 0},
      {"error", build_frame(echo.with(&PacketSpec::icmp_type, 3)), Side::kInside, PacketKind::kIcmpError, 0},
      {"first fragment", build_fragment_frame(make_spec(Protocol::kUdp), 0, 16), Side::kInside,
       PacketKind::kFirstFragment, 40000},
      {"later fragment", build_fragment_frame(echo, 16, 40), Side::kInside, PacketKind::kLaterFragment, 0},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.description);
    Packet packet;
    ASSERT_EQ(parse(row.frame, packet, row.side), DropReason::kNone);
    EXPECT_EQ(packet.kind, row.kind);
    EXPECT_EQ(packet.flow.key.local_port, row.local_port);
  }
}

TEST(Parse, NamesEachRejection) {
  const PacketSpec tcp_spec = make_spec(Protocol::kTcp);
  const PacketSpec icmp_spec = make_spec(Protocol::kIcmp);
  const ByteVector tcp = build_frame(tcp_spec);
  const ByteVector udp = build_frame(make_spec(Protocol::kUdp));
  const std::tuple<const char*, ByteVector, DropReason> cases[] = {
      {"IPv6", patch_be16(udp, 12, 0x86DD), DropReason::kIpv6},
      {"ARP", patch_be16(udp, 12, 0x0806), DropReason::kNotIp},
      {"three tags", build_frame(tcp_spec.with(&PacketSpec::vlan_ether_types, {0x8100, 0x8100, 0x8100})),
       DropReason::kNotIp},
      {"GRE", patch_be16(udp, kIp + 8, 0x402F), DropReason::kUnsupportedProtocol},
      {"redirect", build_frame(icmp_spec.with(&PacketSpec::icmp_type, 5)), DropReason::kUnsupportedIcmp},
      {"fragmented error", build_fragment_frame(icmp_spec.with(&PacketSpec::icmp_type, 3), 0, 16),
       DropReason::kUnsupportedIcmp},
      {"version 5", patch_be16(udp, kIp, 0x5500), DropReason::kMalformed},
      {"header length 16", patch_be16(udp, kIp, 0x4400), DropReason::kMalformed},
      {"total length below the header", patch_be16(udp, kIp + 2, 19), DropReason::kMalformed},
      {"total length inside the UDP header", patch_be16(udp, kIp + 2, 27), DropReason::kMalformed},
      {"total length inside the TCP header", patch_be16(tcp, kIp + 2, 39), DropReason::kMalformed},
      {"total length inside the ICMP header", patch_be16(build_frame(icmp_spec), kIp + 2, 27),
       DropReason::kMalformed},
      {"UDP length 7", patch_be16(udp, kTransport + 4, 7), DropReason::kMalformed},
      {"UDP length beyond the packet", patch_be16(udp, kTransport + 4, 41), DropReason::kMalformed},
      {"TCP data offset 4", patch_be16(tcp, kTransport + 12, 0x4002), DropReason::kMalformed},
      {"TCP data offset beyond the packet", patch_be16(tcp, kTransport + 12, 0xE002), DropReason::kMalformed},
      {"first fragment inside the TCP header", build_fragment_frame(tcp_spec, 0, 16), DropReason::kMalformed},
      {"later fragment inside the TCP header", build_fragment_frame(tcp_spec, 8, 32), DropReason::kMalformed},
      {"fragment of 12 bytes before another", build_fragment_frame(icmp_spec, 8, 20), DropReason::kMalformed},
      {"empty fragment", build_fragment_frame(icmp_spec, 8, 8), DropReason::kMalformed},
      {"fragment beyond 65,535", patch_be16(udp, kIp + 6, 0x1FFF), DropReason::kMalformed},
  };
  for (const auto& [description, frame, expected] : cases) {
    Packet packet;
    EXPECT_EQ(get_name(parse(frame, packet)), get_name(expected)) << description;
  }
}

TEST(Parse, RejectsEveryTruncation) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    ByteVector frame = build_frame(make_spec(protocol).with(&PacketSpec::vlan_ether_types, {0x8100}));
    while (!frame.empty()) {
      frame.pop_back();
      Packet packet;
      EXPECT_EQ(parse(frame, packet), DropReason::kMalformed) << frame.size();
    }
  }
}

}  // namespace
}  // namespace ftnat::test

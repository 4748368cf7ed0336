// The NAT here is the stateless translation of src/packet, with which the bench shares no code.
#include "bench/traffic/ipv6_frames.h"

#include <gtest/gtest.h>

#include "bench/traffic/frame_builder.h"
#include "packet/nat64.h"
#include "port/network_end.h"

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kIpv6Subscriber = 0x64400007;
constexpr std::size_t kStartOffset = 2 * kFrameHeadroomBytes;
using FrameBytes = std::vector<std::uint8_t>;

// Returns what the checker gets for `spec`, if the NAT changes the byte at corrupt_offset, and what it
// expects. Both are empty if the emitted frame has no such byte.
std::pair<FrameBytes, FrameBytes> pass_frame(PacketSpec spec, Side side,
                                             std::optional<std::size_t> corrupt_offset) {
  constexpr packet::Nat64Parameters kParameters = {Ipv6Plan::kNat64Prefix, 1500, Ipv6Plan::kInsideMtu,
                                                   Ipv6Plan::kInsideMtu};
  const Ipv6Plan plan(1);
  spec.tuple = side == Side::kInside ? Tuple{kIpv6Subscriber, 0xC6130001, 5000, 443}
                                     : Tuple{0xC6130001, kIpv6Subscriber, 443, 5000};
  FrameBytes buffer(2048, port::kBufferFillByte);
  Frame frame{&buffer[kStartOffset], 0, spec.get_wire_length(), side};
  build_frame(spec, 0x12'3456'789A, kInitialTtl, frame.data);
  const FrameBytes expected(frame.data, frame.data + frame.length);
  convert_sent_frame(plan, frame);
  packet::Packet packet;
  if (side == Side::kInside) {
    EXPECT_EQ(packet::parse_ipv6_packet(frame, kParameters.prefix, packet), packet::DropReason::kNone);
    packet::translate_to_ipv4(frame, packet, kParameters, {kIpv6Subscriber}, 77);
  } else {
    EXPECT_EQ(packet::parse_packet(frame, packet), packet::DropReason::kNone);
    packet::translate_to_ipv6(frame, packet, kParameters, Ipv6Plan::get_host({kIpv6Subscriber}));
  }
  frame.side = get_opposite(side);
  if (corrupt_offset >= frame.length) return {};
  if (corrupt_offset) frame.data[*corrupt_offset] ^= 4;
  convert_emitted_frame(plan, frame);
  return {{frame.data, frame.data + frame.length}, expected};
}

TEST(Ipv6Frames, ConversionRestoresACorrectFrameAndNoOther) {
  const std::vector<PacketSpec> specs = {
      {.length = kTcpHeadersBytes, .tcp_flags = kTcpAck},
      {.length = kSynFrameBytes, .tcp_flags = kTcpSyn},
      {.length = 1514, .tcp_flags = kTcpAck},
      {.length = 60, .form = PacketForm::kUdp},
      {.length = 1274, .form = PacketForm::kUdp},
      {.length = 1275, .form = PacketForm::kUdp},
      {.length = 101, .form = PacketForm::kEchoRequest},
      {.length = 101, .form = PacketForm::kEchoReply},
      {.sequence = 9, .length = 98, .form = PacketForm::kFirstFragment},
      {.sequence = 9, .length = 98, .form = PacketForm::kLastFragment},
      {.length = kIcmpErrorFrameBytes, .form = PacketForm::kErrorAboutTcp},
      {.length = kIcmpErrorFrameBytes, .form = PacketForm::kErrorAboutUdp}};
  for (const PacketSpec& spec : specs) {
    for (const Side side : {Side::kInside, Side::kOutside}) {
      SCOPED_TRACE(to_string(spec) + (side == Side::kInside ? " outbound" : " inbound"));
      const auto [received, expected] = pass_frame(spec, side, std::nullopt);
      ASSERT_EQ(received, expected);
      for (std::size_t offset = 0; offset < 128; ++offset) {
        const auto [corrupt, intact] = pass_frame(spec, side, offset);
        if (intact.empty()) break;
        ASSERT_NE(corrupt, intact) << offset;
      }
    }
  }
}

TEST(Ipv6Frames, EveryRangeOfSubscribersHasTheShare) {
  const Ipv6Plan plan(0.25);
  for (std::uint32_t first = kIpv6Subscriber; first < kIpv6Subscriber + 10'000; first += 100) {
    int ipv6_count = 0;
    for (std::uint32_t address = first; address < first + 100; ++address)
      ipv6_count += plan.is_ipv6({address}) ? 1 : 0;
    ASSERT_NEAR(ipv6_count, 25, 2);
  }
  EXPECT_EQ(Ipv6Plan(1).format_subscriber({kIpv6Subscriber}), "2001:db8:6440:7::/64");
  EXPECT_EQ(Ipv6Plan::parse_subscriber("2001:db8:6440:7::/64").value, kIpv6Subscriber);
}

}  // namespace
}  // namespace ftnat::bench

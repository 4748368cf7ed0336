#include "packet/rewrite.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

ByteVector rewrite(ByteVector bytes, Side side, Endpoint translated) {
  Frame frame{.data = bytes.data(), .length = static_cast<std::uint16_t>(bytes.size()), .side = side};
  packet::Packet packet;
  EXPECT_EQ(packet::parse_packet(frame, packet), packet::DropReason::kNone);
  packet::rewrite_local_endpoint(frame, packet, translated);
  return bytes;
}

TEST(Rewrite, EqualsAFrameBuiltFromScratch) {
  std::mt19937 random(1);
  const auto draw_endpoint = [&] {
    return Endpoint{{static_cast<std::uint32_t>(random())}, static_cast<std::uint16_t>(random())};
  };
  for (int index = 0; index < 200'000; ++index) {
    const auto side = static_cast<Side>(random() % 2);
    PacketSpec spec = {.protocol = std::array{packet::Protocol::kTcp, packet::Protocol::kUdp,
                                              packet::Protocol::kIcmp}[random() % 3],
                       .source = draw_endpoint(),
                       .destination = draw_endpoint(),
                       .ttl = static_cast<std::uint8_t>(random() % 255 + 1),
                       .has_udp_checksum = random() % 8 != 0,
                       .icmp_type = static_cast<std::uint8_t>(side == Side::kInside ? 8 : 0),
                       .vlan_ether_types = std::vector<std::uint16_t>(random() % 3, 0x8100),
                       .ip_options = ByteVector(random() % 11 * 4, 1),
                       .payload = make_payload(random() % 8),
                       .padding_bytes = random() % 4};
    const Endpoint translated = draw_endpoint();
    const ByteVector actual = rewrite(build_frame(spec), side, translated);
    (side == Side::kInside ? spec.source : spec.destination) = translated;
    --spec.ttl;
    ASSERT_EQ(actual, build_frame(spec)) << index;
  }
}

// Every port makes every checksum value, so this covers a computed 0 for each protocol.
TEST(Rewrite, IsCorrectForEveryChecksumValue) {
  for (const packet::Protocol protocol :
       {packet::Protocol::kTcp, packet::Protocol::kUdp, packet::Protocol::kIcmp}) {
    PacketSpec spec = {.protocol = protocol, .source = {{1}, 2}, .destination = {{3}, 4}, .icmp_type = 0};
    const ByteVector original = build_frame(spec);
    --spec.ttl;
    for (std::uint32_t port = 0; port <= UINT16_MAX; ++port) {
      spec.destination = {{0x0A000001}, static_cast<std::uint16_t>(port)};
      ASSERT_EQ(rewrite(original, Side::kOutside, spec.destination), build_frame(spec)) << port;
    }
  }
}

TEST(Rewrite, WrongChecksumsStayWrongByTheSameAmount) {
  constexpr Endpoint kTranslated = {{0xCB007101}, 5000};
  const auto corrupt = [](ByteVector bytes) {
    bytes[15] ^= 0x10;     // Type of service: the IP checksum.
    bytes.back() ^= 0x20;  // Payload: the transport checksum.
    return bytes;
  };
  for (const packet::Protocol protocol :
       {packet::Protocol::kTcp, packet::Protocol::kUdp, packet::Protocol::kIcmp}) {
    const PacketSpec spec = {
        .protocol = protocol, .source = {{1}, 2}, .destination = {{3}, 4}, .payload = make_payload(5)};
    EXPECT_EQ(rewrite(corrupt(build_frame(spec)), Side::kInside, kTranslated),
              corrupt(build_frame(spec.with(&PacketSpec::source, kTranslated).with(&PacketSpec::ttl, 63))));
  }
}

}  // namespace
}  // namespace ftnat::test

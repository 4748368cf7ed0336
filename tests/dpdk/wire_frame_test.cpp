#include "bench/dpdk/wire_frame.h"

#include <gtest/gtest.h>

#include "bench/dpdk/dpdk_plan.h"
#include "bench/traffic/frame_builder.h"
#include "port/ethernet/source_mac.h"

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kToken = kTokenMask - 3;  // The clock wraps within its lifetime.
constexpr NodeIndex kNode = 2;

// A generator's frame, which a node has forwarded unchanged but for its addresses.
struct ForwardedFrame {
  explicit ForwardedFrame(PacketForm form = PacketForm::kUdp, std::uint16_t length = 1058)
      : frame{&buffer[64], 0, length, Side::kOutside} {
    build_frame({.length = length, .form = form}, /*tag=*/0x12'3456'789A, kInitialTtl, frame.data);
    original.assign(frame.data, frame.data + length);
    convert_to_wire(frame);
    std::ranges::copy(kNextHopMacs[1], frame.data);
    std::ranges::copy(port::SourceMac({}, {}, kNode).make_address(kToken),
                      frame.data + sizeof(port::MacAddress));
    frame.side = Side::kInside;
  }
  [[nodiscard]] bool is_original() const {
    return std::ranges::equal(original, std::span(frame.data, frame.length));
  }

  std::vector<std::uint8_t> buffer = std::vector<std::uint8_t>(2048, port::kBufferFillByte);
  Frame frame;
  std::vector<std::uint8_t> original;
};

TEST(WireFrame, EveryFormReturnsWithItsTagAndSide) {
  for (const PacketForm form :
       {PacketForm::kTcp, PacketForm::kUdp, PacketForm::kFirstFragment, PacketForm::kLastFragment}) {
    for (const std::uint16_t length : {66, 1514}) {
      ForwardedFrame forwarded(form, length);
      ASSERT_TRUE(convert_from_wire(forwarded.frame, kNode, kToken));
      EXPECT_TRUE(forwarded.is_original());
      EXPECT_EQ(forwarded.frame.side, Side::kOutside);
    }
  }
}

TEST(WireFrame, TheFenceDropsAnExpiredToken) {
  const auto passes_fence = [](std::uint32_t now_ticks) {
    ForwardedFrame forwarded;
    return convert_from_wire(forwarded.frame, kNode, now_ticks);
  };
  EXPECT_TRUE(passes_fence((kToken + kTokenLifetimeTicks - 1) & kTokenMask));
  EXPECT_FALSE(passes_fence((kToken + kTokenLifetimeTicks) & kTokenMask));
  EXPECT_FALSE(passes_fence(kToken - 1));
}

TEST(WireFrame, AWrongNextHopSourceOrVlanReachesTheCheckerUnrestored) {
  for (const std::size_t offset : {5, 6, 8, 15}) {
    ForwardedFrame forwarded;
    forwarded.frame.data[offset] ^= 0x40;
    ASSERT_TRUE(convert_from_wire(forwarded.frame, kNode, kToken));
    EXPECT_FALSE(forwarded.is_original()) << offset;
  }
}

}  // namespace
}  // namespace ftnat::bench

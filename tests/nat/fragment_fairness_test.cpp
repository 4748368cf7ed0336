// A flood of datagrams that never complete, many times the cache's size, passes between the fragments of one
// quiet datagram.
#include <gtest/gtest.h>

#include "nat/translate/fragment_cache.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

constexpr std::uint32_t kSubscriber = 0x64400001, kRemote = 0xC6120001, kExternal = 0xCB007101;
constexpr std::size_t kFloodCount = 40'000;
constexpr std::uint32_t kQuietCount = 200;

struct Flood {
  const char* name;
  Side side;
  std::uint32_t sender_count;
  std::uint32_t target_count;
  bool is_first_fragment;  // Of a connection that admits it.
  std::size_t payload_bytes;
};

class FragmentFairness : public testing::TestWithParam<Flood> {
 protected:
  nat::FragmentCache::Result add_fragment(const PacketSpec& spec, Side side, bool is_first) {
    ByteVector bytes = build_fragment_frame(spec, is_first ? 0 : 16, is_first ? 16 : SIZE_MAX);
    const Frame frame{bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), side};
    packet::Packet packet;
    EXPECT_EQ(packet::parse_packet(frame, packet), packet::DropReason::kNone);
    return cache_.add_fragment(frame, packet, is_first ? std::optional(nat::Route{}) : std::nullopt, 0);
  }

  void send_flood() {
    const Flood& flood = GetParam();
    const bool is_outbound = flood.side == Side::kInside;
    PacketSpec spec{.payload = make_payload(flood.payload_bytes)};
    for (std::uint32_t index = 0; index < kFloodCount; ++index) {
      spec.source = {{(is_outbound ? kSubscriber : kRemote) + 1000 + index % flood.sender_count}, 1};
      spec.destination = {{(is_outbound ? kRemote : kExternal) + index % flood.target_count}, 1};
      spec.identification = index;
      add_fragment(spec, flood.side, flood.is_first_fragment);
    }
  }

  // Half are outbound. The inbound ones are for the flood's first target.
  template <class Function>
  void visit_quiet_datagrams(Function function) {
    for (std::uint32_t index = 0; index < kQuietCount; ++index) {
      const bool is_outbound = index % 2 == 0;
      function(PacketSpec{.source = {{(is_outbound ? kSubscriber : kRemote) + index}, 1},
                          .destination = {{is_outbound ? kRemote : kExternal}, 1},
                          .payload = make_payload(24)},
               is_outbound ? Side::kInside : Side::kOutside);
    }
  }

  nat::FragmentCache cache_{1};
};

TEST_P(FragmentFairness, AQuietDatagramInOrderPasses) {
  visit_quiet_datagrams([&](const PacketSpec& spec, Side side) { add_fragment(spec, side, true); });
  send_flood();
  std::size_t passed_count = 0;
  visit_quiet_datagrams([&](const PacketSpec& spec, Side side) {
    passed_count += add_fragment(spec, side, false).route.has_value() ? 1 : 0;
  });
  EXPECT_EQ(passed_count, kQuietCount);
}

class ReorderedFragmentFairness : public FragmentFairness {};

TEST_P(ReorderedFragmentFairness, AQuietDatagramPasses) {
  visit_quiet_datagrams([&](const PacketSpec& spec, Side side) { add_fragment(spec, side, false); });
  send_flood();
  std::size_t passed_count = 0;
  visit_quiet_datagrams([&](const PacketSpec& spec, Side side) {
    passed_count += add_fragment(spec, side, true).released.size();
  });
  EXPECT_EQ(passed_count, kQuietCount);
}

const auto kIdentifiableFloods = testing::Values(Flood{"OneSubscriber", Side::kInside, 1, 1, false, 24},
                                                 Flood{"FirstFragments", Side::kInside, 1, 50, true, 24},
                                                 Flood{"LargeFragments", Side::kInside, 1, 1, false, 5000},
                                                 Flood{"TwentySubscribers", Side::kInside, 20, 1, false, 24},
                                                 Flood{"OneRemoteHost", Side::kOutside, 1, 1, false, 24});
// Nothing distinguishes their fragments from those of a reordered datagram.
const auto kForgedFloods = testing::Values(Flood{"OneTarget", Side::kOutside, 60'000, 1, false, 24},
                                           Flood{"ManyTargets", Side::kOutside, 60'000, 4096, false, 24});
const auto kGetName = [](const auto& flood) { return flood.param.name; };
INSTANTIATE_TEST_SUITE_P(Identifiable, FragmentFairness, kIdentifiableFloods, kGetName);
INSTANTIATE_TEST_SUITE_P(Identifiable, ReorderedFragmentFairness, kIdentifiableFloods, kGetName);
INSTANTIATE_TEST_SUITE_P(Forged, FragmentFairness, kForgedFloods, kGetName);

}  // namespace
}  // namespace ftnat::test

// Two datagrams for different subscribers share an identification.
#include <gtest/gtest-spi.h>

#include <deque>
#include <numeric>

#include "nat/translate/fragment_cache.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

constexpr std::size_t kPartBytes = 64;

// Three caches that exchange their reports after each fragment. Each payload byte is its subscriber's index.
class CacheGroup {
 public:
  CacheGroup() {
    for (NodeIndex node = 0; node < kGroupSize; ++node) caches_.emplace_back(node, node, 1);
  }

  void add_fragment(NodeIndex node, const PacketSpec& datagram, std::size_t index) {
    ByteVector bytes = build_fragment_frame(datagram, index * kPartBytes, (index + 1) * kPartBytes);
    const Frame frame = {bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), Side::kOutside};
    packet::Packet packet;
    ASSERT_EQ(packet::parse_packet(frame, packet), packet::DropReason::kNone);
    std::optional<nat::Route> route;
    if (index == 0) route.emplace().inbound = nat::Route::Leg{.subscriber = bytes.back()};
    nat::FragmentCache::Result result = caches_[node].add_fragment(frame, packet, route, 0);
    if (result.route) count_delivery(bytes, *result.route);
    if (result.incomplete_key) result.report = caches_[node].share_route(*result.incomplete_key);
    for (std::deque results{std::pair(node, result)}; !results.empty(); results.pop_front()) {
      const auto& [sender, next] = results.front();
      for (const auto& held : next.released) count_delivery(held.bytes, next.route.value());
      for (NodeIndex peer = 0; next.report && peer < kGroupSize; ++peer) {
        if (peer != sender && (are_all_linked || peer == 0 || sender == 0))
          results.emplace_back(peer, caches_[peer].add_report(sender, *next.report, 0));
      }
    }
  }

  bool are_all_linked = true;  // Otherwise nodes 1 and 2 do not hear each other.
  std::size_t misdelivered_count = 0;
  std::size_t delivered_count = 0;

 private:
  void count_delivery(const ByteVector& bytes, const nat::Route& route) {
    ++(route.inbound.value().subscriber == bytes.back() ? delivered_count : misdelivered_count);
  }

  std::deque<nat::FragmentCache> caches_;
};

PacketSpec make_datagram(packet::Protocol protocol, std::uint8_t subscriber, std::size_t fragment_count) {
  return PacketSpec{.protocol = protocol}.with(&PacketSpec::payload,
                                               ByteVector(fragment_count * kPartBytes - 24, subscriber));
}

std::vector<std::size_t> draw_order(std::size_t fragment_count, std::minstd_rand& random) {
  std::vector<std::size_t> order(fragment_count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random);
  return order;
}

TEST(FragmentIdentity, NoLossOrOrderMisdeliversAFragmentWithAChecksum) {
  for (std::uint32_t seed = 1; seed <= 300; ++seed) {
    std::minstd_rand random(seed);
    CacheGroup group;
    const packet::Protocol protocol = seed % 2 == 0 ? packet::Protocol::kUdp : packet::Protocol::kTcp;
    const NodeIndex node_count = 1 + seed % kGroupSize;
    for (const std::uint8_t subscriber : {1, 16, 231}) {  // No mix of these has the sum of one.
      const std::size_t fragment_count = 2 + random() % 4;
      for (const std::size_t index : draw_order(fragment_count, random)) {
        if (random() % 3 != 0)
          group.add_fragment(random() % node_count, make_datagram(protocol, subscriber, fragment_count),
                             index);
      }
    }
    ASSERT_EQ(group.misdelivered_count, 0U) << "seed " << seed;
  }
}

TEST(FragmentIdentity, NoInterleavingMisdeliversAFragmentWithAChecksum) {
  for (std::uint32_t seed = 1; seed <= 1000; ++seed) {
    std::minstd_rand random(seed);
    CacheGroup group;
    const std::size_t first_count = 3 + random() % 2;
    for (const std::size_t index : draw_order(first_count + 3, random)) {
      const NodeIndex node = random() % (2 + seed % 2);
      if (index < first_count) {
        group.add_fragment(node, make_datagram(packet::Protocol::kUdp, 1, first_count), index);
      } else {
        group.add_fragment(node, make_datagram(packet::Protocol::kUdp, 16, 3), index - first_count);
      }
    }
    ASSERT_EQ(group.misdelivered_count, 0U) << "seed " << seed;
  }
}

TEST(FragmentIdentity, APeersVerdictDoesNotCoverAReplacedFragment) {
  CacheGroup group;
  const PacketSpec datagram = make_datagram(packet::Protocol::kUdp, 1, 4);
  group.add_fragment(0, datagram, 0);
  group.add_fragment(1, datagram, 1);
  group.add_fragment(1, make_datagram(packet::Protocol::kUdp, 16, 3), 1);
  for (const std::size_t index : {2, 3}) group.add_fragment(0, datagram, index);
  EXPECT_EQ(group.misdelivered_count, 0U);
}

// As with UDP options, the surplus keeps the checksum right over the whole IP payload too.
TEST(FragmentIdentity, BytesAfterTheUdpLengthPass) {
  CacheGroup group;
  const PacketSpec datagram = make_datagram(packet::Protocol::kUdp, 1, 2);
  PacketSpec extended = datagram;
  for (const std::uint8_t byte : {0xFF, 0xFA, 0, 1}) extended.payload.push_back(byte);
  group.add_fragment(0, datagram, 0);
  group.add_fragment(0, extended, 1);
  EXPECT_EQ(group.delivered_count, 2U);
}

TEST(FragmentIdentity, EveryOrderPassesOnAnyNodes) {
  std::minstd_rand random(1);
  CacheGroup group;
  for (std::uint16_t identification = 0; identification < 2000; ++identification) {
    const std::size_t fragment_count = 2 + random() % 5;
    PacketSpec datagram =
        make_datagram(random() % 2 == 0 ? packet::Protocol::kUdp : packet::Protocol::kTcp, 1, fragment_count);
    datagram.identification = identification;
    datagram.has_udp_checksum = random() % 2 == 0;
    for (const std::size_t index : draw_order(fragment_count, random))
      group.add_fragment(random() % kGroupSize, datagram, index);
    ASSERT_EQ(std::exchange(group.delivered_count, 0), fragment_count) << identification;
  }
}

TEST(FragmentIdentity, TheFirstFragmentsNodeVerifiesForTwoThatDoNotHearEachOther) {
  CacheGroup group;
  group.are_all_linked = false;
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    group.add_fragment(node, make_datagram(packet::Protocol::kUdp, 1, kGroupSize), node);
  EXPECT_EQ(group.delivered_count, kGroupSize);
}

TEST(FragmentIdentity, InterleavedLargeDatagramsPassInOneShard) {
  constexpr std::size_t kFragmentCount = 1000;
  CacheGroup group;
  PacketSpec datagram = make_datagram(packet::Protocol::kUdp, 1, kFragmentCount);
  for (std::size_t index = 0; index < 2 * kFragmentCount; ++index) {
    datagram.identification = index % 2;
    group.add_fragment(0, datagram, index / 2);
  }
  EXPECT_EQ(group.delivered_count, 2 * kFragmentCount);
}

TEST(FragmentIdentity, TheUdpLengthSeparatesDatagramsWithoutAChecksum) {
  for (const auto& [old_count, new_count] : {std::pair(2, 4), std::pair(4, 3)}) {
    CacheGroup group;
    const auto add_fragment = [&](std::uint8_t subscriber, std::size_t fragment_count, std::size_t index) {
      PacketSpec datagram = make_datagram(packet::Protocol::kUdp, subscriber, fragment_count);
      datagram.has_udp_checksum = false;
      group.add_fragment(0, datagram, index);
    };
    add_fragment(1, old_count, 0);
    for (int index = 1; index <= new_count; ++index) add_fragment(2, new_count, index % new_count);
    EXPECT_EQ(group.misdelivered_count, 0U);
  }
}

// An expected failure: a known issue. No field tells these from the two fragments of one datagram.
TEST(FragmentIdentity, DatagramsOfOneLengthWithoutAChecksumMix) {
  CacheGroup group;
  for (const std::uint8_t index : {0, 1}) {
    PacketSpec datagram = make_datagram(packet::Protocol::kUdp, /*subscriber=*/1 + index, 2);
    datagram.has_udp_checksum = false;
    group.add_fragment(0, datagram, index);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(group.misdelivered_count, 0U), "misdelivered_count");
}

}  // namespace
}  // namespace ftnat::test

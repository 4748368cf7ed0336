#include "nat/translate/fragment_cache.h"

#include <gtest/gtest.h>

#include <set>

#include "base/threads.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

// A first fragment gets a route whose required_batch is the datagram's identification.
nat::FragmentCache::Result add_fragment(nat::FragmentCache& cache, ByteVector bytes,
                                        std::uint16_t identification, GroupTimeMs now_ms = 0) {
  write_be16(bytes, 18, identification);
  const Frame frame = {bytes.data(), 0, static_cast<std::uint16_t>(bytes.size())};
  packet::Packet packet;
  EXPECT_EQ(packet::parse_packet(frame, packet), packet::DropReason::kNone);
  const bool is_first = packet.kind == packet::PacketKind::kFirstFragment;
  return cache.add_fragment(
      frame, packet,
      is_first ? std::optional(nat::Route{.required_batch = BatchIndex{identification}}) : std::nullopt,
      now_ms);
}

TEST(FragmentCache, FragmentsOnDifferentThreadsEachGetTheirRouteOnce) {
  constexpr std::size_t kThreadCount = 4;
  constexpr std::uint16_t kDatagramCount = 4000;
  const PacketSpec spec = {.payload = make_payload(kThreadCount * 16 - 8)};
  nat::FragmentCache cache(1);
  std::atomic<std::size_t> routed_count = 0;
  run_on_threads(kThreadCount, [&](std::size_t thread) {
    const ByteVector fragment = build_fragment_frame(spec, thread * 16, thread * 16 + 16);
    for (std::uint16_t identification = 0; identification < kDatagramCount; ++identification) {
      const nat::FragmentCache::Result result = add_fragment(cache, fragment, identification);
      if (!result.route) continue;
      EXPECT_EQ(result.route->required_batch, identification);
      for (const auto& held : result.released) EXPECT_EQ(read_be(held.bytes, 18, 2), identification);
      routed_count += 1 + result.released.size();
    }
  });
  EXPECT_EQ(routed_count, kThreadCount * kDatagramCount);
  EXPECT_EQ(cache.clear(), 0U);
}

// Without a checksum, only the distance tells a leftover from the datagram 65,536 identifications later.
TEST(FragmentCache, WrappingIdentificationsSpliceNoDatagrams) {
  constexpr std::uint32_t kDatagramsPerMs = 15;
  // Every datagram is fragmented, or one in 32.
  for (const std::uint32_t stride : {1, 32}) {
    const PacketSpec spec =
        PacketSpec{.payload = make_payload(24)}.with(&PacketSpec::has_udp_checksum, false);
    const ByteVector first = build_fragment_frame(spec, 0, 16);
    ByteVector last = build_fragment_frame(spec, 16, 32);
    constexpr std::size_t kPayloadOffset = 34;
    nat::FragmentCache cache(1);
    std::mt19937 random(1);
    for (std::uint32_t number = 0; number < 3 * 65'536; number += stride) {
      const GroupTimeMs now_ms{number / kDatagramsPerMs};
      write_be16(last, kPayloadOffset, number >> 16);
      const bool has_first = random() % 200 != 0;
      const bool has_last = random() % 200 != 0;
      const bool is_reversed = random() % 2 == 0;
      std::size_t routed_count = 0;  // Of last fragments.
      if (has_last && is_reversed) routed_count += add_fragment(cache, last, number, now_ms).route ? 1 : 0;
      if (has_first) routed_count += add_fragment(cache, first, number, now_ms).released.size();
      if (has_last && !is_reversed) routed_count += add_fragment(cache, last, number, now_ms).route ? 1 : 0;
      ASSERT_EQ(routed_count, has_first && has_last ? 1U : 0U) << "datagram " << number;
    }
  }
}

TEST(IdentificationTable, NodesNeverAllocateTheSameValue) {
  std::set<std::uint16_t> values;
  for (NodeIndex node_index = 0; node_index < kGroupSize; ++node_index) {
    nat::IdentificationTable table(node_index, node_index, 1);
    for (std::uint32_t count = 0; count < nat::IdentificationTable::kValuesPerNode; ++count)
      values.insert(table.allocate_identification({{1}, static_cast<std::uint16_t>(count)}, {2}, {}));
  }
  EXPECT_EQ(values.size(), 65'535U);
}

TEST(FragmentCache, HeldBytesAreBoundedAndEveryEvictionIsCounted) {
  constexpr std::size_t kFragmentBytes = 9000;
  constexpr std::uint16_t kFragmentCount = 12'000;
  const ByteVector fragment = build_fragment_frame({.payload = make_payload(kFragmentBytes)}, 8, SIZE_MAX);
  nat::FragmentCache cache(1);
  std::size_t evicted_count = 0;
  for (std::uint16_t identification = 0; identification < kFragmentCount; ++identification) {
    evicted_count += add_fragment(cache, fragment, identification).evicted_count;
  }
  const std::size_t held_count = cache.clear();
  EXPECT_EQ(held_count + evicted_count, kFragmentCount);
  EXPECT_LE(held_count * kFragmentBytes,
            nat::FragmentCache::kShardCount * nat::FragmentCache::kHeldBytesPerShard);
}

}  // namespace
}  // namespace ftnat::test

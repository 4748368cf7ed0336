#include "nat/translate/fragment_cache.h"

#include <gtest/gtest.h>

#include "base/threads.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

// A first fragment gets a route whose required_batch is the datagram's identification.
nat::FragmentCache::Result add_fragment(nat::FragmentCache& cache, ByteVector bytes,
                                        std::uint16_t identification) {
  write_be16(bytes, 18, identification);
  const Frame frame = {bytes.data(), 0, static_cast<std::uint16_t>(bytes.size())};
  packet::Packet packet;
  EXPECT_EQ(packet::parse_packet(frame, packet), packet::DropReason::kNone);
  const bool is_first = packet.kind == packet::PacketKind::kFirstFragment;
  return cache.add_fragment(
      frame, packet,
      is_first ? std::optional(nat::Route{.required_batch = BatchIndex{identification}}) : std::nullopt, 0);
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

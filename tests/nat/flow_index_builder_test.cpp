#include "nat/state/flow_index_builder.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ftnat::nat {
namespace {

// Slot i + 1 has hashes[i]. Each key must be found, and erasing them all must leave no spill count.
void check_built_index(std::size_t key_count, const std::vector<std::uint64_t>& hashes) {
  FlowIndex index(key_count);
  FlowIndexBuilder builder(index);
  run_on_threads(3, [&](std::size_t thread_index) {
    FlowIndexBuilder::Writer writer(builder);
    for (std::size_t key = thread_index; key < hashes.size(); key += 3) writer.add_key(hashes[key], key + 1);
    writer.flush_keys();
  });
  FlowIndexBuilder::KeyBuffer keys;
  for (std::size_t partition = 0; partition < builder.get_partition_count(); ++partition)
    builder.build_partition(partition, keys);
  builder.finish_index();
  for (std::uint32_t slot = 1; slot <= hashes.size(); ++slot) {
    ASSERT_EQ(index.find(hashes[slot - 1], [slot](std::uint32_t other) { return other == slot; }), slot);
    index.erase(hashes[slot - 1], slot);
  }
  EXPECT_TRUE(std::ranges::all_of(index.get_unused_bytes(), [](std::uint8_t byte) { return byte == 0; }));
}

std::vector<std::uint64_t> draw_hashes(std::size_t count) {
  std::vector<std::uint64_t> hashes(count);
  std::ranges::generate(hashes, std::mt19937_64(count));  // NOLINT(cert-msc51-cpp)
  return hashes;
}

TEST(FlowIndexBuilder, FindsEveryKeyAtAnyLoad) {
  check_built_index(1, {});
  check_built_index(1, draw_hashes(9));
  for (const std::size_t count : {1000, 100'000, 170'000}) check_built_index(100'000, draw_hashes(count));
}

TEST(FlowIndexBuilder, KeysSpillIntoTheNextPartitionAndPastTheLastBucket) {
  constexpr std::size_t kKeyCount = 90'107;  // Two whole partitions.
  std::vector<std::uint64_t> hashes = draw_hashes(kKeyCount);
  for (std::uint64_t tag = 0; tag < 50; ++tag) {
    hashes.push_back(UINT64_MAX - tag);
    hashes.push_back(UINT64_MAX / 2 - tag);
  }
  check_built_index(kKeyCount, hashes);
}

}  // namespace
}  // namespace ftnat::nat

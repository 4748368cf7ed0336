#include "transfer/fetched_snapshot.h"

#include <gtest/gtest.h>

namespace ftnat::transfer {
namespace {

std::vector<std::uint8_t> create_chunk(recovery::ChunkKind kind, std::uint64_t index,
                                       std::size_t size_bytes) {
  std::vector<std::uint8_t> chunk(size_bytes);
  for (std::size_t offset = 0; offset < size_bytes; ++offset) chunk[offset] = (index + offset) % 251;
  recovery::finish_chunk(kind, index, chunk);
  return chunk;
}

// The parameter is the number of chunks that the disk falls behind.
class FetchedSnapshotTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FetchedSnapshotTest, SegmentsHaveEveryByteOnceAndOnlyTheLastEndsTheCopy) {
  constexpr std::uint64_t kChunkCount = 12;
  constexpr std::size_t kStartBytes = 1000;
  FetchedSnapshot snapshot(kChunkCount * 2 * FetchedSnapshot::kMinSegmentBytes);
  snapshot.start_copy({}, create_chunk(recovery::ChunkKind::kStart, 0, kStartBytes));
  ASSERT_TRUE(snapshot.claim_copy());
  std::vector<std::uint8_t> expected_bytes;
  std::vector<std::uint8_t> copied_bytes;
  std::unique_ptr<FetchedSnapshot::Segment> segment;
  for (std::uint64_t index = 1; index <= kChunkCount; ++index) {
    const bool is_last = index == kChunkCount;
    // The last chunk is longer than a segment.
    const auto chunk = create_chunk(is_last ? recovery::ChunkKind::kEnd : recovery::ChunkKind::kRows, index,
                                    index * FetchedSnapshot::kMinSegmentBytes / (kChunkCount - 1));
    snapshot.add_chunk(chunk);
    expected_bytes.insert(expected_bytes.end(), chunk.begin(), chunk.end());
    while ((is_last || index % GetParam() == 0) && snapshot.take_segment(segment)) {
      copied_bytes.insert(copied_bytes.end(), segment->get_bytes().begin(), segment->get_bytes().end());
      EXPECT_EQ(segment->is_last, is_last && copied_bytes.size() == kStartBytes + expected_bytes.size());
    }
  }
  EXPECT_TRUE(std::ranges::equal(Bytes(copied_bytes).subspan(kStartBytes), expected_bytes));
}

INSTANTIATE_TEST_SUITE_P(Lags, FetchedSnapshotTest, testing::Values(1, 5, 100));

}  // namespace
}  // namespace ftnat::transfer

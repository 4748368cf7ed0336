#include "storage/paced_snapshot_output.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "tests/base/manual_clock.h"
#include "tests/replica/faulty_disk.h"

namespace ftnat::storage {
namespace {

constexpr std::size_t kWindowBytes = std::size_t{64} << 10;
constexpr std::size_t kBufferBytes = std::size_t{256} << 10;

class PacedSnapshotOutputTest : public testing::Test {
 protected:
  PacedSnapshotOutputTest() {
    output_.begin_snapshot();
    disk_.set_fault_hook([this](FaultyDisk::Operation operation, const std::string& /*name*/) {
      if (operation == FaultyDisk::Operation::kSync) synced_bytes_ = read_snapshot().size();
      if (operation != FaultyDisk::Operation::kAppend) return;
      write_offsets_.push_back(read_snapshot().size());
      clock_.now_ns += write_duration_ns_;
    });
  }

  std::vector<std::uint8_t> read_snapshot() {
    std::vector<std::uint8_t> contents;
    disk_.read_file("snapshot.tmp", [&](Bytes bytes) { contents.assign(bytes.begin(), bytes.end()); });
    return contents;
  }

  ManualClock clock_;
  FaultyDisk disk_{[] {}};
  recovery::DiskStore store_{disk_};
  PacedSnapshotOutput output_{store_, clock_, kWindowBytes, kBufferBytes};
  MonotonicNs write_duration_ns_ = 0;
  std::vector<std::size_t> write_offsets_;
  std::size_t synced_bytes_ = 0;
};

TEST_F(PacedSnapshotOutputTest, WritesAlignedAndUnalignedInputInOrderAtPageOffsets) {
  const MemoryRegion input(kBufferBytes * 2);
  std::mt19937 random(1);
  std::vector<std::uint8_t> expected;
  for (int step = 0; step < 40; ++step) {
    const std::size_t unit_bytes = step < 5 || random() % 2 == 0 ? recovery::kDiskPageBytes : 1;
    const MutableBytes bytes(input.data(), random() % input.size() / unit_bytes * unit_bytes);
    std::ranges::generate(bytes, std::ref(random));
    output_.append_bytes(bytes);
    expected.insert(expected.end(), bytes.begin(), bytes.end());
  }
  output_.flush_buffer();
  EXPECT_TRUE(read_snapshot() == expected);
  for (const std::size_t offset : write_offsets_) EXPECT_EQ(offset % recovery::kDiskPageBytes, 0);
}

TEST_F(PacedSnapshotOutputTest, JoinsShortChunksIntoLongWrites) {
  const std::vector<std::uint8_t> chunk(10'000);
  for (int index = 0; index < 1000; ++index) output_.append_bytes(chunk);
  EXPECT_LT(write_offsets_.size(), 50);
}

// A direct write can take long although the sync that follows it is prompt.
TEST_F(PacedSnapshotOutputTest, SlowWritesKeepTheWindowSmall) {
  const std::vector<std::uint8_t> chunk(10'000);
  for (int index = 0; index < 1000; ++index) {
    write_duration_ns_ = write_offsets_.size() < 4 ? kMillisecondNs : 4 * kMillisecondNs;
    output_.append_bytes(chunk);
  }
  EXPECT_EQ(write_offsets_.size(), 1000 * chunk.size() / kWindowBytes);
  EXPECT_EQ(synced_bytes_, write_offsets_.size() * kWindowBytes);
}

TEST_F(PacedSnapshotOutputTest, ANewSnapshotHasNoBytesOfAnAbandonedOne) {
  output_.append_bytes(std::vector<std::uint8_t>(100, 1));
  output_.begin_snapshot();
  const std::vector<std::uint8_t> expected(10, 2);
  output_.append_bytes(expected);
  output_.flush_buffer();
  EXPECT_EQ(read_snapshot(), expected);
}

}  // namespace
}  // namespace ftnat::storage

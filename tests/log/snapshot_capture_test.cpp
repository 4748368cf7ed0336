#include "log/snapshot_capture.h"

#include <gtest/gtest.h>

namespace ftnat::log {
namespace {

constexpr BatchIndex kCut = 5;

// The row holds its own address.
void save_row(SnapshotCapture& capture, std::size_t writer, RowAddress address) {
  capture.preserve_row(writer, address, get_object_bytes(address), kCut, kCut + 1);
}

TEST(SnapshotCapture, OneWriterFillsThePoolInEachSnapshot) {
  constexpr std::size_t kCapacity = 1024 + 2 * 128;  // A block more for each writer.
  SnapshotCapture capture(2, 1024);
  for (const std::size_t writer : {0, 1, 0}) {
    capture.arm(0, kCut);
    for (RowAddress address = 0; address < kCapacity; ++address) save_row(capture, writer, address);
    EXPECT_FALSE(capture.has_overflowed());
    save_row(capture, writer, kCapacity);
    EXPECT_TRUE(capture.has_overflowed());
    capture.disarm();
  }
}

TEST(SnapshotCapture, ConcurrentWritersReuseBlocksWithoutLosingARow) {
  constexpr std::uint32_t kWriterCount = 3;
  constexpr std::uint32_t kRowCount = 20'000;
  constexpr std::uint32_t kMaxQueuedCount = 256;
  SnapshotCapture capture(kWriterCount, std::size_t{kWriterCount} * (kMaxQueuedCount + 128));
  capture.arm(0, kCut);
  std::array<std::atomic<std::uint32_t>, kWriterCount> drained_counts{};
  const auto check_pre_image = [&](const PreImage& pre_image) {
    EXPECT_EQ(load_unaligned<RowAddress>(pre_image.row.data()), pre_image.address);
    EXPECT_EQ(static_cast<std::uint32_t>(pre_image.address), drained_counts.at(pre_image.address >> 32)++);
  };
  std::atomic<std::uint32_t> running_count = kWriterCount;
  run_on_threads(kWriterCount + 1, [&](std::size_t writer) {
    if (writer == kWriterCount) {
      for (; running_count > 0; std::this_thread::yield())
        capture.drain_pre_images(SIZE_MAX, check_pre_image);
      return;
    }
    for (std::uint32_t slot = 0; slot < kRowCount && !capture.has_overflowed(); ++slot) {
      while (slot >= drained_counts[writer] + kMaxQueuedCount) std::this_thread::yield();
      save_row(capture, writer, make_row_address(writer, slot));
    }
    --running_count;
  });
  capture.drain_pre_images(SIZE_MAX, check_pre_image);
  for (const auto& count : drained_counts) EXPECT_EQ(count, kRowCount);
}

}  // namespace
}  // namespace ftnat::log

#include "peer/bulk_window.h"

#include <gtest/gtest.h>

namespace ftnat::peer {
namespace {

constexpr std::uint64_t kTargetBytesPerS = 250'000'000;

TEST(BulkWindow, ANearPeerHasTheLeastWindowAndNoRateLimit) {
  const BulkWindow window = compute_bulk_window(kTargetBytesPerS, 100 * kMicrosecondNs);
  EXPECT_EQ(window.size_bytes, 512U << 10);
  EXPECT_FALSE(window.is_paced);
}

TEST(BulkWindow, ADistantPeerIsPacedAndHasRoomForTheRate) {
  const BulkWindow window = compute_bulk_window(kTargetBytesPerS, 20 * kMillisecondNs);
  EXPECT_EQ(window.size_bytes, 10'000'000U);
  EXPECT_TRUE(window.is_paced);
  EXPECT_TRUE(compute_bulk_window(1'000'000, 20 * kMillisecondNs).is_paced);
  EXPECT_EQ(compute_bulk_window(100 * kTargetBytesPerS, kSecondNs).size_bytes, 256U << 20);
}

}  // namespace
}  // namespace ftnat::peer

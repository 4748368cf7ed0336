#include "group/pause_detector.h"

#include <gtest/gtest.h>

namespace ftnat::group {
namespace {

TEST(PauseDetectorTest, TheFaultEndsOneTimeoutAfterTheLastPause) {
  constexpr MonotonicNs kTimeoutNs = 25 * kMillisecondNs;
  PauseDetector detector;
  detector.add_step(10 * kSecondNs, kTimeoutNs);
  EXPECT_FALSE(detector.is_mostly_paused());
  for (int count = 0; count < 20; ++count) detector.add_step(15 * kMillisecondNs, kTimeoutNs);
  for (int count = 0; count < 26; ++count) {
    EXPECT_TRUE(detector.is_mostly_paused());
    detector.add_step(kMillisecondNs, kTimeoutNs);
  }
  EXPECT_FALSE(detector.is_mostly_paused());
}

}  // namespace
}  // namespace ftnat::group

#include "attach/segment/announcement_pacer.h"

#include <gtest/gtest.h>

#include <set>

namespace ftnat::attach {
namespace {

// The router passes the parameter's number of ARP frames a second.
class AnnouncementPacerTest : public testing::TestWithParam<int> {};

TEST_P(AnnouncementPacerTest, EveryFramePassesAndGatewayProbesDoNotStarve) {
  constexpr std::size_t kFrameCount = 256;
  constexpr int kFrameCost = 1000;
  AnnouncementPacer pacer;
  pacer.start_passes(kFrameCount, 0);
  std::set<std::size_t> passed_indexes;
  int token_count = 0;
  int lost_probe_count = 0;
  const auto pass_frame = [&] {
    if (token_count < kFrameCost) return false;
    token_count -= kFrameCost;
    return true;
  };
  for (int time_ms = 0; time_ms < 100'000; ++time_ms) {
    token_count = std::min(token_count + GetParam(), 10 * kFrameCost);
    if (time_ms % 2000 == 0) {
      token_count = 0;
      pacer.record_burst(convert_ms_to_ns(time_ms));
    }
    if (const auto index = pacer.take_due_index(convert_ms_to_ns(time_ms)); index && pass_frame())
      passed_indexes.insert(*index);
    if (time_ms % 1000 == 500) lost_probe_count = pass_frame() ? 0 : lost_probe_count + 1;
    ASSERT_LE(lost_probe_count, 2) << time_ms;
  }
  EXPECT_EQ(passed_indexes.size(), kFrameCount);
  EXPECT_FALSE(pacer.is_active());
}

INSTANTIATE_TEST_SUITE_P(, AnnouncementPacerTest, testing::Values(20, 100, 500));

}  // namespace
}  // namespace ftnat::attach

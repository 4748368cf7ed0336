#include "group/lag_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace ftnat::group {
namespace {

constexpr int kLagTimeoutMs = 50;

TEST(LagDetector, LagsExactlyWhileTheFollowerLacksABatchOfATimeoutAgo) {
  std::minstd_rand random(1);
  LagDetector detector;
  std::deque<BatchIndex> leaders(kLagTimeoutMs, 0);
  BatchIndex follower = 0;
  int lagging_count = 0;
  for (int time_ms = 0; time_ms < 10'000; ++time_ms, leaders.pop_front()) {
    leaders.push_back(leaders.back() + random() % 2);
    if (random() % 30 == 0) follower = std::max(follower, leaders[random() % leaders.size()]);
    detector.update_lag(follower, leaders.back(), time_ms * kMillisecondNs, kLagTimeoutMs * kMillisecondNs);
    ASSERT_EQ(detector.is_lagging(), follower < leaders.front()) << time_ms;
    lagging_count += detector.is_lagging() ? 1 : 0;
  }
  EXPECT_GT(lagging_count, 1000);
  EXPECT_LT(lagging_count, 9000);
}

TEST(LagDetector, GivesAFullTimeoutAfterEitherIndexFalls) {
  LagDetector detector;
  const auto is_lagging_at = [&](int time_ms, std::uint64_t follower, std::uint64_t leader) {
    detector.update_lag(BatchIndex{follower}, BatchIndex{leader}, time_ms * kMillisecondNs,
                        kLagTimeoutMs * kMillisecondNs);
    return detector.is_lagging();
  };
  EXPECT_FALSE(is_lagging_at(0, 10, 10));
  EXPECT_FALSE(is_lagging_at(100, 0, 20));
  EXPECT_TRUE(is_lagging_at(150, 0, 30));
  EXPECT_FALSE(is_lagging_at(151, 0, 0));
  EXPECT_FALSE(is_lagging_at(200, 0, 30));
  EXPECT_TRUE(is_lagging_at(250, 0, 30));
}

}  // namespace
}  // namespace ftnat::group

#include "node/link_pacer.h"

#include <gtest/gtest.h>

namespace ftnat::node {
namespace {

class LinkLoad {
 public:
  explicit LinkLoad(std::int64_t sleep_cost_us) : pacer(sleep_cost_us * kMicrosecondNs) {}

  // With work at each step.
  void run_steps(std::int64_t interval_us, std::uint64_t megabytes_per_second,
                 std::int64_t duration_us = 100'000) {
    for (std::int64_t time_us = 0; time_us < duration_us; time_us += interval_us)
      pacer.record_step(now_ns_ += interval_us * kMicrosecondNs, true,
                        log_bytes_ += megabytes_per_second * interval_us);
  }

  void run_idle_steps(std::int64_t duration_us) {
    for (std::int64_t time_us = 0; time_us < duration_us; time_us += 100)
      pacer.record_step(now_ns_ += 100 * kMicrosecondNs, false, log_bytes_);
  }

  LinkPacer pacer;

 private:
  MonotonicNs now_ns_ = kSecondNs;
  std::uint64_t log_bytes_ = 0;
};

TEST(LinkPacerTest, BatchesGrowOnlyUnderLoad) {
  LinkLoad load(4);
  for (const auto& [megabytes_per_second, expected_us] :
       {std::pair(0, 50), {90, 50}, {300, 150}, {2000, 250}, {1, 50}}) {
    load.run_steps(50, megabytes_per_second);
    EXPECT_EQ(load.pacer.get_seal_interval_ns(), expected_us * kMicrosecondNs) << megabytes_per_second;
  }
}

TEST(LinkPacerTest, PollsOnlyWhileSleepsWouldCostMuchOfACore) {
  LinkLoad cheap_sleeps(4);
  cheap_sleeps.run_steps(50, 90);
  EXPECT_FALSE(cheap_sleeps.pacer.should_poll());
  LinkLoad load(33);
  for (const auto& [interval_us, expects_polling] :
       {std::pair(85, false), {50, true}, {70, true}, {85, false}}) {
    load.run_steps(interval_us, 2);
    EXPECT_EQ(load.pacer.should_poll(), expects_polling) << interval_us;
  }
}

// 100 us is the round trip of two sleeping link threads, and 500 us the interval of the slower replica's
// messages.
TEST(LinkPacerTest, OnlyTheNodesThatCommitABusyLogPoll) {
  LinkLoad load(33);
  load.run_steps(100, 70);
  EXPECT_TRUE(load.pacer.should_poll());
  EXPECT_EQ(load.pacer.get_seal_interval_ns(), 10 * kMicrosecondNs);
  for (int round = 0; round < 10; ++round) {
    load.run_steps(500, 70, 3000);
    EXPECT_FALSE(load.pacer.should_poll());
    load.run_steps(100, 70, 1000);
    EXPECT_TRUE(load.pacer.should_poll());
  }
}

TEST(LinkPacerTest, PollsThroughTheTakeoverAfterABusyLogStops) {
  for (const std::uint64_t megabytes_per_second : {2, 70}) {
    LinkLoad load(33);
    load.run_steps(500, megabytes_per_second);
    load.run_idle_steps(1000);
    EXPECT_FALSE(load.pacer.should_poll());
    for (const std::int64_t duration_us : {500, 10'000}) {
      load.run_idle_steps(duration_us);
      EXPECT_EQ(load.pacer.should_poll(), megabytes_per_second == 70);
    }
    load.run_idle_steps(30'000);
    EXPECT_FALSE(load.pacer.should_poll());
  }
}

}  // namespace
}  // namespace ftnat::node

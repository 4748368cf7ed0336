#include "base/overload_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace ftnat {
namespace {

// A queue whose thread serves one unit of work each millisecond, and holds 40.
class OverloadDetectorTest : public testing::TestWithParam<unsigned> {
 protected:
  struct Result {
    double shedding_share = 0;
    double idle_share = 0;
    double max_backlog_ms = 0;
  };

  // While the thread sheds, base_load arrives instead of `load`.
  Result run_queue(int duration_ms, double load, double base_load = 0.3) {
    constexpr int kStepsPerMs = 10;
    const double step_share = 1.0 / (duration_ms * kStepsPerMs);
    Result result;
    for (int step = 0; step < duration_ms * kStepsPerMs; ++step) {
      now_ns_ += kMillisecondNs / kStepsPerMs;
      const bool is_shedding =
          detector_.update(now_ns_, 0.1 / 40, backlog_ms_ > 0.1, [this] { return backlog_ms_ / 40; });
      const double arrived_ms =
          (is_shedding ? base_load : load) * std::uniform_real_distribution(0.8, 1.2)(random_);
      const double backlog_ms = backlog_ms_ + (arrived_ms - 1) / kStepsPerMs;
      backlog_ms_ = std::clamp(backlog_ms, 0.0, 40.0);
      result.shedding_share += is_shedding ? step_share : 0;
      result.idle_share += std::max(0.0, -backlog_ms) * kStepsPerMs * step_share;
      result.max_backlog_ms = std::max(result.max_backlog_ms, backlog_ms_);
    }
    return result;
  }
  void pause_thread(int duration_ms, double load) {
    now_ns_ += convert_ms_to_ns(duration_ms);
    backlog_ms_ = std::min(backlog_ms_ + duration_ms * load, 40.0);
  }

 private:
  OverloadDetector detector_;
  std::mt19937 random_{GetParam()};
  MonotonicNs now_ns_ = kSecondNs;
  double backlog_ms_ = 0;
};

TEST_P(OverloadDetectorTest, SchedulingGapsShedNothingEvenBeforeTheLastBacklogHasDrained) {
  for (const int gap_ms : {1, 4, 200, 3, 30, 3, 3}) {
    pause_thread(gap_ms, 0.85);
    EXPECT_EQ(run_queue(20, 0.85).shedding_share, 0) << gap_ms;
  }
}

TEST_P(OverloadDetectorTest, ABacklogThatDrainsUnevenlyShedsNothing) {
  run_queue(1, 0.5);
  pause_thread(15, 0.95);
  for (int period = 0; period < 10; ++period) {
    EXPECT_EQ(run_queue(5, 0.5).shedding_share, 0) << period;
    EXPECT_EQ(run_queue(15, 1.1).shedding_share, 0) << period;
  }
}

TEST_P(OverloadDetectorTest, AMildOverloadBeginsBeforeTheQueueIsFull) {
  run_queue(1, 0.5);
  EXPECT_EQ(run_queue(150, 1.1).shedding_share, 0);
  const Result result = run_queue(100, 1.1);
  EXPECT_GT(result.shedding_share, 0);
  EXPECT_LT(result.max_backlog_ms, 25);
}

TEST_P(OverloadDetectorTest, TwiceTheCapacityIsAnOverloadWithinFifteenMilliseconds) {
  run_queue(1, 0.5);
  EXPECT_EQ(run_queue(10, 2).shedding_share, 0);
  EXPECT_GT(run_queue(5, 2).shedding_share, 0);
}

TEST_P(OverloadDetectorTest, ASenderThatCatchesUpAfterASharedStallShedsNothing) {
  run_queue(1, 0.8);
  pause_thread(30, 0);
  EXPECT_EQ(run_queue(20, 2).shedding_share, 0);
  EXPECT_EQ(run_queue(300, 0.8).shedding_share, 0);
}

TEST_P(OverloadDetectorTest, AThreadThatLosesHalfOfItsTimeInGapsIsOverloaded) {
  double shedding_share = 0;
  for (int slice = 0; slice < 80; ++slice) {
    pause_thread(4, 0.8);
    shedding_share += run_queue(4, 0.8).shedding_share;
  }
  EXPECT_GT(shedding_share, 0);
}

TEST_P(OverloadDetectorTest, AQueueThatNeitherGrowsNorShrinksIsAnOverload) {
  pause_thread(15, 1);
  EXPECT_EQ(run_queue(300, 1).shedding_share, 0);
  EXPECT_GT(run_queue(300, 1).shedding_share, 0);
}

TEST_P(OverloadDetectorTest, AnOverloadKeepsTheThreadBusyAndTheQueueShort) {
  for (const double load : {1.05, 2.0, 6.0}) {
    run_queue(500, load);
    const Result result = run_queue(1000, load);
    EXPECT_LT(result.idle_share, 0.05) << load;
    EXPECT_LT(result.max_backlog_ms, 1) << load;
  }
}

TEST_P(OverloadDetectorTest, AQueueThatOverflowsAtOnceIsAnOverload) {
  EXPECT_GT(run_queue(100, 100, 100).shedding_share, 0.8);
}

TEST_P(OverloadDetectorTest, FrequentShortGapsDoNotProlongAnOverload) {
  run_queue(100, 2);
  for (int gap = 0; gap < 20; ++gap) {
    pause_thread(1, 0.5);
    const Result result = run_queue(50, 0.5);
    EXPECT_TRUE(gap < 4 || result.shedding_share == 0) << gap;
  }
}

TEST(OverloadDetector, FourSlowStepsWithAFullQueueAreAnOverload) {
  OverloadDetector detector;
  for (int step = 0; step <= 4; ++step)
    EXPECT_EQ(detector.update(kSecondNs + step * 100 * kMillisecondNs, 0.01, true, [] { return 1.0; }),
              step == 4)
        << step;
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadDetectorTest, testing::Range(0U, 4U));

}  // namespace
}  // namespace ftnat

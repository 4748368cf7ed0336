#include "attach/segment/reflection_monitor.h"

#include <gtest/gtest.h>

namespace ftnat::attach {
namespace {

// The router returns the parameter's number of packets a second.
class ReflectionMonitorTest : public testing::TestWithParam<int> {
 protected:
  // Returns whether the monitor was ever impaired.
  bool run_monitor(int duration_ms, bool is_peer_failing, bool passes_full_size = true) {
    bool was_impaired = false;
    for (int step = 0; step < duration_ms / 10; ++step) {
      now_ns_ += 10 * kMillisecondNs;
      token_count_ = std::min(token_count_ + GetParam() / 100.0, 20.0);
      monitor_.send_due_probes(
          [&](std::uint64_t sequence) {
            if (is_router_down_ || token_count_ < 1 ||
                (!passes_full_size && port::PathMonitor::is_full_size(sequence)))
              return;
            --token_count_;
            monitor_.handle_answer(sequence, 0);
          },
          is_peer_failing, now_ns_);
      was_impaired |= monitor_.is_impaired();
    }
    return was_impaired;
  }

  ReflectionMonitor monitor_;
  MonotonicNs now_ns_ = 0;
  double token_count_ = 20;
  bool is_router_down_ = false;
};

TEST_P(ReflectionMonitorTest, TheRoutersLimitIsNoImpairmentWhileThePeerFails) {
  run_monitor(30'000, false);
  EXPECT_FALSE(run_monitor(100'000, true));
  EXPECT_TRUE(monitor_.is_lossless());
}

TEST_P(ReflectionMonitorTest, NorIsItForAnOwnerWhosePeerHasAlwaysFailed) {
  EXPECT_FALSE(run_monitor(100'000, true));
  EXPECT_TRUE(monitor_.is_supported());
}

TEST_P(ReflectionMonitorTest, FindsAnMtuLimitDespiteTheRoutersLimit) {
  run_monitor(30'000, false);
  EXPECT_TRUE(run_monitor(GetParam() < 25 ? 3000 : 800, true, false));
}

TEST_P(ReflectionMonitorTest, FindsAnMtuLimitThatPrecedesTheCalibration) {
  EXPECT_TRUE(run_monitor(10'000, true, false));
}

TEST_P(ReflectionMonitorTest, ANewOwnerReportsAnMtuLimitBeforeTheLowestRateAndUntilItsRepair) {
  EXPECT_TRUE(run_monitor(400, true, false));
  for (int step = 0; step < 200; ++step) ASSERT_TRUE(run_monitor(10, true, false)) << step;
  run_monitor(1000, true);
  EXPECT_FALSE(run_monitor(5000, true));
}

TEST_P(ReflectionMonitorTest, FindsASilentPortAfterAnOutageOfTheRouter) {
  for (const int outage_ms : {1500, 2000, 4000, 100'000}) {
    run_monitor(30'000, false);
    is_router_down_ = true;
    run_monitor(outage_ms, false);
    is_router_down_ = false;
    run_monitor(10'000, false);
    is_router_down_ = true;
    EXPECT_TRUE(run_monitor(600, true)) << outage_ms;
    is_router_down_ = false;
  }
}

TEST_P(ReflectionMonitorTest, IsNotLosslessAfterFewerThanSixtyProbes) {
  run_monitor(30'000, false);
  run_monitor(GetParam() < 100 ? 2000 : 500, true);
  EXPECT_FALSE(monitor_.is_lossless());
}

TEST_P(ReflectionMonitorTest, TheRoutersLimitIsNoFailureThatCouldConfirmArpLosses) {
  for (int step = 0; step < 3000; ++step) {
    run_monitor(10, true);
    ASSERT_FALSE(monitor_.has_recent_failure()) << step;
  }
}

TEST_P(ReflectionMonitorTest, AShortLossIsAFailureButNoImpairment) {
  run_monitor(30'000, false);
  is_router_down_ = true;
  run_monitor(GetParam() < 25 ? 160 : 40, false);
  is_router_down_ = false;
  EXPECT_FALSE(run_monitor(600, false));
  EXPECT_TRUE(monitor_.has_recent_failure());
}

INSTANTIATE_TEST_SUITE_P(, ReflectionMonitorTest, testing::Values(10, 30, 50, 80, 150, 400, 5000));

}  // namespace
}  // namespace ftnat::attach

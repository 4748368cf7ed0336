#include "peer/bulk_delay_control.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace ftnat::peer {
namespace {

// A transfer whose window queues at one link. TCP's smoothed round trip follows within about two of them.
class BulkDelayControlTest : public testing::Test {
 protected:
  struct Path {
    double rate_bytes_per_s = 0;
    double round_trip_s = 0;  // Without the transfer.
    double window_bytes = 512 << 10;
    double max_jitter_s = 0;  // It is drawn anew every 20 ms.
  };
  struct Outcome {
    double max_delay_s = 0;
    double rate_share = 0;  // The mean, of the path's rate.
  };

  Outcome run_transfer(const Path& path, int duration_ms) {
    Outcome outcome;
    std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    double jitter_s = 0;
    if (smoothed_s_ == 0) smoothed_s_ = path.round_trip_s;
    for (int time_ms = 0; time_ms < duration_ms; ++time_ms, now_ns_ += kMillisecondNs) {
      if (time_ms % 20 == 0) jitter_s = path.max_jitter_s * static_cast<double>(random() % 1000) / 1000;
      const MonotonicNs sample_ns{static_cast<std::int64_t>(smoothed_s_ * 1e9)};
      const double drain_s =
          path.window_bytes * control_.record_round_trip(sample_ns, now_ns_) / path.rate_bytes_per_s;
      const double round_trip_s = std::max(path.round_trip_s + jitter_s, drain_s);
      smoothed_s_ += (round_trip_s - smoothed_s_) * std::min(1.0, 0.001 / (2 * round_trip_s));
      outcome.max_delay_s = std::max(outcome.max_delay_s, round_trip_s - path.round_trip_s);
      outcome.rate_share += drain_s / round_trip_s / duration_ms;
    }
    return outcome;
  }

  BulkDelayControl control_;
  MonotonicNs now_ns_ = kSecondNs;
  double smoothed_s_ = 0;
};

TEST_F(BulkDelayControlTest, FillsASlowLinkWithAShortQueue) {
  const Outcome outcome = run_transfer({20e6, 0.0002}, 5000);  // The whole window would take 26 ms.
  EXPECT_LT(outcome.max_delay_s, 0.005);
  EXPECT_GT(outcome.rate_share, 0.99);
}

TEST_F(BulkDelayControlTest, ReachesTheWholeWindowOnAFastLink) {
  run_transfer({2e9, 0.0001}, 25);
  EXPECT_EQ(control_.record_round_trip(300 * kMicrosecondNs, now_ns_), 1);
}

TEST_F(BulkDelayControlTest, FillsALongPath) {
  const Path path{100e6, 0.02, 10e6};
  run_transfer(path, 1000);
  const Outcome outcome = run_transfer(path, 5000);
  EXPECT_LT(outcome.max_delay_s, 0.008);
  EXPECT_GT(outcome.rate_share, 0.9);  // The probes cost the rest.
}

TEST_F(BulkDelayControlTest, YieldsToNewTraffic) {
  run_transfer({1e9, 0.0002}, 1000);
  run_transfer({20e6, 0.0002}, 300);
  EXPECT_LT(run_transfer({20e6, 0.0002}, 5000).max_delay_s, 0.005);
}

TEST_F(BulkDelayControlTest, AQueueOfOtherTrafficDoesNotStarveIt) {
  run_transfer({20e6, 0.0002}, 1000);
  run_transfer({20e6, 0.01}, 1500);
  const Outcome outcome = run_transfer({20e6, 0.01}, 5000);
  EXPECT_LT(outcome.max_delay_s, 0.005);
  EXPECT_GT(outcome.rate_share, 0.8);
}

TEST_F(BulkDelayControlTest, AVaryingDelayOfOtherTrafficDoesNotStarveIt) {
  EXPECT_GT(run_transfer({100e6, 0.002, 1e6, 0.01}, 20'000).rate_share, 0.75);
  now_ns_ += 60 * kSecondNs;
  EXPECT_GT(run_transfer({100e6, 0.02, 10e6, 0.02}, 20'000).rate_share, 0.75);
}

}  // namespace
}  // namespace ftnat::peer

#include "attach/segment/single_gateway_monitor.h"

#include <gtest/gtest.h>

#include <map>

namespace ftnat::attach {
namespace {

class SingleGatewayMonitorTest : public testing::Test {
 protected:
  // Returns the greatest impairment during duration_ms.
  port::Impairment run_monitor(int duration_ms, const std::function<bool(std::uint64_t sequence)>& is_lost) {
    port::Impairment impairment = port::Impairment::kNone;
    for (int step = 0; step < duration_ms / 10; ++step) {
      now_ns_ += 10 * kMillisecondNs;
      if (const auto sequence = monitor_.start_probe(now_ns_); sequence && !is_lost(*sequence))
        monitor_.handle_answer(*sequence, 0);
      impairment = std::max(impairment, monitor_.get_impairment());
    }
    return impairment;
  }
  port::Impairment run_without_loss(int duration_ms) {
    return run_monitor(duration_ms, [](std::uint64_t) { return false; });
  }
  port::Impairment run_without_answers(int duration_ms) {
    return run_monitor(duration_ms, [](std::uint64_t) { return true; });
  }
  // From a bucket for 5 packets a second, with a burst of 10.
  bool take_token() {
    const MonotonicNs next_empty_ns = std::max(empty_ns_, now_ns_ - 2 * kSecondNs) + 200 * kMillisecondNs;
    if (next_empty_ns > now_ns_) return false;
    empty_ns_ = next_empty_ns;
    return true;
  }

  SingleGatewayMonitor monitor_;
  MonotonicNs empty_ns_ = -2 * kSecondNs;
  MonotonicNs now_ns_ = 0;
};

TEST_F(SingleGatewayMonitorTest, ReportsAnMtuLimitUntilItsRepair) {
  run_monitor(3500, port::PathMonitor::is_full_size);
  for (int step = 0; step < 2000; ++step)
    ASSERT_EQ(run_monitor(100, port::PathMonitor::is_full_size), port::Impairment::kMtu) << step;
  run_without_loss(21'000);
  EXPECT_EQ(run_without_loss(100'000), port::Impairment::kNone);
}

TEST_F(SingleGatewayMonitorTest, FindsAPartialLossAfterTheCalibration) {
  run_without_loss(6000);
  EXPECT_EQ(run_monitor(30'000, [](std::uint64_t sequence) { return sequence % 5 == 0; }),
            port::Impairment::kLoss);
}

TEST_F(SingleGatewayMonitorTest, ReportsOnlyALongSilenceAndOnlyWhileItLasts) {
  run_without_loss(6000);
  EXPECT_EQ(run_without_answers(1500), port::Impairment::kNone);
  EXPECT_EQ(run_without_loss(6000), port::Impairment::kNone);
  EXPECT_EQ(run_without_answers(2500), port::Impairment::kLoss);
  run_without_loss(160);
  EXPECT_EQ(run_without_loss(30'000), port::Impairment::kNone);
}

TEST_F(SingleGatewayMonitorTest, ARouterThatReturnsNoProbeIsNoImpairment) {
  EXPECT_EQ(run_without_answers(100'000), port::Impairment::kNone);
}

TEST_F(SingleGatewayMonitorTest, ARoutersTokenBucketIsNoImpairment) {
  now_ns_ = 10 * kSecondNs;
  EXPECT_EQ(run_monitor(1'000'000, [&](std::uint64_t) { return !take_token(); }), port::Impairment::kNone);
}

TEST_F(SingleGatewayMonitorTest, ReportsAPartialLossUntilSoonAfterItsRepair) {
  for (const int loss_period : {5, 15, 25, 30}) {
    monitor_ = {};
    int probe_count = 0;
    const auto is_lost = [&](std::uint64_t) { return ++probe_count % loss_period == 0; };
    run_without_loss(6000);
    run_monitor(200'000, is_lost);
    for (int step = 0; step < 5000; ++step)
      ASSERT_EQ(run_monitor(100, is_lost), port::Impairment::kLoss) << loss_period;
    run_without_loss(loss_period == 5 ? 33'000 : 63'000);
    EXPECT_EQ(run_without_loss(200'000), port::Impairment::kNone) << loss_period;
  }
}

TEST_F(SingleGatewayMonitorTest, ATokenBucketDoesNotPerpetuateARepairedLoss) {
  run_monitor(60'000, [&](std::uint64_t) { return !take_token(); });
  ASSERT_EQ(run_monitor(60'000, [&](std::uint64_t sequence) { return !take_token() || sequence % 5 == 0; }),
            port::Impairment::kLoss);
  run_monitor(170'000, [&](std::uint64_t) { return !take_token(); });
  EXPECT_EQ(run_monitor(1'000'000, [&](std::uint64_t) { return !take_token(); }), port::Impairment::kNone);
}

TEST_F(SingleGatewayMonitorTest, ReportsASilenceSoonAtTheLowerRate) {
  run_monitor(60'000, [&](std::uint64_t) { return !take_token(); });
  EXPECT_EQ(run_without_answers(3100), port::Impairment::kLoss);
}

TEST_F(SingleGatewayMonitorTest, ARoutersRateLimitIsNoImpairment) {
  for (const int packets_per_second : {1, 2, 4, 5, 6, 10}) {
    monitor_ = {};
    std::map<std::int64_t, int> packet_counts;  // By second.
    EXPECT_EQ(
        run_monitor(100'000,
                    [&](std::uint64_t) { return ++packet_counts[now_ns_ / kSecondNs] > packets_per_second; }),
        port::Impairment::kNone)
        << packets_per_second;
  }
}

}  // namespace
}  // namespace ftnat::attach

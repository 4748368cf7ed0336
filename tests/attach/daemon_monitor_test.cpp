#include "attach/routed/daemon_monitor.h"

#include <gtest/gtest.h>

namespace ftnat::attach {
namespace {

class DaemonMonitorTest : public testing::Test {
 protected:
  // Returns the last verdict.
  UnsentChange run_monitor(int duration_ms) {
    UnsentChange change = UnsentChange::kNone;
    for (int step = 0; step < duration_ms / 10; ++step) {
      now_ns_ += 10 * kMillisecondNs;
      change = monitor_.check_daemon(
          transition_,
          [&] {
            return BgpOutput{send_time_ns_, update_bytes_, now_ns_};
          },
          200 * kMillisecondNs, now_ns_);
    }
    return change;
  }

  DaemonMonitor monitor_;
  MonotonicNs now_ns_ = 10 * kSecondNs;
  RouteTransition transition_{now_ns_, false};
  std::optional<MonotonicNs> send_time_ns_ = kSecondNs;
  std::uint64_t update_bytes_ = 0;
};

TEST_F(DaemonMonitorTest, ReportsTheOldestUnsentChangeUntilTheDaemonSends) {
  EXPECT_EQ(run_monitor(200), UnsentChange::kNone);
  EXPECT_EQ(run_monitor(10), UnsentChange::kStart);
  transition_ = {now_ns_, true};
  EXPECT_EQ(run_monitor(1000), UnsentChange::kStart);
  send_time_ns_ = now_ns_;
  EXPECT_EQ(run_monitor(100), UnsentChange::kNone);
  EXPECT_EQ(run_monitor(60'000), UnsentChange::kNone);
}

TEST_F(DaemonMonitorTest, ReportsADrainUnlessItIsUndoneAtOnce) {
  send_time_ns_ = now_ns_;
  EXPECT_EQ(run_monitor(1000), UnsentChange::kNone);
  transition_ = {now_ns_, true};
  run_monitor(10);
  transition_ = {now_ns_, false};
  EXPECT_EQ(run_monitor(1000), UnsentChange::kNone);
  transition_ = {now_ns_, true};
  EXPECT_EQ(run_monitor(210), UnsentChange::kDrain);
}

TEST_F(DaemonMonitorTest, AKeepaliveStandsForAnUpdateOnlyAfterFiveSeconds) {
  transition_ = {};
  update_bytes_ = 100;
  run_monitor(1500);
  transition_ = {now_ns_, false};
  send_time_ns_ = now_ns_;
  EXPECT_EQ(run_monitor(210), UnsentChange::kStart);
  EXPECT_EQ(run_monitor(4700), UnsentChange::kStart);
  EXPECT_EQ(run_monitor(200), UnsentChange::kNone);
  transition_ = {now_ns_, true};
  send_time_ns_ = now_ns_;
  EXPECT_EQ(run_monitor(210), UnsentChange::kDrain);
  update_bytes_ += 30;
  EXPECT_EQ(run_monitor(100), UnsentChange::kNone);
}

TEST_F(DaemonMonitorTest, CountsAnUpdateThatPrecedesTheNewsOfItsChange) {
  transition_ = {};
  update_bytes_ = 100;
  for (const int write_duration_ms : {0, 1100, 2500}) {
    run_monitor(1500);
    const RouteTransition transition{now_ns_ + kMillisecondNs, !transition_.is_drain};
    send_time_ns_ = transition.time_ns;
    update_bytes_ += 30;
    run_monitor(write_duration_ms);
    transition_ = transition;
    EXPECT_EQ(run_monitor(210), UnsentChange::kNone);
  }
}

TEST_F(DaemonMonitorTest, ADaemonWithoutAConnectionHasNothingToSend) {
  EXPECT_EQ(run_monitor(210), UnsentChange::kStart);
  send_time_ns_.reset();
  EXPECT_EQ(run_monitor(100), UnsentChange::kNone);
}

TEST_F(DaemonMonitorTest, APauseOfTheMachineIsNoStall) {
  run_monitor(10);
  now_ns_ += kSecondNs;
  EXPECT_EQ(run_monitor(100), UnsentChange::kNone);
}

}  // namespace
}  // namespace ftnat::attach

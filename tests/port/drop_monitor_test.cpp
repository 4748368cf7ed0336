#include "port/tunnel/drop_monitor.h"

#include <gtest/gtest.h>

namespace ftnat::port {
namespace {

class DropMonitorTest : public testing::Test {
 protected:
  // The counts grow by `increments` every 10 ms. Returns whether the monitor was ever overloaded.
  bool run_monitor(const DropMonitor::Counts& increments, int duration_ms) {
    bool was_overloaded = false;
    for (int step = 0; step < duration_ms / 10; ++step) {
      now_ns_ += 10 * kMillisecondNs;
      counts_.overflow_count += increments.overflow_count;
      counts_.fenced_count += increments.fenced_count;
      counts_.host_fault_count += increments.host_fault_count;
      if (monitor_.is_sample_due(now_ns_)) monitor_.add_sample(counts_, now_ns_);
      was_overloaded |= monitor_.is_overloaded();
    }
    return was_overloaded;
  }

  DropMonitor monitor_;
  DropMonitor::Counts counts_;
  MonotonicNs now_ns_ = 0;
};

TEST_F(DropMonitorTest, LastingDropsAreAnOverloadUntilTheyEnd) {
  for (const DropMonitor::Counts& increments :
       {DropMonitor::Counts{.overflow_count = 1}, {.fenced_count = 1, .host_fault_count = 1}}) {
    EXPECT_TRUE(run_monitor(increments, 300));
    run_monitor({}, 800);
    EXPECT_FALSE(monitor_.is_overloaded());
  }
}

TEST_F(DropMonitorTest, TheDropsOfAPauseAreNoOverload) {
  for (int index = 0; index < 10; ++index) {
    now_ns_ += 5 * kSecondNs;
    EXPECT_FALSE(run_monitor({1000, 1000, 1000}, 100));
    EXPECT_FALSE(run_monitor({}, 1000));
  }
}

TEST_F(DropMonitorTest, NorIsASlowPathOrABacklogWithoutDrops) {
  EXPECT_FALSE(run_monitor({.fenced_count = 1}, 10'000));
  EXPECT_FALSE(run_monitor({.host_fault_count = 1}, 10'000));
}

}  // namespace
}  // namespace ftnat::port

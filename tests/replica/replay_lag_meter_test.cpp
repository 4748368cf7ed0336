#include "replica/replay_lag_meter.h"

#include <gtest/gtest.h>

namespace ftnat::replica {
namespace {

TEST(ReplayLagMeter, ReportsTheLongestRecentLagIncludingAWaitingBatch) {
  ReplayLagMeter meter;
  meter.record_commit(1, 1000 * kMillisecondNs);
  meter.record_commit(5, 1010 * kMillisecondNs);
  EXPECT_EQ(meter.get_recent_lag_ns(1020 * kMillisecondNs), 20 * kMillisecondNs);
  meter.record_replay(4, 1030 * kMillisecondNs);
  EXPECT_EQ(meter.get_recent_lag_ns(1035 * kMillisecondNs), 30 * kMillisecondNs);
  meter.record_replay(5, 1050 * kMillisecondNs);
  EXPECT_EQ(meter.get_recent_lag_ns(1199 * kMillisecondNs), 40 * kMillisecondNs);
  EXPECT_EQ(meter.get_recent_lag_ns(1200 * kMillisecondNs), 0);
}

}  // namespace
}  // namespace ftnat::replica

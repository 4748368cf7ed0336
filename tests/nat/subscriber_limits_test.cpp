// One subscriber within its quotas costs the others neither time nor blocks, and each limit is exact.
#include <ctime>

#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

class SubscriberLimits : public PoolTest {
 protected:
  // The least CPU time of three runs, in which subscriber 0 reopens 1,000 mappings beside block_count empty
  // blocks.
  std::clock_t measure_reopening(std::uint16_t block_count, bool has_recovery) {
    start_nat();
    EXPECT_EQ(count_refusals(0, 1, block_count), 0);
    if (has_recovery) start_recovery();
    std::clock_t least_time = std::numeric_limits<std::clock_t>::max();
    for (int run = 0; run < 3; ++run) {
      run_idle(2000, 500);
      const std::clock_t start_time = std::clock();
      EXPECT_EQ(count_refusals(0, 1, 1000), 0);
      least_time = std::min(least_time, std::clock() - start_time);
    }
    return least_time;
  }
};

// A walk over the subscriber's blocks gives ratios of 20 to 85.
TEST_F(SubscriberLimits, TheWorkForAMappingDoesNotGrowWithTheSubscribersBlocks) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 32}};
  settings_.port_block_size = 1;
  settings_.max_ports_per_subscriber = settings_.max_connections_per_subscriber = 65536;
  settings_.timeouts.port_block_quarantine_ms = 120'000;
  for (const bool has_recovery : {false, true})
    EXPECT_LT(measure_reopening(40'000, has_recovery), 10 * measure_reopening(1000, has_recovery));
}

TEST_F(SubscriberLimits, ExpiredMappingsLeaveNoMultipleOfTheQuotaInQuarantine) {
  settings_.max_ports_per_subscriber = 16'384;
  settings_.protocol_quotas[to_quota_index(packet::Protocol::kUdp)] = {16'384, 16'384};
  settings_.timeouts.port_block_quarantine_ms = 120'000;
  start_nat();
  for (int round = 0; round < 4; ++round) {
    EXPECT_EQ(count_refusals(0, 1, 16'384), 0);
    run_idle(2000, 500);
    EXPECT_LE(count_subscriber_blocks(0), 16'384 / 64 + 1);
  }
}

TEST_F(SubscriberLimits, TheConnectionRateIsExactForABurstAndForASecond) {
  settings_.max_connections_per_subscriber = 200'000;
  settings_.timeouts.udp_ms = 10'000;
  for (const std::uint32_t rate : {1, 3, 7, 15'000, 29'500}) {
    settings_.max_connection_rate_per_subscriber = rate;
    start_nat();
    nat_->get_executor().set_durable_batch(kMaxBatchIndex);
    std::uint32_t count = 0;
    const auto open_connections = [&] {
      while (send(0, 1, 100 + count).drop_reason == packet::DropReason::kNone) ++count;
    };
    open_connections();
    EXPECT_EQ(count, rate);
    for (int step = 0; step < 100; ++step) {
      now_ += 10;
      open_connections();
    }
    EXPECT_EQ(count, 2 * rate);
  }
}

}  // namespace
}  // namespace ftnat::nat::pool_test

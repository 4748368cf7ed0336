// A dispatcher that is slow, but makes progress, is no cause for a takeover.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

class SlowDispatcherTest : public MemberTest {
 protected:
  // Each of the primary's steps takes almost the stall timeout, so a batch waits for almost twice that.
  void delay_each_step() {
    Process& primary = get_process(0);
    primary.get_audit().set_before_append([&primary, previous_batch = BatchIndex()]() mutable {
      const BatchIndex batch = primary.get_components().follower.dispatcher.get_delivered_batch();
      if (std::exchange(previous_batch, batch) != batch)
        primary.get_runner().sleep_for(kWorkerStallTimeoutNs * 9 / 10);
    });
  }

  void expect_healthy_primary() {
    EXPECT_FALSE(world_.run_until([&] { return get_status(0).health == Health::kWithdrawn; }, kSecondNs));
    EXPECT_EQ(world_.log_checker.get_epoch_count(), 1);
  }
};

TEST_F(SlowDispatcherTest, CausesNoTakeoverWhenTheLogIsFull) {
  start_group({.packet_interval_ns = 100 * kMicrosecondNs, .log_bytes = 32 << 10});
  delay_each_step();
  ASSERT_TRUE(world_.run_until([&] { return get_process(0).get_components().log.is_full(); }, kSecondNs));
  expect_healthy_primary();
}

TEST_F(SlowDispatcherTest, CausesNoTakeoverWhenPacketsWaitForTheDisk) {
  start_group({.log_bytes = 4 << 20, .waits_for_disk = true});
  delay_each_step();
  expect_healthy_primary();
}

}  // namespace
}  // namespace ftnat::simulation

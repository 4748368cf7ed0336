#include "attach/port_controller.h"

#include <gtest/gtest.h>

namespace ftnat::attach {
namespace {

// The far end and the client in one, which records the calls.
struct RecordingPort final : port::Steering, port::Fence, FenceClient {
  bool advertise_next_hop(Epoch /*epoch*/) override {
    ++advertisement_count;
    return is_answering;
  }
  void withdraw() override { ++withdrawal_count; }
  void maintain(Epoch /*adopted_epoch*/) override {}
  bool raise_fence(Epoch /*epoch*/) override {
    ++raise_count;
    return is_answering;
  }
  Epoch get_fence_epoch() override { return 0; }
  [[nodiscard]] bool has_lease(MonotonicNs now_ns) const override { return now_ns < lease_deadline_ns; }
  void confirm_fence(Epoch epoch) override { confirmed_epoch = epoch; }

  bool is_answering = true;
  MonotonicNs lease_deadline_ns{INT64_MAX};
  Epoch confirmed_epoch = 0;
  int raise_count = 0;
  int advertisement_count = 0;
  int withdrawal_count = 0;
};

class PortControllerTest : public testing::Test {
 protected:
  void run_for_ms(std::int64_t duration_ms) {
    const MonotonicNs end_ns = now_ns_ + convert_ms_to_ns(duration_ms);
    while (now_ns_ < end_ns) now_ns_ = std::min(end_ns, controller_.step(now_ns_));
  }

  MonotonicNs now_ns_ = 1000 * kMillisecondNs;
  RecordingPort port_;
  PortController controller_{port_, port_, port_};
};

TEST_F(PortControllerTest, RepeatsTheFenceUntilTheFarEndConfirmsIt) {
  port_.is_answering = false;
  controller_.serve_epoch(4);
  EXPECT_TRUE(controller_.get_wakeup().take_signal());
  run_for_ms(1);
  EXPECT_EQ(port_.raise_count, 5);
  EXPECT_EQ(port_.confirmed_epoch, 0U);
  port_.is_answering = true;
  controller_.step(now_ns_);
  EXPECT_EQ(port_.confirmed_epoch, 4U);
}

TEST_F(PortControllerTest, RenewsTheSteeringOnlyUnderALease) {
  port_.lease_deadline_ns = now_ns_ + 250 * kMillisecondNs;
  controller_.serve_epoch(4);
  run_for_ms(1000);
  EXPECT_EQ(port_.raise_count, 3);
}

TEST_F(PortControllerTest, LeavesTheSteeringToASwitchoverAndRestoresItAtOnce) {
  controller_.serve_epoch(4);
  run_for_ms(1);
  controller_.yield_steering();
  run_for_ms(1000);
  EXPECT_EQ(port_.raise_count, 1);
  controller_.serve_epoch(4);
  controller_.step(now_ns_);
  controller_.withdraw();
  run_for_ms(1000);
  EXPECT_EQ(port_.raise_count, 2);
  EXPECT_EQ(port_.withdrawal_count, 1);
}

TEST_F(PortControllerTest, StopsAdvertisingWhenTheRequestIsNotRepeated) {
  EXPECT_FALSE(controller_.advertise_next_hop(3, now_ns_));
  run_for_ms(1);
  EXPECT_TRUE(controller_.advertise_next_hop(3, now_ns_));
  run_for_ms(20);
  port_.advertisement_count = 0;
  run_for_ms(100);
  EXPECT_EQ(port_.advertisement_count, 0);
  EXPECT_FALSE(controller_.advertise_next_hop(3, now_ns_));
}

}  // namespace
}  // namespace ftnat::attach

#include "attach/segment/arp_path_prober.h"

#include <gtest/gtest.h>

namespace ftnat::attach {
namespace {

class ArpPathProberTest : public testing::Test {
 protected:
  struct CountingSender {
    static port::EthernetHeader create_header(const port::MacAddress& destination) { return {destination}; }
    void send_frame(const ControlFrame& /*frame*/, std::size_t /*payload_bytes*/) { ++frame_count; }
    int frame_count = 0;
  };

  // Returns whether it has sent a probe.
  bool run_step() {
    now_ns_ += port::PathMonitor::kProbeIntervalNs;
    CountingSender sender;
    prober_.send_due_probe(sender, router_, 1500, now_ns_);
    return sender.frame_count != 0;
  }

  ArpPathProber prober_;
  ArpPathProber::Router router_{};
  MonotonicNs now_ns_ = 0;
};

TEST_F(ArpPathProberTest, LeavesRoomUnderARoutersLimitAndStaysImpaired) {
  double token_count = 20;
  int exhausted_step_count = 0;
  for (int step = 0; step < 6000; ++step) {
    token_count = std::min(token_count + 0.2, 20.0);
    if (run_step() && token_count >= 1) {
      --token_count;
      ++router_.reply_count;
    }
    exhausted_step_count += token_count < 1;
    ASSERT_TRUE(step < 100 || prober_.is_impaired()) << step;
  }
  EXPECT_LT(exhausted_step_count, 600);
}

TEST_F(ArpPathProberTest, DoesNotPauseForASlightLoss) {
  for (int step = 0; step < 6000; ++step) {
    ASSERT_TRUE(run_step()) << step;
    router_.reply_count += step % 25 != 0;
  }
}

TEST_F(ArpPathProberTest, ASilentRouterIsNoImpairmentAndLateRepliesEndThePause) {
  int probe_count = 0;
  for (int step = 0; step < 100; ++step) probe_count += run_step();
  EXPECT_LT(probe_count, 30);
  EXPECT_FALSE(prober_.is_impaired());
  router_.reply_count += probe_count;
  EXPECT_TRUE(run_step());
}

}  // namespace
}  // namespace ftnat::attach

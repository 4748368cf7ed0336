#include "attach/segment/fault_latch.h"

#include <gtest/gtest.h>

namespace ftnat::attach {
namespace {

// Starts with the verdict that this node is at fault.
class FaultLatchTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_FALSE(run_latch({.is_path_impaired = true}, 1000));
    ASSERT_TRUE(run_latch({.is_path_impaired = true, .is_peer_lossless = true}, 10));
  }

  // Returns the last verdict.
  bool run_latch(FaultLatch::Evidence evidence, int duration_ms, bool is_router_up = true) {
    for (int step = 0; step < duration_ms / 10; ++step) {
      evidence.router_reply_count = reply_count_ += is_router_up;
      latch_.update_verdict(evidence, now_ns_ += 10 * kMillisecondNs);
    }
    return latch_.is_at_fault();
  }

  FaultLatch latch_;
  MonotonicNs now_ns_ = 0;
  std::uint64_t reply_count_ = 0;
};

TEST_F(FaultLatchTest, TheVerdictOutlastsAnOutageOfTheRouter) {
  EXPECT_TRUE(run_latch({.is_path_impaired = true, .is_peer_impaired = true}, 60'000, false));
  EXPECT_TRUE(run_latch({.is_path_impaired = true, .is_peer_impaired = true}, 200));
  EXPECT_TRUE(run_latch({.is_path_impaired = true}, 60'000));
}

TEST_F(FaultLatchTest, ARepairEndsIt) {
  EXPECT_FALSE(run_latch({.is_peer_lossless = true}, 10));
  EXPECT_FALSE(run_latch({.is_path_impaired = true}, 10));
}

TEST_F(FaultLatchTest, LosslessProbesOfItsOwnEndIt) {
  EXPECT_FALSE(run_latch({.is_path_impaired = true, .is_self_lossless = true}, 10));
}

TEST_F(FaultLatchTest, APeersFaultEndsItWhileTheRouterAnswers) {
  EXPECT_FALSE(run_latch({.is_path_impaired = true, .is_peer_impaired = true}, 310));
  EXPECT_TRUE(run_latch({.is_path_impaired = true, .is_peer_lossless = true}, 10));
}

}  // namespace
}  // namespace ftnat::attach

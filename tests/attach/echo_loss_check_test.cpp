#include "attach/routed/echo_loss_check.h"

#include <gtest/gtest.h>

#include <random>

namespace ftnat::attach {
namespace {

// The echo requests show a loss throughout.
class EchoLossCheckTest : public testing::Test {
 protected:
  // Returns for how many milliseconds the path was impaired.
  int run_check(int duration_ms, unsigned loss_percent) {
    int impaired_ms = 0;
    for (int step = 0; step < duration_ms / 10; ++step) {
      now_ns_ += port::PathMonitor::kProbeIntervalNs;
      check_.record_echo_failure(true, now_ns_);
      check_.send_due_probes(
          [&](std::uint64_t sequence) {
            if (random_() % 100 >= loss_percent) check_.handle_answer(sequence, 0);
          },
          1, now_ns_);
      if (check_.judge_path(port::Impairment::kLoss) != port::Impairment::kNone) impaired_ms += 10;
    }
    return impaired_ms;
  }

  EchoLossCheck check_;
  MonotonicNs now_ns_ = 0;
  std::mt19937 random_{1};
};

TEST_F(EchoLossCheckTest, ForwardedProbesThatPassEndTheImpairmentAndHideNoLaterOne) {
  EXPECT_EQ(run_check(60'000, 0), 1280);
  for (const unsigned loss_percent : {15, 100}) {
    EXPECT_GT(run_check(1000, loss_percent), 0);
    EXPECT_EQ(run_check(1000, loss_percent), 1000);
    run_check(10'000, 0);
    EXPECT_EQ(run_check(1000, 0), 0);
  }
}

TEST_F(EchoLossCheckTest, TheImpairmentStandsIfTheProbesAreLostToo) {
  for (const unsigned loss_percent : {100, 15}) EXPECT_EQ(run_check(60'000, loss_percent), 60'000);
}

TEST_F(EchoLossCheckTest, TheProbesEndAfterTheRequestsLosses) {
  run_check(5000, 0);
  check_.send_due_probes([](std::uint64_t) { ADD_FAILURE(); }, 1, now_ns_ + 10 * kSecondNs);
  EXPECT_EQ(check_.judge_path(port::Impairment::kLoss), port::Impairment::kLoss);
}

}  // namespace
}  // namespace ftnat::attach

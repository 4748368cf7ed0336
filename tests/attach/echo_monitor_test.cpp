#include "attach/routed/echo_monitor.h"

#include <gtest/gtest.h>

#include <random>

namespace ftnat::attach {
namespace {

// A router that answers all ARP probes, and the parameter's number of echo requests a second.
class EchoMonitorTest : public testing::TestWithParam<int> {
 protected:
  // Returns the greatest impairment during that time.
  port::Impairment run_monitor(int duration_ms, bool passes_full_size) {
    port::Impairment impairment = port::Impairment::kNone;
    for (int step = 0; step < duration_ms / 10; ++step) {
      now_ns_ += 10 * kMillisecondNs;
      token_count_ = std::min(token_count_ + GetParam() / 100.0, 5.0);
      monitor_.send_due_requests(
          [&](std::uint64_t sequence) {
            if (token_count_ < 1) return;
            --token_count_;
            if (passes_full_size || !port::PathMonitor::is_full_size(sequence))
              monitor_.handle_reply(sequence, 0);
          },
          1, now_ns_);
      impairment = std::max(impairment, monitor_.judge_path(monitor_.has_lost_small_request(), now_ns_));
    }
    return impairment;
  }

  EchoMonitor monitor_;
  MonotonicNs now_ns_ = 0;
  double token_count_ = 5;
};

TEST_P(EchoMonitorTest, FindsAnMtuLimitTowardTheNodeDespiteTheRoutersLimit) {
  EXPECT_EQ(run_monitor(700'000, true), port::Impairment::kNone);
  EXPECT_EQ(run_monitor(30'000 / GetParam(), false), port::Impairment::kMtu);
  for (int second = 0; second < 700; ++second) ASSERT_EQ(run_monitor(1000, false), port::Impairment::kMtu);
  run_monitor(250'000 / GetParam(), true);
  EXPECT_EQ(run_monitor(10'000, true), port::Impairment::kNone);
}

TEST(EchoMonitor, RandomLossIsNoRateLimitEvenIfArpProbesPass) {
  std::mt19937 random(1);
  for (int run = 0; run < 300; ++run) {
    const unsigned loss_percent = std::array{5, 15, 50}[run % 3];
    EchoMonitor monitor;
    for (int step = 1; step <= 300; ++step) {
      const MonotonicNs now_ns = step * port::PathMonitor::kProbeIntervalNs;
      monitor.send_due_requests(
          [&](std::uint64_t sequence) {
            if (random() % 100 >= loss_percent) monitor.handle_reply(sequence, 0);
          },
          1, now_ns);
      if (monitor.judge_path(true, now_ns) != port::Impairment::kNone) break;
      ASSERT_LT(step, 300) << loss_percent;
    }
  }
}

// One step of 10 ms, in which ARP probes pass.
port::Impairment run_step(EchoMonitor& monitor, int step,
                          const std::function<bool(bool is_full_size)>& is_answered) {
  const MonotonicNs now_ns = step * port::PathMonitor::kProbeIntervalNs;
  monitor.send_due_requests(
      [&](std::uint64_t sequence) {
        if (is_answered(port::PathMonitor::is_full_size(sequence))) monitor.handle_reply(sequence, 0);
      },
      1, now_ns);
  return monitor.judge_path(true, now_ns);
}

TEST(EchoMonitor, InterruptionsThatHaveEndedDoNotSlowTheRequestsDown) {
  EchoMonitor monitor;
  int step = 1;
  for (; step < 1500; ++step) run_step(monitor, step, [&](bool) { return step > 1000 || step % 300 < 285; });
  int request_count = 0;
  for (; step < 1600; ++step) run_step(monitor, step, [&](bool) { return ++request_count != 0; });
  EXPECT_GE(request_count, 300);
}

TEST(EchoMonitor, ArpProbesConfirmInterruptionsThatAreSecondsApart) {
  for (const int period : {300, 1400}) {
    EchoMonitor monitor;
    int arp_loss_end_step = 0;
    port::Impairment impairment = port::Impairment::kNone;
    for (int step = 1; step < 3 * period + 50; ++step) {
      const MonotonicNs now_ns = step * port::PathMonitor::kProbeIntervalNs;
      const bool is_interrupted = step >= period && step % period < 10;
      monitor.send_due_requests(
          [&](std::uint64_t sequence) {
            if (!is_interrupted) monitor.handle_reply(sequence, 0);
          },
          1, now_ns);
      if (is_interrupted && monitor.needs_arp_probes()) arp_loss_end_step = step + 128;
      impairment = monitor.judge_path(step >= arp_loss_end_step, now_ns);
    }
    EXPECT_EQ(impairment, port::Impairment::kLoss) << period;
    for (int step = 3 * period + 50; step < 3 * period + 3100; ++step)
      run_step(monitor, step, [](bool) { return true; });
    EXPECT_FALSE(monitor.needs_arp_probes());
  }
}

TEST(EchoMonitor, ALimitInBytesIsNoLastingImpairmentAndHidesNoMtuLimit) {
  for (const int step_bytes : {80, 160, 240, 320}) {
    EchoMonitor monitor;
    int token_bytes = 0;
    for (int step = 1; step < 70'000; ++step) {
      token_bytes = std::min(token_bytes + step_bytes, 16'000);
      const bool has_mtu_limit = step > 69'000;
      const port::Impairment impairment = run_step(monitor, step, [&](bool is_full_size) {
        const int packet_bytes = is_full_size ? 1500 : 44;
        if (token_bytes < packet_bytes || (is_full_size && has_mtu_limit)) return false;
        token_bytes -= packet_bytes;
        return true;
      });
      if (step > 1000 && (!has_mtu_limit || step > 69'250)) {
        ASSERT_EQ(impairment, has_mtu_limit ? port::Impairment::kMtu : port::Impairment::kNone)
            << step_bytes << " at " << step;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, EchoMonitorTest, testing::Values(10, 25, 50, 80));

}  // namespace
}  // namespace ftnat::attach

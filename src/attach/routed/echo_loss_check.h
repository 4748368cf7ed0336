// Tells a router that drops echo requests at random from a link that loses IPv4 packets. No I/O and no clock.
//
// Both fail a loss test while ARP probes pass. The node then also sends probes to its own address through the
// router, as BFD's echo function does (RFC 5881), which the router forwards like traffic. If none is lost,
// they judge the path for as long as requests are lost. Otherwise the verdict of the requests stands.
#pragma once

#include "base/hash.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class EchoLossCheck {
 public:
  // is_unexplained: the requests have failed a loss test, although ARP probes pass.
  void record_echo_failure(bool is_unexplained, MonotonicNs now_ns) {
    if (is_unexplained || is_calibrated_) end_ns_ = now_ns + kDurationNs;
  }
  // router_count routers share the node's link.
  void send_due_probes(const std::function<void(std::uint64_t sequence)>& send_probe,
                       std::size_t router_count, MonotonicNs now_ns) {
    if (now_ns >= end_ns_) {
      if (is_running_) *this = EchoLossCheck();
      return;
    }
    if (!monitor_.start_probe(now_ns)) return;
    is_running_ = true;
    passed_count_ = monitor_.is_working() && !monitor_.has_recent_failure() ? passed_count_ + 1 : 0;
    is_calibrated_ |= passed_count_ >= kCalibrationCount;
    monitor_.share_link(router_count);
    monitor_.send_probes(send_probe);
  }
  void handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count) {
    monitor_.handle_answer(sequence, host_fault_count);
  }

  [[nodiscard]] port::Impairment judge_path(port::Impairment echo_impairment) const {
    if (!is_calibrated_) return echo_impairment;
    if (monitor_.is_working()) return port::Impairment::kNone;
    const port::Impairment impairment = monitor_.get_impairment();
    return impairment != port::Impairment::kNone ? impairment : echo_impairment;
  }

 private:
  static constexpr MonotonicNs kDurationNs = 10 * kSecondNs;
  static constexpr std::uint64_t kCalibrationCount = 128;

  port::PathMonitor monitor_{generate_random_word()};
  MonotonicNs end_ns_ = 0;
  std::uint64_t passed_count_ = 0;  // Consecutive intervals without a recent loss.
  bool is_running_ = false;
  bool is_calibrated_ = false;  // The probes have passed without a loss.
};

}  // namespace ftnat::attach

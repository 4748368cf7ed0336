// A PathMonitor for ICMP echo requests to one router, at a rate below that router's limit on its replies. No
// I/O and no clock.
#pragma once

#include "base/hash.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class EchoMonitor {
 public:
  // router_count routers share the node's link.
  void send_due_requests(const std::function<void(std::uint64_t sequence)>& send_request,
                         std::size_t router_count, MonotonicNs now_ns) {
    const std::optional<std::uint64_t> sequence = monitor_.start_probe(now_ns, interval_ns_);
    if (!sequence) return;
    ++request_count_;
    // Extra probes would exceed the limit.
    if (is_slowed()) return send_request(*sequence);
    monitor_.share_link(router_count);
    monitor_.send_probes(send_request);
  }
  void handle_reply(std::uint64_t sequence, std::uint32_t host_fault_count) {
    ++reply_count_;
    monitor_.handle_answer(sequence, host_fault_count);
  }
  [[nodiscard]] bool has_delay() const { return monitor_.get_impairment() == port::Impairment::kDelay; }
  [[nodiscard]] bool has_lost_small_request() const { return monitor_.has_lost_small_probe(); }
  [[nodiscard]] bool has_recent_failure() const {
    return has_lost_small_request() || monitor_.has_recent_failure();
  }

  // is_limited: small requests are lost while ARP probes pass. Call it after send_due_requests().
  port::Impairment judge_path(bool is_limited, MonotonicNs now_ns) {
    const port::Impairment impairment = monitor_.get_impairment();
    if (!is_limited || monitor_.has_failed_loss_test() || impairment == port::Impairment::kNone ||
        impairment == port::Impairment::kDelay) {
      request_count_ = reply_count_ = 0;
      if (is_slowed() && impairment == port::Impairment::kNone && now_ns >= slow_end_ns_)
        set_interval(port::PathMonitor::kProbeIntervalNs, now_ns);
      return impairment;
    }
    monitor_.confirm_loss();
    if (request_count_ < kSampleCount) return port::Impairment::kNone;
    // To two thirds of the replies' rate. Loss at the lowest rate needs another loss test.
    set_interval(interval_ns_ == kSecondNs
                     ? port::PathMonitor::kProbeIntervalNs
                     : interval_ns_ * 3 * request_count_ / (2 * std::clamp(reply_count_, 1, request_count_)),
                 now_ns);
    return port::Impairment::kNone;
  }

 private:
  static constexpr int kSampleCount = 100;
  static constexpr MonotonicNs kSlowDurationNs = 600 * kSecondNs;  // The limit may be lifted.

  [[nodiscard]] bool is_slowed() const { return interval_ns_ != port::PathMonitor::kProbeIntervalNs; }
  void set_interval(MonotonicNs interval_ns, MonotonicNs now_ns) {
    interval_ns_ = std::min(interval_ns, kSecondNs);
    slow_end_ns_ = now_ns + kSlowDurationNs;
    monitor_ = port::PathMonitor(generate_random_word());
  }

  port::PathMonitor monitor_{generate_random_word()};
  MonotonicNs interval_ns_ = port::PathMonitor::kProbeIntervalNs;
  MonotonicNs slow_end_ns_ = 0;
  // Since the limit began to hide an impairment.
  int request_count_ = 0;
  int reply_count_ = 0;
};

}  // namespace ftnat::attach

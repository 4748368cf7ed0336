// A PathMonitor for IPv4 probes that the owner of the group's address sends to that address through the
// router, as BFD's echo function does (RFC 5881). No I/O and no clock.
//
// With only two gateways, it shows which one's port fails IPv4 packets alone, or receives no large ones. ARP
// shows neither. It probes at the full rate only during a test.
#pragma once

#include "base/hash.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class ReflectionMonitor {
 public:
  // is_testing: the path to the other gateway fails.
  void send_due_probes(const std::function<void(std::uint64_t sequence)>& send_probe, bool is_testing,
                       MonotonicNs now_ns) {
    is_silent_ = is_testing && now_ns - last_answer_ns_ > kSilenceTimeoutNs;
    if (is_testing) {
      if (!monitor_) monitor_.emplace(generate_random_word()).share_link(1);
      if (!monitor_->start_probe(now_ns)) return;
      ++interval_count_;
      return monitor_->send_probes(send_probe);
    }
    monitor_.reset();
    interval_count_ = 0;
    if (now_ns < next_trial_ns_) return;
    next_trial_ns_ = now_ns + kTrialIntervalNs;
    send_probe(1);  // A small one.
  }
  void handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count, MonotonicNs now_ns) {
    last_answer_ns_ = now_ns;
    is_supported_ = true;
    if (monitor_) monitor_->handle_answer(sequence, host_fault_count);
  }
  // The other gateway has answered an IPv4 probe, so a silence is the router's.
  void record_peer_answer(MonotonicNs now_ns) {
    is_supported_ &= now_ns - last_answer_ns_ <= kSilenceTimeoutNs;
  }

  // Whether the router returns the probes.
  [[nodiscard]] bool is_supported() const { return is_supported_; }
  [[nodiscard]] bool is_impaired() const {
    return is_supported_ && monitor_ && (is_silent_ || monitor_->get_impairment() != port::Impairment::kNone);
  }
  [[nodiscard]] bool is_lossless() const {
    return is_supported_ && monitor_ && interval_count_ >= kMinLosslessIntervalCount &&
           monitor_->is_working() && !monitor_->has_recent_failure();
  }

 private:
  static constexpr MonotonicNs kTrialIntervalNs = 100 * kMillisecondNs;
  static constexpr MonotonicNs kSilenceTimeoutNs = 300 * kMillisecondNs;
  // These have 180 full-size probes, which all pass a loss of 5% once in 10,000 times.
  static constexpr std::uint64_t kMinLosslessIntervalCount = 60;

  std::optional<port::PathMonitor> monitor_;  // During a test.
  std::uint64_t interval_count_ = 0;          // Of that test.
  MonotonicNs next_trial_ns_ = 0;
  MonotonicNs last_answer_ns_ = 0;
  bool is_supported_ = false;
  bool is_silent_ = false;
};

}  // namespace ftnat::attach

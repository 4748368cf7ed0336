// A PathMonitor for IPv4 probes that the owner of the group's address sends to that address through the
// router, as BFD's echo function does (RFC 5881). No I/O and no clock.
//
// With only two gateways, it shows which one's port fails IPv4 packets alone, or receives no large ones. ARP
// shows neither.
//
// The router may limit such packets, or drop all. So a loss counts only at a rate that is calibrated: it has
// passed while the path to the other gateway worked. Any other loss slows the probes down, until a
// minute has passed or an outage of the router has ended.
//
// A limit on the rate passes some full-size probes. So an MTU limit needs no calibration if none has
// returned.
#pragma once

#include "base/hash.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class ReflectionMonitor {
 public:
  // is_peer_failing: the path to the other gateway has recently lost or delayed a probe.
  void send_due_probes(const std::function<void(std::uint64_t sequence)>& send_probe, bool is_peer_failing,
                       MonotonicNs now_ns) {
    if (!is_full_rate() && !is_peer_failing && now_ns >= retry_ns_) *this = ReflectionMonitor();
    const std::optional<std::uint64_t> sequence = monitor_.start_probe(now_ns, interval_ns_);
    if (!sequence) return;
    ++unanswered_count_;
    silence_ns_ += interval_ns_;
    peer_failure_ns_ = is_peer_failing ? peer_failure_ns_ + interval_ns_ : 0;
    unexplained_loss_ns_ = has_loss() && !is_peer_failing ? unexplained_loss_ns_ + interval_ns_ : 0;
    has_mtu_limit_ = is_peer_failing && !has_full_size_answer_ &&
                     (has_mtu_limit_ || monitor_.get_impairment() == port::Impairment::kMtu);
    if (!is_unsupported_ && has_loss() && (!is_calibrated() || unexplained_loss_ns_ >= kMaxUnexplainedLossNs))
      return slow_down(now_ns);
    if (!is_calibrated()) passed_ns_ = !is_peer_failing && is_passing() ? passed_ns_ + interval_ns_ : 0;
    if (!is_full_rate()) return send_probe(*sequence);
    if (peer_failure_ns_ == interval_ns_) monitor_.start_loss_test();
    monitor_.send_probes(send_probe);
  }
  void handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count) {
    if (silence_ns_ > kMinOutageNs && !is_full_rate()) *this = ReflectionMonitor();
    silence_ns_ = 0;
    unanswered_count_ = 0;
    has_answer_ = true;
    has_full_size_answer_ |= port::PathMonitor::is_full_size(sequence);
    monitor_.handle_answer(sequence, host_fault_count);
  }

  [[nodiscard]] bool is_full_rate() const { return interval_ns_ == port::PathMonitor::kProbeIntervalNs; }
  // Whether the router returns the probes.
  [[nodiscard]] bool is_supported() const { return has_answer_ && !is_unsupported_; }
  // At any rate, calibrated or not.
  [[nodiscard]] bool is_silent() const { return silence_ns_ - interval_ns_ > kSilenceTimeoutNs; }
  [[nodiscard]] bool is_impaired() const { return has_mtu_limit_ || (is_calibrated() && has_loss()); }
  // Whether a recent probe was lost or late at a calibrated rate, even if too few were for an impairment.
  [[nodiscard]] bool has_recent_failure() const { return is_calibrated() && monitor_.has_recent_failure(); }
  // Since the path to the other gateway began to fail, and for long enough to tell.
  [[nodiscard]] bool is_lossless() const {
    return peer_failure_ns_ >= interval_ns_ * kMinLosslessCount && is_passing();
  }

 private:
  static constexpr MonotonicNs kMaxIntervalNs = 160 * kMillisecondNs;
  static constexpr MonotonicNs kCalibrationNs = 500 * kMillisecondNs;
  static constexpr std::int64_t kMinLosslessCount = 60;
  static constexpr MonotonicNs kMaxUnexplainedLossNs = kSecondNs;
  static constexpr MonotonicNs kSilenceTimeoutNs = 300 * kMillisecondNs;
  static constexpr MonotonicNs kMinOutageNs = 1200 * kMillisecondNs;  // Longer than a limit's window.
  static constexpr MonotonicNs kSlowDurationNs = 60 * kSecondNs;

  // The lowest rate needs no calibration, so a fault that precedes it is found too.
  [[nodiscard]] bool is_calibrated() const {
    return passed_ns_ >= kCalibrationNs || (is_supported() && interval_ns_ == kMaxIntervalNs);
  }
  [[nodiscard]] bool is_passing() const { return monitor_.is_working() && !monitor_.has_recent_failure(); }
  [[nodiscard]] bool has_loss() const {
    return monitor_.get_impairment() != port::Impairment::kNone ||
           interval_ns_ * (unanswered_count_ - 1) > kSilenceTimeoutNs;
  }
  void slow_down(MonotonicNs now_ns) {
    ReflectionMonitor slower;
    slower.interval_ns_ = std::min(4 * interval_ns_, kMaxIntervalNs);
    slower.is_unsupported_ = interval_ns_ == kMaxIntervalNs;
    slower.silence_ns_ = silence_ns_;
    slower.retry_ns_ = now_ns + kSlowDurationNs;
    slower.has_answer_ = has_answer_;
    slower.has_full_size_answer_ = has_full_size_answer_;
    slower.has_mtu_limit_ = has_mtu_limit_;
    *this = slower;
  }

  port::PathMonitor monitor_{generate_random_word()};
  MonotonicNs interval_ns_ = port::PathMonitor::kProbeIntervalNs;
  MonotonicNs retry_ns_ = 0;  // Of the full rate.
  // These four are durations, counted in probes.
  MonotonicNs silence_ns_ = 0;
  MonotonicNs passed_ns_ = 0;
  MonotonicNs peer_failure_ns_ = 0;
  MonotonicNs unexplained_loss_ns_ = 0;
  std::int64_t unanswered_count_ = 0;
  bool has_answer_ = false;
  bool has_full_size_answer_ = false;
  bool has_mtu_limit_ = false;
  bool is_unsupported_ = false;  // Even the lowest rate has had unexplained losses.
};

}  // namespace ftnat::attach

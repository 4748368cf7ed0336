// Judges a link of a group's only gateway by reflected probes (see ReflectionMonitor). No I/O and no clock.
//
// No path to another gateway can confirm a loss, and only the status depends on the verdict. So the probes
// have a rate that stays below a router's limits. A router that has never returned one impairs nothing.
#pragma once

#include "base/hash.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class SingleGatewayMonitor {
 public:
  // The sequence number of the probe to send, if one is due.
  std::optional<std::uint64_t> start_probe(MonotonicNs now_ns) {
    if (slow_probe_count_ == 0 && is_calibrated() && monitor_.get_impairment() == port::Impairment::kLoss) {
      monitor_ = port::PathMonitor(generate_random_word());
      slow_probe_count_ = kConfirmationProbeCount;
    }
    if (now_ns < pause_end_ns_) return std::nullopt;
    if (!repair_monitor_ && is_repair_likely()) repair_monitor_.emplace(generate_random_word());
    const std::optional<std::uint64_t> sequence =
        repair_monitor_ ? repair_monitor_->start_probe(now_ns, kIntervalNs)
                        : monitor_.start_probe(now_ns, slow_probe_count_ == 0 ? kIntervalNs : kSecondNs);
    if (!sequence) return std::nullopt;
    answered_count_ = unanswered_count_ == 0 ? answered_count_ + 1 : 0;
    if (repair_monitor_ && answered_count_ == 0) {
      repair_monitor_.reset();
      unanswered_count_ = 0;
      min_answered_count_ *= 2;  // Otherwise the tests could hide every periodic loss from monitor_.
      pause_end_ns_ = now_ns + kSecondNs;  // The test may have exhausted the router's limit.
      return std::nullopt;
    }
    if (answered_count_ == 0) min_answered_count_ = kMinSlowAnsweredCount;
    if (repair_monitor_ && answered_count_ >= kConfirmationProbeCount) {
      monitor_ = *repair_monitor_;
      repair_monitor_.reset();
      slow_probe_count_ = 0;
    }
    if (slow_probe_count_ != 0 && monitor_.get_impairment() == port::Impairment::kNone) --slow_probe_count_;
    if (!is_calibrated())
      passed_count_ = unanswered_count_ <= 1 && !monitor_.has_recent_failure() ? passed_count_ + 1 : 0;
    ++unanswered_count_;
    return sequence;
  }
  void handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count) {
    unanswered_count_ = 0;
    has_answer_ = true;
    monitor_.handle_answer(sequence, host_fault_count);
  }

  [[nodiscard]] port::Impairment get_impairment() const {
    const auto max_unanswered_count = slow_probe_count_ == 0 ? kMaxUnansweredCount : kMaxSlowUnansweredCount;
    if (has_answer_ && unanswered_count_ > max_unanswered_count) return port::Impairment::kLoss;
    const port::Impairment impairment = monitor_.get_impairment();
    return slow_probe_count_ != 0 || impairment == port::Impairment::kMtu ? impairment
                                                                          : port::Impairment::kNone;
  }

 private:
  static constexpr MonotonicNs kIntervalNs = 160 * kMillisecondNs;
  static constexpr std::uint64_t kCalibrationProbeCount = 32;
  static constexpr std::uint64_t kConfirmationProbeCount = 128;
  static constexpr std::uint64_t kMaxUnansweredCount = 12;  // Longer than a limit's window.
  static constexpr std::uint64_t kMaxSlowUnansweredCount = 2;
  static constexpr std::uint64_t kMinSlowAnsweredCount = 8;

  // Until then, a partial loss may be the router's limit.
  [[nodiscard]] bool is_calibrated() const { return passed_count_ >= kCalibrationProbeCount; }
  [[nodiscard]] bool is_repair_likely() const {
    return slow_probe_count_ != 0 && monitor_.get_impairment() != port::Impairment::kNone &&
           unanswered_count_ == 0 && answered_count_ >= min_answered_count_;
  }

  port::PathMonitor monitor_{generate_random_word()};
  // Tests for a repair at the full rate, while monitor_ keeps its verdict. Its first loss only ends the test.
  std::optional<port::PathMonitor> repair_monitor_;
  MonotonicNs pause_end_ns_ = 0;
  std::uint64_t passed_count_ = 0;
  std::uint64_t answered_count_ = 0;  // Consecutive probes, at either rate.
  std::uint64_t min_answered_count_ = kMinSlowAnsweredCount;
  std::uint64_t unanswered_count_ = 0;
  // The remaining ones. A token bucket's burst can cover the calibration, so slower probes confirm a loss.
  std::uint64_t slow_probe_count_ = 0;
  bool has_answer_ = false;
};

}  // namespace ftnat::attach

// Prolongs an impairment, since a throttled link passes every probe once its traffic has moved. The hold-down
// time doubles whenever the impairment returns soon after it has ended. No I/O and no clock.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/types.h"

namespace ftnat::port {

class HoldDownTimer {
 public:
  // measured_impairment is a constant text, or empty if there is none now. extra_ns adds to the hold-down
  // time.
  void update_impairment(std::string_view measured_impairment, MonotonicNs now_ns, MonotonicNs extra_ns = 0) {
    if (measured_impairment.empty()) {
      if (now_ns >= end_ns_) impairment_ = {};
      return;
    }
    if (impairment_.empty()) {
      duration_ns_ = now_ns < end_ns_ + kResetNs
                         ? std::clamp(2 * duration_ns_, kMinDurationNs, kMaxDurationNs)
                         : kMinDurationNs;
    }
    // Under congestion the diagnosis alternates, and each change is logged.
    if (impairment_.empty() || now_ns >= next_text_change_ns_) {
      impairment_ = measured_impairment;
      next_text_change_ns_ = now_ns + kSecondNs;
    }
    end_ns_ = std::max(end_ns_, now_ns + duration_ns_ + extra_ns);
  }
  [[nodiscard]] std::string_view get_impairment() const { return impairment_; }

 private:
  static constexpr MonotonicNs kMinDurationNs = kSecondNs;
  static constexpr MonotonicNs kMaxDurationNs = 16 * kSecondNs;
  static constexpr MonotonicNs kResetNs = 10 * kSecondNs;

  std::string_view impairment_;
  MonotonicNs next_text_change_ns_ = 0;
  MonotonicNs duration_ns_ = 0;
  MonotonicNs end_ns_ = 0;
};

}  // namespace ftnat::port

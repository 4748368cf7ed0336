// Paces one thread's warm-up as a congestion control would, since a NAT that is offered more connections
// than it can open refuses the rest.
#pragma once

#include <utility>

#include "base/types.h"

namespace ftnat::bench {

class WarmUpPacer {
 public:
  // overdue_count is the number of packets so far that the NAT did not emit in time.
  bool may_open(MonotonicNs now_ns, std::uint64_t overdue_count) {
    if (now_ns >= next_change_ns_) {
      next_change_ns_ = now_ns + kChangeIntervalNs;
      const bool has_loss = std::exchange(overdue_count_, overdue_count) != overdue_count;
      if (has_loss) growth_factor_ = 1.03;
      // A rate that the thread does not reach tells nothing about the NAT.
      const double factor = has_loss ? 0.75 : std::exchange(has_waited_, false) ? growth_factor_ : 1;
      rate_per_s_ = std::max(kMinRatePerS, rate_per_s_ * factor);
    }
    next_open_ns_ = std::max(next_open_ns_, now_ns - kMillisecondNs);
    has_waited_ |= now_ns < next_open_ns_;
    return now_ns >= next_open_ns_;
  }
  void record_openings(std::uint64_t count) {
    next_open_ns_ += convert_s_to_ns(static_cast<double>(count) / rate_per_s_);
  }

 private:
  static constexpr MonotonicNs kChangeIntervalNs = 100 * kMillisecondNs;
  static constexpr double kMinRatePerS = 50'000;

  double rate_per_s_ = kMinRatePerS;
  double growth_factor_ = 1.3;
  std::uint64_t overdue_count_ = 0;
  bool has_waited_ = false;
  MonotonicNs next_change_ns_ = 0;
  MonotonicNs next_open_ns_ = 0;
};

}  // namespace ftnat::bench

#include "peer/bulk_delay_control.h"

#include <algorithm>
#include <utility>

namespace ftnat::peer {
namespace {

constexpr MonotonicNs kMinTargetDelayNs = 2 * kMillisecondNs;
constexpr int kTargetDelayDivisor = 8;  // Of the base, since a longer path also varies more.
constexpr MonotonicNs kMinControlIntervalNs = 5 * kMillisecondNs;
// TCP's smoothed round trip shows a new window after about so many round trips.
constexpr int kControlRoundTripCount = 3;
// At the least scale, after which the round trip shows none of an earlier, larger window's queue.
constexpr MonotonicNs kMinDrainNs = 100 * kMillisecondNs;
constexpr int kDrainRoundTripCount = 12;
constexpr MonotonicNs kControlResetNs = 5 * kSecondNs;  // Longer than a cold standby's default interval.

}  // namespace

double BulkDelayControl::record_round_trip(MonotonicNs round_trip_ns, MonotonicNs now_ns) {
  round_trip_ns = std::max(round_trip_ns, kMicrosecondNs);
  const std::lock_guard guard(mutex_);
  if (const auto last_ns = std::exchange(last_sample_ns_, now_ns);
      !last_ns || now_ns - *last_ns >= kControlResetNs) {
    scale_ = kMinScale;
    is_starting_ = true;
    base_ns_ = least_ns_ = round_trip_ns;
    interval_start_ns_ = min_scale_start_ns_ = now_ns;
  }
  least_ns_ = std::min(least_ns_, round_trip_ns);
  if (now_ns - interval_start_ns_ < std::max(kMinControlIntervalNs, kControlRoundTripCount * least_ns_))
    return scale_;
  if (scale_ > kMinScale) min_scale_start_ns_ = now_ns;
  const bool has_drained =
      now_ns - min_scale_start_ns_ >= std::max(kMinDrainNs, kDrainRoundTripCount * least_ns_);
  base_ns_ = has_drained ? least_ns_ : std::min(base_ns_, least_ns_);
  const MonotonicNs target_ns = std::max(kMinTargetDelayNs, base_ns_ / kTargetDelayDivisor);
  is_starting_ &= least_ns_ - base_ns_ < target_ns / 2;
  const double ratio = convert_to_s(base_ns_ + target_ns) / convert_to_s(least_ns_);
  scale_ = std::clamp(scale_ * (is_starting_ ? 2 : std::clamp(ratio, 0.5, 1.125)), kMinScale, 1.0);
  interval_start_ns_ = now_ns;
  least_ns_ = round_trip_ns;
  return scale_;
}

}  // namespace ftnat::peer

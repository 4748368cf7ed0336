#include "peer/bulk_delay_control.h"

#include <algorithm>
#include <utility>

namespace ftnat::peer {
namespace {

constexpr MonotonicNs kMinTargetDelayNs = 2 * kMillisecondNs;
constexpr int kTargetDelayDivisor = 8;                  // Of the base, since a longer path also varies more.
constexpr MonotonicNs kControlResetNs = 5 * kSecondNs;  // Longer than a cold standby's default interval.

// Each of these lasts for so many round trips, and at least so long.
struct ControlPeriod {
  int round_trip_count = 0;
  MonotonicNs min_ns = 0;

  [[nodiscard]] MonotonicNs compute_duration_ns(MonotonicNs round_trip_ns) const {
    return std::max(min_ns, round_trip_count * round_trip_ns);
  }
};
// TCP's smoothed round trip shows a new window after about this one.
constexpr ControlPeriod kControlInterval{3, 5 * kMillisecondNs};
constexpr ControlPeriod kProbeDrain{8, 30 * kMillisecondNs};
constexpr ControlPeriod kProbeMeasurement{6, 80 * kMillisecondNs};
constexpr ControlPeriod kProbeInterval{100, kSecondNs};

}  // namespace

double BulkDelayControl::record_round_trip(MonotonicNs round_trip_ns, MonotonicNs now_ns) {
  round_trip_ns = std::max(round_trip_ns, kMicrosecondNs);
  const std::lock_guard guard(mutex_);
  if (const auto last_ns = std::exchange(last_sample_ns_, now_ns);
      !last_ns || now_ns - *last_ns >= kControlResetNs) {
    scale_ = kMinScale;
    is_starting_ = true;
    probe_.reset();
    base_ns_ = least_ns_ = round_trip_ns;
    interval_start_ns_ = last_probe_ns_ = now_ns;
  }
  least_ns_ = std::min(least_ns_, round_trip_ns);
  if (now_ns - interval_start_ns_ >= kControlInterval.compute_duration_ns(least_ns_)) {
    interval_start_ns_ = now_ns;
    const MonotonicNs least_ns = std::exchange(least_ns_, round_trip_ns);
    probe_ ? advance_probe(*probe_, least_ns, now_ns) : adjust_scale(least_ns, now_ns);
  }
  return probe_ ? kMinScale : scale_;
}

void BulkDelayControl::advance_probe(Probe& probe, MonotonicNs round_trip_ns, MonotonicNs now_ns) {
  if (now_ns < probe.drain_end_ns) return;
  base_ns_ = probe.end_ns ? std::max(base_ns_, round_trip_ns) : round_trip_ns;
  if (!probe.end_ns) probe.end_ns = now_ns + kProbeMeasurement.compute_duration_ns(round_trip_ns);
  if (now_ns < *probe.end_ns) return;
  probe_.reset();
  last_probe_ns_ = now_ns;
}

void BulkDelayControl::adjust_scale(MonotonicNs round_trip_ns, MonotonicNs now_ns) {
  const MonotonicNs target_ns = std::max(kMinTargetDelayNs, base_ns_ / kTargetDelayDivisor);
  const bool is_at_limit = scale_ == kMinScale && round_trip_ns > base_ns_ + target_ns;
  is_starting_ &= round_trip_ns - base_ns_ < target_ns / 2;
  const double ratio = convert_to_s(base_ns_ + target_ns) / convert_to_s(round_trip_ns);
  scale_ = std::clamp(scale_ * (is_starting_ ? 2 : std::clamp(ratio, 0.5, 1.125)), kMinScale, 1.0);
  if (is_at_limit || (scale_ < 1 && now_ns - last_probe_ns_ >= kProbeInterval.compute_duration_ns(base_ns_)))
    probe_ = Probe{now_ns + kProbeDrain.compute_duration_ns(round_trip_ns)};
}

}  // namespace ftnat::peer

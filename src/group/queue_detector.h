// Detects a standing queue on the path to the primary, from the round trips of heartbeats, before it
// overflows.
#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace ftnat::group {

class QueueDetector {
 public:
  void add_echo(MonotonicNs echo_sent_ns, MonotonicNs now_ns) {
    if (std::exchange(echo_sent_ns_, echo_sent_ns) == echo_sent_ns) return;
    const MonotonicNs round_trip_ns = now_ns - echo_sent_ns;
    base_ns_ = std::min(base_ns_ + kBaseStepNs, round_trip_ns);
    late_count_ = round_trip_ns > base_ns_ + kMinQueueNs ? std::min(late_count_ + 1, kMinLateCount) : 0;
  }
  [[nodiscard]] bool has_queue() const { return late_count_ == kMinLateCount; }

 private:
  static constexpr MonotonicNs kMinQueueNs = kMillisecondNs;
  static constexpr MonotonicNs kBaseStepNs = 50;  // So that the base follows a path that has become longer.
  static constexpr int kMinLateCount = 4;         // A pause of either node delays only one or two samples.

  MonotonicNs echo_sent_ns_ = 0;
  MonotonicNs base_ns_ = kSecondNs;  // The shortest recent round trip.
  int late_count_ = 0;               // Of the last samples in a row.
};

}  // namespace ftnat::group

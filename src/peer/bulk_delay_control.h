// Makes the bulk connections to one peer yield to the log and the heartbeats, which share their path. TCP
// alone would fill the queue of that path's slowest link, or overflow it.
//
// The connections report their round trips, and get the *scale* of their window (bulk_window.h) that keeps
// the round trip within a target above the *base*. While the scale is below 1, a periodic *probe* takes the
// least scale, lets the queue drain, and makes the longest round trip that it then sees the base. So the
// delays of other traffic do not starve a transfer, even if they vary.
#pragma once

#include <mutex>
#include <optional>

#include "base/threads.h"
#include "base/types.h"

namespace ftnat::peer {

// Any thread calls it.
class BulkDelayControl {
 public:
  static constexpr double kMinScale = 1.0 / 16;

  // For a connection that has data to send. Returns the scale, from kMinScale to 1.
  double record_round_trip(MonotonicNs round_trip_ns, MonotonicNs now_ns);

 private:
  struct Probe {
    MonotonicNs drain_end_ns = 0;
    std::optional<MonotonicNs> end_ns;  // Known once the queue has drained.
  };

  // Each of these two follows an interval, and has its least round trip.
  void advance_probe(Probe& probe, MonotonicNs round_trip_ns, MonotonicNs now_ns);
  void adjust_scale(MonotonicNs round_trip_ns, MonotonicNs now_ns);

  std::mutex mutex_;
  double scale_ GUARDED_BY(mutex_) = kMinScale;  // Outside of a probe.
  bool is_starting_ GUARDED_BY(mutex_) = true;   // The scale doubles until it has caused a queue.
  MonotonicNs base_ns_ GUARDED_BY(mutex_) = 0;
  std::optional<Probe> probe_ GUARDED_BY(mutex_);
  MonotonicNs last_probe_ns_ GUARDED_BY(mutex_) = 0;  // Its end.
  // The scale changes once in each interval, by its least sample, which no delayed acknowledgement raises.
  MonotonicNs interval_start_ns_ GUARDED_BY(mutex_) = 0;
  MonotonicNs least_ns_ GUARDED_BY(mutex_) = 0;
  std::optional<MonotonicNs> last_sample_ns_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::peer

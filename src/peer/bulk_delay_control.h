// Makes the bulk connections to one peer yield to the log and the heartbeats, which share their path. TCP
// alone would fill the queue of that path's slowest link, or overflow it.
//
// The connections report their round trips, and get the *scale* of their window (bulk_window.h) that keeps
// the round trip within a target above the *base*. The base is the round trip at the least scale, or a lower
// one that is measured later. So a queue of other traffic does not starve a transfer.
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
  std::mutex mutex_;
  double scale_ GUARDED_BY(mutex_) = kMinScale;
  bool is_starting_ GUARDED_BY(mutex_) = true;  // The scale doubles until it has caused a queue.
  MonotonicNs min_scale_start_ns_ GUARDED_BY(mutex_) = 0;
  MonotonicNs base_ns_ GUARDED_BY(mutex_) = 0;
  // The scale changes once in each interval, by its least sample, which no delayed acknowledgement raises.
  MonotonicNs interval_start_ns_ GUARDED_BY(mutex_) = 0;
  MonotonicNs least_ns_ GUARDED_BY(mutex_) = 0;
  std::optional<MonotonicNs> last_sample_ns_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::peer

// Chooses the batches that have BatchHeader::kFollowsOutage.
//
// Those are each batch before which the group clock stood still, and the next one, since OpenBatchTime may
// have stamped the first with a time from before the outage. A step of the wall clock must still show, so
// without a peer's vote, the wall clock must have kept pace with the monotonic one.
#pragma once

#include "audit/audit_coverage.h"
#include "peer/clock_exchange.h"

namespace ftnat::primary {

class OutageMarker {
 public:
  // The clocks at the seal of a batch.
  struct Sample {
    Epoch epoch = 0;
    MonotonicNs monotonic_ns = 0;
    MonotonicNs group_ns = 0;
    peer::VotedTime wall_time;
  };

  [[nodiscard]] bool follows_outage(const Sample& sample) const {
    if (has_clock_stopped(sample) && sample.wall_time.error != ClockError::kUnmeasured) return true;
    const WallTimeMs step_ms = sample.wall_time.wall_ms - last_.wall_time.wall_ms -
                               convert_to_whole_ms(sample.monotonic_ns - last_.monotonic_ns);
    return (has_clock_stopped(sample) || had_clock_stopped_) && step_ms < audit::kClockToleranceMs;
  }
  // The batch is in the log.
  void finish_batch(const Sample& sample) {
    had_clock_stopped_ = has_clock_stopped(sample);
    last_ = sample;
  }

 private:
  [[nodiscard]] bool has_clock_stopped(const Sample& sample) const {
    return sample.epoch == last_.epoch &&
           sample.group_ns - last_.group_ns != sample.monotonic_ns - last_.monotonic_ns;
  }

  Sample last_;
  bool had_clock_stopped_ = false;
};

}  // namespace ftnat::primary

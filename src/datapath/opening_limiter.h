// How many connections a worker may open in each burst of an overload: as many as keep its queueing delay
// short, so that it refuses only the excess.
//
// Most of a connection's packets arrive a round trip after its first, and cannot be refused. If the delay
// alone decided, a worker with an empty queue would open far more than it can serve then. So openings take
// tokens, which accrue at a little over the recent rate of openings, and more slowly as the delay rises.
#pragma once

#include <utility>

#include "base/types.h"

namespace ftnat::datapath {

class OpeningLimiter {
 public:
  // Call it before each burst of an overload, and while one may be about to begin. delay_ns is 0 unless the
  // limit applies.
  std::size_t compute_limit(MonotonicNs now_ns, MonotonicNs delay_ns);
  // Call it after each burst, with the admitted openings. They take tokens if a compute_limit() preceded it.
  void record_openings(std::size_t count) { opened_count_ += std::exchange(has_limit_, false) ? count : 0; }
  // Admitted openings have been requested, at once or after their deferral. This sets the recent rate.
  void record_requests(std::size_t count) { requested_count_ += count; }

 private:
  [[nodiscard]] double get_rate() const;  // Openings in each second.

  MonotonicNs updated_ns_ = 0;
  MonotonicNs delayed_ns_ = 0;  // Of the last burst with a delay.
  bool has_limit_ = false;
  std::size_t opened_count_ = 0;     // Since updated_ns_.
  std::size_t requested_count_ = 0;  // Likewise.
  double token_count_ = 0;
  // Exponentially decaying sums, whose quotient is the recent rate.
  double recent_count_ = 0;
  double recent_time_s_ = 0;
};

}  // namespace ftnat::datapath

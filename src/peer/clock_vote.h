// Derives the time of a batch from the wall clocks of all three nodes, of which any one may be wrong.
//
// A sample gives an interval that contains a peer's clock, and the monotonic clock carries it forward. The
// true time is in at least two of the three intervals, so it lies between the median of their lower ends and
// the median of their upper ends. Example: clocks at 10:00, 10:00 and 11:00 give 10:00 with a negligible
// error. With one of the first two never sampled, they give 10:00 with an error of up to an hour. So do
// clocks at 9:00, 10:00 and 11:00.
#pragma once

#include <array>
#include <optional>

#include "base/clock_error.h"
#include "base/types.h"

namespace ftnat::peer {

struct VotedTime {
  WallTimeMs wall_ms = 0;
  ClockError error = ClockError::kUnmeasured;
};

class ClockVote {
 public:
  explicit ClockVote(NodeIndex self) : self_(self) {}

  // The wall clock of `peer` showed wall_ms at some time between request_ns and reply_ns on this node's
  // monotonic clock.
  void add_sample(NodeIndex peer, MonotonicNs request_ns, MonotonicNs reply_ns, WallTimeMs wall_ms);
  [[nodiscard]] bool has_sample() const;
  // own_wall_ms is this node's wall clock at now_ns. The result errs early rather than late: a block must be
  // on record before its first packet, while its release follows a quarantine.
  [[nodiscard]] VotedTime get_time(MonotonicNs now_ns, WallTimeMs own_wall_ms) const;

 private:
  // A clock was between min_us and max_us at time_ns.
  struct Interval {
    MonotonicNs time_ns;
    std::int64_t min_us;
    std::int64_t max_us;

    [[nodiscard]] Interval advance_to(MonotonicNs now_ns) const;
  };

  NodeIndex self_;
  std::array<std::optional<Interval>, kGroupSize> samples_;
};

}  // namespace ftnat::peer

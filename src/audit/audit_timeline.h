// Relates the recorded times of a history to true time.
//
// A measured time has an error bound, which the spans before and after it narrow. A clock step is a
// difference between elapsed wall time and elapsed group time that neither those bounds nor a period without
// service explains. Steps divide it into segments, each with a consistent clock.
#pragma once

#include "audit/audit_history.h"
#include "audit/wall_time.h"

namespace ftnat::audit {

struct ClockSegment {
  BatchIndex first = 0;
  BatchIndex last = 0;
  WallTimeMs start_ms = 0;
  WallTimeMs end_ms{INT64_MAX};  // The time of the next segment's first batch, by this segment's clock.
  WallTimeMs step_ms = 0;        // From the previous segment. 0 if only is_measured changed.
  bool is_measured = false;
};

// The clock step between the end of `previous` and the start of `span`, or 0.
WallTimeMs get_unexplained_step_ms(const AuditSpan& previous, const AuditSpan& span);

class AuditTimeline {
 public:
  // `history` must outlive it.
  explicit AuditTimeline(const AuditHistory& history);

  [[nodiscard]] const std::vector<ClockSegment>& get_segments() const { return segments_; }
  // The true times at which `batch` can have been given recorded_ms. INT64_MIN and INT64_MAX
  // stand for themselves.
  [[nodiscard]] WallTimeRange get_bounds(BatchIndex batch, WallTimeMs recorded_ms) const;
  // The time within those bounds that is nearest to recorded_ms.
  [[nodiscard]] WallTimeMs clamp_time(BatchIndex batch, WallTimeMs recorded_ms) const;
  [[nodiscard]] WallTimeRange get_first_bounds(const AuditSpan& span) const {
    return get_bounds(span.get_first().batch, span.first_time.wall_ms);
  }
  [[nodiscard]] WallTimeRange get_last_bounds(const AuditSpan& span) const {
    return get_bounds(span.last.batch, span.last_time.wall_ms);
  }

 private:
  const AuditHistory& history_;
  std::vector<WallTimeRange> limits_;  // For each span, from the measured spans before and after it.
  std::vector<ClockSegment> segments_;
};

}  // namespace ftnat::audit

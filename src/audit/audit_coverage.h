// Which batches a set of audit files covers, and what is known about the clocks that stamped them.
#pragma once

#include "audit/audit_format.h"

namespace ftnat::audit {

// A smaller difference between elapsed wall time and elapsed group time is not a clock step.
constexpr WallTimeMs kClockToleranceMs = 1000;

// How much further the wall clock moved than the group clock, or 0 if that is within the tolerance.
WallTimeMs get_clock_step_ms(const AuditTime& before, const AuditTime& after);

// Extends `span` by `next`, which does not start earlier, if the result is a valid span.
bool try_merge_spans(AuditSpan& span, const AuditSpan& next);

// The batches after `start` up to `end` are missing. Their wall times lie between start_ms and end_ms.
struct AuditGap {
  LogPosition start;
  LogPosition end;
  WallTimeMs start_ms = 0;  // INT64_MIN if nothing precedes the gap.
  WallTimeMs end_ms = 0;
};

class AuditCoverage {
 public:
  // The spans may overlap and be in any order.
  explicit AuditCoverage(std::vector<AuditSpan> spans);

  // Sorted and merged. Only the first can be a baseline.
  [[nodiscard]] const std::vector<AuditSpan>& get_spans() const { return spans_; }
  [[nodiscard]] const AuditSpan* find_baseline() const;
  [[nodiscard]] LogPosition get_end() const { return spans_.empty() ? LogPosition() : spans_.back().last; }
  [[nodiscard]] std::vector<AuditGap> find_gaps() const;
  [[nodiscard]] bool contains(LogPosition position) const;
  [[nodiscard]] bool contains(const AuditSpan& span) const;

 private:
  [[nodiscard]] bool contains_range(LogPosition first, LogPosition last) const;

  std::vector<AuditSpan> spans_;
};

}  // namespace ftnat::audit

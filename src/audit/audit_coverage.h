// Which batches a set of audit files covers, and what is known about the clocks that stamped them.
#pragma once

#include "audit/audit_format.h"

namespace ftnat::audit {

// A smaller difference between elapsed wall time and elapsed group time is not a clock step.
constexpr WallTimeMs kClockToleranceMs = 1000;

// How much further the wall clock moved than the group clock, or 0 if that is within the tolerance.
WallTimeMs get_clock_step_ms(const AuditTime& before, const AuditTime& after);

// Extends `span` by `next`, if that follows it directly and the result is a valid span.
bool try_merge_spans(AuditSpan& span, const AuditSpan& next);

// Whether retention removes `span` once it has written `baseline`.
bool is_replaced_by(const AuditSpan& span, const AuditSpan& baseline);

// Whether the spans without a branch ID cannot all be of one log: they have two first batches, or one batch
// at two times. Every group before release 0.3.0 used the same positions, so nothing assigns them to a group.
bool has_conflicting_spans(std::vector<AuditSpan> spans);

class AuditCoverage {
 public:
  // The spans may overlap and be in any order.
  explicit AuditCoverage(std::vector<AuditSpan> spans);

  // Disjoint, and sorted by branch and batch.
  [[nodiscard]] const std::vector<AuditSpan>& get_spans() const { return spans_; }
  // The same, but merged whatever the clocks did.
  [[nodiscard]] const std::vector<AuditSpan>& get_ranges() const { return ranges_; }
  [[nodiscard]] LogPosition get_end() const { return spans_.empty() ? LogPosition() : spans_.back().last; }
  // The last batch of one branch. Its index is 0 if there is none.
  [[nodiscard]] LogPosition get_end(Epoch branch_id) const;
  // span.predecessor, or the same batch in the ancestor that has it if its branch begins after it.
  [[nodiscard]] LogPosition find_predecessor(const AuditSpan& span) const;
  // The count of ranges whose predecessor is missing.
  [[nodiscard]] std::size_t count_gaps() const;
  // Null if the batch is missing.
  [[nodiscard]] const AuditSpan* find_range(LogPosition position) const;
  [[nodiscard]] bool contains(LogPosition position) const { return find_range(position) != nullptr; }
  // Whether a copy of `span` would add nothing.
  [[nodiscard]] bool contains(const AuditSpan& span) const;

 private:
  [[nodiscard]] bool is_expired(const AuditSpan& span) const;
  void add_span(AuditSpan span);

  std::vector<AuditSpan> baselines_;
  std::vector<AuditSpan> spans_;
  std::vector<AuditSpan> ranges_;
};

}  // namespace ftnat::audit

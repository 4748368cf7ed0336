// The branches of a group's log form a tree, and a history is one path from its root to a leaf. Each has a
// consistent sequence of records. Example: branch A reaches batch 120, and a recovery starts branch B after
// batch 100. The histories are A 1-120, and A 1-100 followed by B.
#pragma once

#include "audit/audit_coverage.h"

namespace ftnat::audit {

// A node may emit a packet this long after the last batch that it has applied: the read lease plus the hold
// limit.
constexpr WallTimeMs kMaxEmissionDelayMs = 1250;

// The batches after `start` up to `end` are missing. Their wall times lie between start_ms and end_ms.
struct AuditGap {
  BatchIndex start = 0;
  BatchIndex end = 0;
  WallTimeMs start_ms = 0;  // INT64_MIN if nothing precedes the gap.
  WallTimeMs end_ms = 0;
};

struct AuditHistory {
  std::vector<AuditSpan>
      spans;  // Not empty, and in the order of their batches. Only the first can be a baseline.

  [[nodiscard]] const AuditSpan* find_baseline() const;
  // The first span that ends at or after `batch`, or null.
  [[nodiscard]] const AuditSpan* find_span(BatchIndex batch) const;
  // Null if no release before 0.3.0 wrote a span.
  [[nodiscard]] const AuditSpan* find_last_span_without_branch_id() const;
  [[nodiscard]] std::vector<AuditGap> find_gaps() const;
  // False for the batches that the baseline replaces.
  [[nodiscard]] bool contains(LogPosition position) const;
};

// The history with the highest last branch ID is first.
std::vector<AuditHistory> list_histories(const AuditCoverage& coverage);

}  // namespace ftnat::audit

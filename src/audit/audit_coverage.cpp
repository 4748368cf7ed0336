#include "audit/audit_coverage.h"

#include <algorithm>
#include <tuple>

namespace ftnat::audit {

WallTimeMs get_clock_step_ms(const AuditTime& before, const AuditTime& after) {
  const WallTimeMs step_ms = (after.wall_ms - before.wall_ms) - (after.group_ms - before.group_ms);
  return std::abs(step_ms.get_value()) < kClockToleranceMs ? 0 : step_ms;
}

bool try_merge_spans(AuditSpan& span, const AuditSpan& next) {
  if (span.last.epoch != next.last.epoch || next.predecessor.batch > span.last.batch ||
      span.has_flag(AuditSpan::kBaseline)) {
    return false;
  }
  const bool is_adjacent = next.predecessor.batch == span.last.batch;
  if (is_adjacent &&
      (next.clock_error != span.clock_error || get_clock_step_ms(span.last_time, next.first_time) != 0))
    return false;
  if (next.last > span.last) {
    span.last = next.last;
    span.last_time = next.last_time;
  }
  return true;
}

AuditCoverage::AuditCoverage(std::vector<AuditSpan> spans) {
  for (const AuditSpan& span : spans) {
    if (span.has_flag(AuditSpan::kBaseline) && span.last > get_end()) spans_ = {span};
  }
  std::erase_if(spans, [this](const AuditSpan& span) { return span.last <= get_end(); });
  // Of two copies of a span, one with kFollowsDowntime wins: a later replay of the log cannot set it.
  std::ranges::sort(spans, {}, [](const AuditSpan& span) {
    return std::tuple(span.get_first(), span.predecessor, ~span.flags);
  });
  for (const AuditSpan& span : spans) {
    if (spans_.empty() || !try_merge_spans(spans_.back(), span)) spans_.push_back(span);
  }
}

const AuditSpan* AuditCoverage::find_baseline() const {
  return !spans_.empty() && spans_.front().has_flag(AuditSpan::kBaseline) ? spans_.data() : nullptr;
}

std::vector<AuditGap> AuditCoverage::find_gaps() const {
  std::vector<AuditGap> gaps;
  AuditSpan previous{.last_time = {.wall_ms = WallTimeMs{INT64_MIN}}};
  for (const AuditSpan& span : spans_) {
    if (span.predecessor.batch != 0 && span.predecessor > previous.last) {
      gaps.push_back({previous.last, span.predecessor, previous.last_time.wall_ms, span.first_time.wall_ms});
    }
    previous = span;
  }
  return gaps;
}

bool AuditCoverage::contains(LogPosition position) const { return contains_range(position, position); }

bool AuditCoverage::contains(const AuditSpan& span) const {
  if (!span.has_flag(AuditSpan::kBaseline)) return contains_range(span.get_first(), span.last);
  const std::vector<AuditGap> gaps = find_gaps();
  return get_end() >= span.last && (gaps.empty() || gaps.front().start >= span.last);
}

bool AuditCoverage::contains_range(LogPosition first, LogPosition last) const {
  const auto span = std::ranges::lower_bound(spans_, last, {}, &AuditSpan::last);
  return span != spans_.end() && (span->has_flag(AuditSpan::kBaseline) || span->get_first() <= first);
}

}  // namespace ftnat::audit

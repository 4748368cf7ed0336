#include "audit/audit_timeline.h"

namespace ftnat::audit {
namespace {

bool is_measured(const AuditSpan& span) { return span.clock_error != ClockError::kUnmeasured; }

std::vector<WallTimeRange> compute_limits(const std::vector<AuditSpan>& spans) {
  std::vector<WallTimeRange> limits(spans.size());
  WallTimeRange limit{WallTimeMs{INT64_MIN}, WallTimeMs{INT64_MAX}};
  for (std::size_t index = 0; index < spans.size(); ++index) {
    const AuditSpan& earlier = spans[index];
    const AuditSpan& later = spans[spans.size() - 1 - index];
    limits[index].first_ms = limit.first_ms;
    limits[spans.size() - 1 - index].last_ms = limit.last_ms;
    if (is_measured(earlier))
      limit.first_ms =
          std::max(limit.first_ms, earlier.last_time.wall_ms - get_max_error_ms(earlier.clock_error));
    if (is_measured(later))
      limit.last_ms = std::min(limit.last_ms, later.first_time.wall_ms + get_max_error_ms(later.clock_error));
  }
  // A node without peers gives an error bound to a batch that stayed open for long. Its neighbors have the
  // same clock.
  for (std::size_t index = 1; index < spans.size(); ++index) {
    const AuditSpan& previous = spans[index - 1];
    const AuditSpan& span = spans[index];
    if (span.last.epoch != previous.last.epoch || is_measured(previous) == is_measured(span)) continue;
    if (is_measured(span)) {
      limits[index].first_ms = std::max(limits[index].first_ms, previous.last_time.wall_ms);
    } else {
      limits[index - 1].last_ms = std::min(limits[index - 1].last_ms, span.first_time.wall_ms);
    }
  }
  return limits;
}

}  // namespace

WallTimeMs get_unexplained_step_ms(const AuditSpan& previous, const AuditSpan& span) {
  const WallTimeMs step_ms = get_clock_step_ms(previous.last_time, span.first_time);
  // The group clock does not count the time between two epochs.
  const bool is_contiguous =
      span.last.epoch == previous.last.epoch && span.predecessor.batch == previous.last.batch;
  const bool is_downtime =
      step_ms > 0 && (span.has_flag(AuditSpan::kFollowsDowntime) || (is_measured(span) && !is_contiguous));
  WallTimeMs error_ms = get_max_error_ms(previous.clock_error) + get_max_error_ms(span.clock_error);
  if (is_measured(previous) && is_measured(span))
    error_ms += get_max_drift(span.first_time.group_ms - previous.last_time.group_ms);
  return is_downtime || std::abs(step_ms.get_value()) < error_ms + kClockToleranceMs ? 0 : step_ms;
}

AuditTimeline::AuditTimeline(const AuditHistory& history)
    : history_(history), limits_(compute_limits(history.spans)) {
  const std::vector<AuditSpan>& spans = history.spans;
  for (std::size_t index = 0; index < spans.size(); ++index) {
    const AuditSpan& span = spans[index];
    const WallTimeMs step_ms = index == 0 ? 0 : get_unexplained_step_ms(spans[index - 1], span);
    if (index == 0 || step_ms != 0 || is_measured(span) != segments_.back().is_measured) {
      const WallTimeMs start_ms = clamp_time(span.get_first().batch, span.first_time.wall_ms);
      if (index != 0)
        segments_.back().end_ms = std::max(
            clamp_time(spans[index - 1].last.batch, spans[index - 1].last_time.wall_ms), start_ms - step_ms);
      segments_.push_back({.first = span.get_first().batch,
                           .start_ms = start_ms,
                           .step_ms = step_ms,
                           .is_measured = is_measured(span)});
    }
    segments_.back().last = span.last.batch;
  }
}

WallTimeRange AuditTimeline::get_bounds(BatchIndex batch, WallTimeMs recorded_ms) const {
  const AuditSpan* span = history_.find_span(batch);
  const WallTimeMs error_ms = span == nullptr ? 0 : get_max_error_ms(span->clock_error);
  if (error_ms == 0 || recorded_ms == INT64_MIN || recorded_ms == INT64_MAX)
    return {recorded_ms, recorded_ms};
  const WallTimeRange& limit = limits_[span - history_.spans.data()];
  const WallTimeRange bounds{recorded_ms - error_ms, recorded_ms + error_ms};
  const WallTimeRange narrowed{std::max(bounds.first_ms, limit.first_ms),
                               std::min(bounds.last_ms, limit.last_ms)};
  return narrowed.first_ms <= narrowed.last_ms ? narrowed : bounds;
}

WallTimeMs AuditTimeline::clamp_time(BatchIndex batch, WallTimeMs recorded_ms) const {
  const WallTimeRange bounds = get_bounds(batch, recorded_ms);
  return std::clamp(recorded_ms, bounds.first_ms, bounds.last_ms);
}

}  // namespace ftnat::audit

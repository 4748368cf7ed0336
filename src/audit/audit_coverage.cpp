#include "audit/audit_coverage.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

namespace ftnat::audit {
namespace {

// An error near the boundary of two ClockError values alternates between them. Spans that together are no
// longer than this take the larger value, so that their count does not grow with the count of batches.
constexpr std::int64_t kMaxMixedErrorSpanMs = 10'000;

bool are_neighbors(ClockError first, ClockError second) {
  const auto [smaller, larger] = std::minmax(first, second);
  return smaller != ClockError::kUnmeasured &&
         get_max_error_ms(larger) <= 2 * std::max(get_max_error_ms(smaller), kNegligibleClockErrorMs);
}

bool are_adjacent(const AuditSpan& span, const AuditSpan& next) {
  return span.last.epoch == next.last.epoch && span.last.batch == next.predecessor.batch &&
         !span.has_flag(AuditSpan::kBaseline);
}

// A smaller value is an epoch; see log::make_batch_flags().
bool is_branch_id(Epoch value) { return value >= Epoch{std::uint64_t{1} << 48}; }

// The node that wrote `span` did not know the branch of its predecessor, or that is older than release 0.3.0.
bool lacks_parent_branch(const AuditSpan& span) {
  return span.predecessor.batch != 0 && is_branch_id(span.last.epoch) &&
         !is_branch_id(span.predecessor.epoch);
}

bool names_parent_branch(const AuditSpan& span) {
  return is_branch_id(span.predecessor.epoch) && span.predecessor.epoch != span.last.epoch;
}

// A recovery's branch begins with the batches that its writer had not known to be committed, so its copies
// begin at different batches. The parent that one copy names is an ancestor of those that begin earlier too.
void complete_predecessors(std::vector<AuditSpan>& spans) {
  std::map<LogPosition, Epoch> parent_ids;  // By the first batch of a copy.
  for (const AuditSpan& span : spans) {
    if (names_parent_branch(span)) parent_ids[span.get_first()] = span.predecessor.epoch;
  }
  for (AuditSpan& span : spans) {
    if (!lacks_parent_branch(span)) continue;
    const auto copy = parent_ids.lower_bound(span.get_first());
    if (copy != parent_ids.end() && copy->first.epoch == span.last.epoch)
      span.predecessor.epoch = copy->second;
  }
}

}  // namespace

WallTimeMs get_clock_step_ms(const AuditTime& before, const AuditTime& after) {
  const WallTimeMs step_ms = (after.wall_ms - before.wall_ms) - (after.group_ms - before.group_ms);
  return std::abs(step_ms.get_value()) < kClockToleranceMs ? 0 : step_ms;
}

bool try_merge_spans(AuditSpan& span, const AuditSpan& next) {
  const bool has_similar_error = next.clock_error == span.clock_error ||
                                 (are_neighbors(span.clock_error, next.clock_error) &&
                                  next.last_time.group_ms - span.first_time.group_ms <= kMaxMixedErrorSpanMs);
  if (!are_adjacent(span, next) || !has_similar_error ||
      get_clock_step_ms(span.last_time, next.first_time) != 0)
    return false;
  span.last = next.last;
  span.last_time = next.last_time;
  span.clock_error = std::max(span.clock_error, next.clock_error);
  return true;
}

bool is_replaced_by(const AuditSpan& span, const AuditSpan& baseline) {
  const WallTimeMs error_ms = get_max_error_ms(span.clock_error) + get_max_error_ms(baseline.clock_error);
  // A later branch has lower batch indexes only if it resumed from a restored state.
  return span != baseline && span.last.batch <= baseline.last.batch &&
         (span.last.epoch == baseline.last.epoch ||
          span.last_time.wall_ms + error_ms <= baseline.last_time.wall_ms);
}

bool has_conflicting_spans(std::vector<AuditSpan> spans) {
  // The first_time of an incomplete baseline need not be that of the first batch.
  std::erase_if(spans, [](const AuditSpan& span) {
    return is_branch_id(span.last.epoch) || span.has_flag(AuditSpan::kIncomplete);
  });
  std::set<WallTimeMs> bootstrap_times_ms;
  for (const AuditSpan& span : spans) {
    if (span.predecessor.batch == 0) bootstrap_times_ms.insert(span.first_time.wall_ms);
  }
  if (bootstrap_times_ms.size() > 1) return true;
  // A baseline may contain a clock step.
  std::erase_if(spans, [](const AuditSpan& span) { return span.has_flag(AuditSpan::kBaseline); });
  std::ranges::sort(spans, {}, &AuditSpan::get_first);
  const AuditSpan* last_ending = nullptr;
  for (const AuditSpan& span : spans) {
    if (last_ending != nullptr && span.get_first() <= last_ending->last &&
        std::max(span.first_time.wall_ms, last_ending->first_time.wall_ms) >
            std::min(span.last_time.wall_ms, last_ending->last_time.wall_ms) + kClockToleranceMs)
      return true;
    if (last_ending == nullptr || span.last > last_ending->last) last_ending = &span;
  }
  return false;
}

AuditCoverage::AuditCoverage(std::vector<AuditSpan> spans) {
  complete_predecessors(spans);
  // Of two copies of a span, the first wins. A node may lack the predecessor's branch ID, and a replay of the
  // log cannot set kFollowsDowntime.
  std::ranges::sort(spans, {}, [](const AuditSpan& span) {
    return std::tuple(span.get_first(), !span.has_flag(AuditSpan::kBaseline),
                      span.has_flag(AuditSpan::kIncomplete), ~span.predecessor.epoch.get_value(),
                      ~span.flags);
  });
  for (const AuditSpan& span : spans) {
    if (!span.has_flag(AuditSpan::kBaseline) || is_expired(span)) continue;
    std::erase_if(baselines_, [&](const AuditSpan& baseline) { return is_replaced_by(baseline, span); });
    baselines_.push_back(span);
  }
  for (const AuditSpan& span : spans) {
    if (!is_expired(span)) add_span(span);
  }
}

void AuditCoverage::add_span(AuditSpan span) {
  if (!spans_.empty() && span.get_first() <= get_end()) {
    if (span.last <= get_end()) return;
    span = {get_end(), span.last, spans_.back().last_time, span.last_time, 0, span.clock_error};
  }
  if (ranges_.empty() || !are_adjacent(ranges_.back(), span)) ranges_.push_back(span);
  ranges_.back().last = span.last;
  ranges_.back().last_time = span.last_time;
  for (; !spans_.empty() && try_merge_spans(spans_.back(), span); spans_.pop_back()) span = spans_.back();
  spans_.push_back(span);
}

bool AuditCoverage::is_expired(const AuditSpan& span) const {
  return std::ranges::any_of(baselines_,
                             [&](const AuditSpan& baseline) { return is_replaced_by(span, baseline); });
}

LogPosition AuditCoverage::get_end(Epoch branch_id) const {
  LogPosition end{branch_id, 0};
  for (const AuditSpan& range : ranges_) end = range.last.epoch == branch_id ? range.last : end;
  return end;
}

LogPosition AuditCoverage::find_predecessor(const AuditSpan& span) const {
  LogPosition position = span.predecessor;
  if (!names_parent_branch(span)) return position;
  // The bound ends a cycle in invalid files.
  for (std::size_t count = 0; count < ranges_.size() && !contains(position); ++count) {
    const auto next = std::ranges::lower_bound(ranges_, position, {}, &AuditSpan::last);
    if (next == ranges_.end() || next->last.epoch != position.epoch ||
        next->predecessor.epoch == position.epoch)
      break;
    position.epoch = next->predecessor.epoch;
  }
  return contains(position) ? position : span.predecessor;
}

std::size_t AuditCoverage::count_gaps() const {
  return std::ranges::count_if(ranges_, [this](const AuditSpan& range) {
    const BatchIndex batch = range.predecessor.batch;
    // A range whose time is inexact outlasts its predecessor, so the earliest possible time counts.
    const AuditTime earliest_time{range.first_time.wall_ms - get_max_error_ms(range.clock_error)};
    return batch != 0 && !contains(find_predecessor(range)) &&
           !contains(LogPosition{range.last.epoch, batch}) &&
           !is_expired({.last = range.predecessor, .last_time = earliest_time});
  });
}

const AuditSpan* AuditCoverage::find_range(LogPosition position) const {
  const auto range = std::ranges::lower_bound(ranges_, position, {}, &AuditSpan::last);
  return range != ranges_.end() && range->get_first() <= position ? &*range : nullptr;
}

bool AuditCoverage::contains(const AuditSpan& span) const {
  if (is_expired(span)) return true;
  const AuditSpan* range = find_range(span.last);
  if (range == nullptr) return false;
  if (range->get_first() == span.get_first()) return range->predecessor >= span.predecessor;
  if (range->get_first() < span.get_first() && lacks_parent_branch(*range) && names_parent_branch(span))
    return false;
  // A range that ends directly before another one of its branch is a baseline.
  return range->get_first() < span.get_first() ||
         contains(LogPosition{span.last.epoch, range->predecessor.batch});
}

}  // namespace ftnat::audit

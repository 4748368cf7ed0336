#include "audit/audit_history.h"

#include <algorithm>

#include "log/batch.h"

namespace ftnat::audit {
namespace {

// The index of the span that has the predecessor of spans[index], or else of one that precedes the gap.
std::optional<std::size_t> find_parent(const AuditCoverage& coverage, std::size_t index) {
  const std::vector<AuditSpan>& spans = coverage.get_spans();
  const LogPosition predecessor = coverage.find_predecessor(spans[index]);
  if (predecessor.batch == 0) return std::nullopt;
  if (index != 0 && spans[index - 1].last.epoch == spans[index].last.epoch) return index - 1;
  const std::size_t end_index =
      std::ranges::upper_bound(spans, predecessor, {}, &AuditSpan::get_first) - spans.begin();
  if (end_index != 0 && spans[end_index - 1].last.epoch == predecessor.epoch) {
    const AuditSpan& parent = spans[end_index - 1];
    if (!parent.has_flag(AuditSpan::kBaseline) || parent.last <= predecessor) return end_index - 1;
  }
  if (index != 0 && spans[index - 1].last.batch < predecessor.batch) return index - 1;
  return std::nullopt;
}

}  // namespace

const AuditSpan* AuditHistory::find_baseline() const {
  return spans.front().has_flag(AuditSpan::kBaseline) ? spans.data() : nullptr;
}

const AuditSpan* AuditHistory::find_span(BatchIndex batch) const {
  const auto span =
      std::ranges::lower_bound(spans, batch, {}, [](const AuditSpan& entry) { return entry.last.batch; });
  return span == spans.end() ? nullptr : &*span;
}

const AuditSpan* AuditHistory::find_last_span_without_branch_id() const {
  const auto span = std::find_if(spans.rbegin(), spans.rend(), [](const AuditSpan& entry) {
    return entry.last.epoch < Epoch{log::kMinBranchId};
  });
  return span == spans.rend() ? nullptr : &*span;
}

std::vector<AuditGap> AuditHistory::find_gaps() const {
  std::vector<AuditGap> gaps;
  AuditSpan previous{.last_time = {.wall_ms = WallTimeMs{INT64_MIN}}};
  for (const AuditSpan& span : spans) {
    if (span.predecessor.batch > previous.last.batch)
      gaps.push_back(
          {previous.last.batch, span.predecessor.batch, previous.last_time.wall_ms, span.first_time.wall_ms});
    previous = span;
  }
  return gaps;
}

bool AuditHistory::contains(LogPosition position) const {
  const AuditSpan* span = find_span(position.batch);
  return span != nullptr && span->last.epoch == position.epoch && span->predecessor.batch < position.batch &&
         !span->has_flag(AuditSpan::kBaseline);
}

std::vector<AuditHistory> list_histories(const AuditCoverage& coverage) {
  const std::vector<AuditSpan>& spans = coverage.get_spans();
  std::vector<bool> is_leaf(spans.size(), true);
  for (std::size_t index = 0; index < spans.size(); ++index) {
    const std::optional<std::size_t> parent = find_parent(coverage, index);
    if (parent && spans[*parent].last.batch <= spans[index].predecessor.batch) is_leaf[*parent] = false;
  }
  std::vector<AuditHistory> histories;
  for (std::size_t leaf = spans.size(); leaf-- > 0;) {
    if (!is_leaf[leaf]) continue;
    std::vector<AuditSpan> path{spans[leaf]};
    for (auto index = find_parent(coverage, leaf); index; index = find_parent(coverage, *index)) {
      AuditSpan span = spans[*index];
      if (span.last.batch > path.back().predecessor.batch) {
        span.last.batch = path.back().predecessor.batch;
        span.flags |= AuditSpan::kTruncated;
      }
      path.push_back(span);
    }
    histories.push_back({{path.rbegin(), path.rend()}});
  }
  return histories;
}

}  // namespace ftnat::audit

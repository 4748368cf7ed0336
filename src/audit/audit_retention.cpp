#include "audit/audit_retention.h"

#include <algorithm>

#include "audit/audit_holdings.h"
#include "audit/audit_timeline.h"

namespace ftnat::audit {
namespace {

// Bounds the memory of one pass. Later passes take the remaining files.
constexpr std::size_t kMaxFoldedFileCount = 4;

// Whether a lookup in the folded files could give another answer than one in their baseline.
bool is_folding_lossy(const AuditCoverage& coverage, const AuditTimeline& timeline,
                      const std::vector<PositionedEvent>& events) {
  const auto is_doubtful = [](const AuditSpan& span) {
    return get_max_error_ms(span.clock_error) != 0 || span.has_flag(AuditSpan::kFollowsRecovery);
  };
  const auto is_static_release = [](const PositionedEvent& entry) {
    return entry.event.kind == nat::NatEventKind::kPortsReleased &&
           entry.event.protocol != packet::Protocol::kNone;
  };
  return std::ranges::any_of(coverage.get_spans(), is_doubtful) ||
         std::ranges::any_of(events, is_static_release) ||
         std::ranges::any_of(timeline.get_segments(),
                             [](const ClockSegment& segment) { return segment.step_ms != 0; });
}

// Folds the records up to baseline.last into a new baseline file.
void write_baseline(const std::filesystem::path& directory, const std::vector<AuditFile>& all_files,
                    AuditSpan baseline) {
  std::vector<AuditFile> files;
  for (const AuditFile& file : all_files) {
    if (file.spans.empty() || file.spans.front().get_first() > baseline.last) continue;
    files.push_back(read_audit_file(file.path, kAllAddresses));
    if (files.back().defect != FileDefect::kNone) {
      repair_audit_file(file.path);
      throw std::runtime_error(files.back().error);  // The backfill comes before the next attempt.
    }
    std::erase_if(files.back().spans,
                  [&](const AuditSpan& span) { return span.get_first() > baseline.last; });
  }
  const AuditCoverage coverage = compute_coverage(files);
  if (!coverage.contains(baseline)) baseline.flags |= AuditSpan::kIncomplete;
  if (const AuditSpan* previous = coverage.find_baseline()) baseline.flags |= previous->flags;
  std::vector<PositionedEvent> events = collect_events(files, coverage);
  std::erase_if(events, [&](const PositionedEvent& entry) { return entry.position > baseline.last; });
  const AuditTimeline timeline(coverage);
  if (is_folding_lossy(coverage, timeline, events)) baseline.flags |= AuditSpan::kLossy;
  AuditFile output{.path = make_audit_path(directory, baseline), .spans = {baseline}};
  for (Holding& holding : build_holdings(events, coverage)) {
    if (holding.end_ms != INT64_MAX) continue;
    holding.allocation.wall_time_ms = timeline.clamp_time(holding.start, holding.start_ms);
    output.records.push_back({baseline.last.batch, holding.allocation});
  }
  write_sealed_audit_file(std::move(output));
}

// The baseline that can replace the oldest files, if any has expired.
std::optional<AuditSpan> choose_baseline(const std::vector<AuditFile>& files, const AuditCoverage& coverage,
                                         const AuditTime& horizon) {
  const LogPosition start = coverage.find_baseline() ? coverage.find_baseline()->last : LogPosition();
  std::vector<AuditSpan> last_spans;
  for (const AuditFile& file : files) {
    if (file.spans.empty() || !file.is_sealed) continue;
    if (file.spans.back().last > start) last_spans.push_back(file.spans.back());
  }
  std::ranges::sort(last_spans, {}, &AuditSpan::last);
  const AuditTimeline timeline(coverage);
  std::optional<AuditSpan> baseline;
  std::size_t file_count = 0;
  for (const AuditSpan& span : last_spans) {
    if (timeline.clamp_time(span.last, span.last_time.wall_ms) >= horizon.wall_ms ||
        span.last_time.group_ms >= horizon.group_ms)
      break;
    if (++file_count > kMaxFoldedFileCount && baseline) break;
    // A later epoch that resumed from before span.last still needs the records that it undoes.
    const bool is_rolled_back = std::ranges::any_of(coverage.get_spans(), [&](const AuditSpan& later) {
      return later.last.epoch > span.last.epoch && later.predecessor < span.last;
    });
    if (is_rolled_back) continue;
    baseline = {{},
                span.last,
                coverage.get_spans().front().first_time,
                span.last_time,
                AuditSpan::kBaseline,
                span.clock_error};
  }
  return baseline;
}

}  // namespace

WallTimeMs get_archive_horizon_ms(const AuditCoverage& coverage, WallTimeMs retention_ms, WallTimeMs now_ms) {
  const std::vector<AuditSpan>& spans = coverage.get_spans();
  const bool has_outlasted_retention =
      !spans.empty() && spans.back().last_time.group_ms - spans.front().first_time.group_ms > retention_ms;
  return has_outlasted_retention ? now_ms - retention_ms : WallTimeMs{INT64_MIN};
}

void apply_audit_retention(const std::vector<GroupFiles>& groups, WallTimeMs retention_ms,
                           WallTimeMs now_ms) {
  const GroupFiles& current = groups.front();
  if (current.coverage.get_spans().empty()) return;
  const WallTimeMs archive_horizon_ms = get_archive_horizon_ms(current.coverage, retention_ms, now_ms);
  for (const GroupFiles& archive : std::span(groups).subspan(1)) {
    const std::vector<AuditSpan>& spans = archive.coverage.get_spans();
    if (!spans.empty() && spans.back().last_time.wall_ms < archive_horizon_ms)
      std::filesystem::remove_all(archive.directory);
  }
  const AuditTime horizon{now_ms - retention_ms,
                          current.coverage.get_spans().back().last_time.group_ms - retention_ms.get_value()};
  const std::optional<AuditSpan> baseline = choose_baseline(current.files, current.coverage, horizon);
  if (!baseline) return;
  write_baseline(current.directory, current.files, *baseline);
  for (const AuditFile& file : current.files) {
    if (file.is_sealed && !file.spans.empty() && file.spans.back().last <= baseline->last) {
      std::filesystem::remove(file.path);
    }
  }
}

}  // namespace ftnat::audit

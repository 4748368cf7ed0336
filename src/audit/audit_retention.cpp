#include "audit/audit_retention.h"

#include <sys/stat.h>

#include <algorithm>

#include "audit/audit_holdings.h"
#include "audit/audit_timeline.h"
#include "audit/implied_releases.h"

namespace ftnat::audit {
namespace {

// Bounds the memory of one pass. Later passes take the remaining files.
constexpr std::size_t kMaxFoldedFileCount = 4;

// Whether a lookup in the folded files could give another answer than one in their baseline.
bool is_folding_lossy(const AuditHistory& history, const AuditTimeline& timeline,
                      const std::vector<AuditRecord>& records) {
  const auto is_doubtful = [](const AuditSpan& span) {
    return get_max_error_ms(span.clock_error) != 0 ||
           span.has_flag(AuditSpan::kFollowsRecovery | AuditSpan::kTruncated);
  };
  const auto is_stop = [](const AuditSpan& previous, const AuditSpan& span) {
    return span.last.epoch != previous.last.epoch &&
           span.first_time.wall_ms - previous.last_time.wall_ms > kMaxEmissionDelayMs;
  };
  const auto is_static_release = [](const AuditRecord& record) {
    return record.event.kind == nat::NatEventKind::kPortsReleased &&
           record.event.protocol != packet::Protocol::kNone && !record.event.has_remote();
  };
  return std::ranges::any_of(history.spans, is_doubtful) ||
         std::ranges::adjacent_find(history.spans, is_stop) != history.spans.end() ||
         std::ranges::any_of(records, is_static_release) ||
         std::ranges::any_of(timeline.get_segments(),
                             [](const ClockSegment& segment) { return segment.step_ms != 0; });
}

// The allocations in force after `last`, if `joined` has records up to there that `group` lacks.
std::optional<std::vector<ExportedEvent>> list_joined_holdings(const GroupFiles& group,
                                                               const GroupFiles& joined, LogPosition last) {
  for (AuditHistory& history : list_histories(joined.coverage)) {
    if (!history.contains(last)) continue;
    std::erase_if(history.spans, [&](const AuditSpan& span) { return span.predecessor.batch >= last.batch; });
    history.spans.back().last = last;
    if (std::ranges::all_of(history.spans,
                            [&](const AuditSpan& span) { return group.coverage.contains(span); }))
      break;
    return list_open_holdings(joined, history);
  }
  return std::nullopt;
}

// Folds the records of `history` up to baseline.last into a new baseline file.
void write_baseline(const GroupFiles& group, const GroupFiles& joined, AuditHistory history,
                    AuditSpan baseline) {
  const auto is_later = [&](const AuditSpan& span) { return span.predecessor.batch >= baseline.last.batch; };
  std::erase_if(history.spans, is_later);
  std::vector<AuditFile> files;
  for (const AuditFile& file : group.files) {
    if (file.spans.empty() || is_later(file.spans.front())) continue;
    files.push_back(read_audit_file(file.path, kAllAddresses));
    if (files.back().defect != FileDefect::kNone || files.back().spans.empty()) {
      repair_audit_file(file.path);  // The backfill comes before the next attempt.
      throw std::runtime_error(file.path.string() + " is damaged or gone");
    }
  }
  if (!history.find_gaps().empty()) baseline.flags |= AuditSpan::kIncomplete;
  if (history.find_last_span_without_branch_id() != nullptr &&
      has_conflicting_spans(collect_spans(group.files)))
    baseline.flags |= AuditSpan::kIncomplete | AuditSpan::kLossy;
  if (const AuditSpan* previous = history.find_baseline()) baseline.flags |= previous->flags;
  std::vector<AuditRecord> records = collect_records(files, history);
  std::erase_if(records, [&](const AuditRecord& record) { return record.batch > baseline.last.batch; });
  const AuditTimeline timeline(history);
  if (is_folding_lossy(history, timeline, records)) baseline.flags |= AuditSpan::kLossy;
  AuditFile output{.path = make_audit_path(group.directory, baseline, parse_file_group(files.back().path)),
                   .spans = {baseline}};
  for (Holding& holding : build_holdings(records, history)) {
    if (holding.end_ms != INT64_MAX) continue;
    holding.allocation.wall_time_ms = timeline.clamp_time(holding.start, holding.start_ms);
    output.records.push_back({baseline.last.batch, holding.allocation});
  }
  if (const auto allocations = list_joined_holdings(group, joined, baseline.last)) {
    std::erase_if(output.records,
                  [](const AuditRecord& record) { return !nat::is_reservation_event(record.event.kind); });
    for (const nat::NatEvent& allocation : *allocations)
      output.records.push_back({baseline.last.batch, allocation});
    output.spans[0].flags |= AuditSpan::kLossy;
  }
  write_sealed_audit_file(std::move(output));
}

// The baseline that can replace the oldest files of `history`, if any has expired.
std::optional<AuditSpan> choose_baseline(const std::vector<AuditFile>& files, const AuditHistory& history,
                                         const AuditTime& horizon, const RetentionHooks& hooks) {
  std::vector<AuditSpan> last_spans;
  BatchIndex first_needed_batch = kMaxBatchIndex;
  for (const AuditFile& file : files) {
    if (!file.spans.empty() && hooks.is_file_needed(file))
      first_needed_batch = std::min(first_needed_batch, file.spans.back().last.batch);
    if (file.is_sealed && !file.spans.empty() && history.contains(file.spans.back().last))
      last_spans.push_back(file.spans.back());
  }
  std::ranges::sort(last_spans, {}, [](const AuditSpan& span) { return span.last.batch; });
  const AuditTimeline timeline(history);
  std::optional<AuditSpan> baseline;
  for (const AuditSpan& span :
       std::span(last_spans).first(std::min(last_spans.size(), kMaxFoldedFileCount))) {
    if (timeline.clamp_time(span.last.batch, span.last_time.wall_ms) >= horizon.wall_ms ||
        span.last_time.group_ms >= horizon.group_ms || span.last.batch >= first_needed_batch)
      break;
    baseline = {{},
                span.last,
                history.spans.front().first_time,
                span.last_time,
                AuditSpan::kBaseline,
                span.clock_error};
  }
  return baseline;
}

// The history of the batches before `span`, from the files of `group` that later baselines hide. Nothing
// unless it begins with the log.
std::optional<AuditHistory> find_hidden_history(const GroupFiles& group, const AuditSpan& span) {
  std::vector<AuditSpan> spans = collect_spans(group.files);
  std::erase_if(spans, [&](const AuditSpan& other) {
    return other.has_flag(AuditSpan::kBaseline) && other.last.batch > span.predecessor.batch;
  });
  const AuditCoverage coverage(std::move(spans));
  if (!coverage.contains(coverage.find_predecessor(span))) return std::nullopt;
  for (AuditHistory& history : list_histories(coverage)) {
    if (!history.contains(span.get_first()) || history.spans.front().predecessor.batch != 0) continue;
    std::erase_if(history.spans,
                  [&](const AuditSpan& other) { return other.predecessor.batch >= span.predecessor.batch; });
    return std::move(history);
  }
  return std::nullopt;
}

std::optional<AuditHistory> find_branch_history(const AuditCoverage& coverage, Epoch branch_id) {
  for (AuditHistory& history : list_histories(coverage)) {
    if (history.spans.back().last.epoch == branch_id) return std::move(history);
  }
  return std::nullopt;
}

}  // namespace

bool write_fork_baseline(const std::vector<GroupFiles>& groups, Epoch branch_id, const RetentionHooks& hooks,
                         const std::stop_token& stop_token) {
  const GroupFiles& current = groups.front();
  const AuditCoverage& coverage = current.coverage;
  const AuditHistory branch_history = find_branch_history(coverage, branch_id).value_or(AuditHistory());
  for (const AuditGap& gap : branch_history.find_gaps()) {
    const AuditSpan& span = *branch_history.find_span(gap.end + 1);
    if (span.predecessor.epoch == span.last.epoch) continue;
    // With an earlier time, the other branch's baseline would replace it.
    AuditSpan baseline{.last = {span.last.epoch, span.predecessor.batch},
                       .last_time = span.first_time,
                       .flags = AuditSpan::kBaseline | AuditSpan::kLossy,
                       .clock_error = span.clock_error};
    if (coverage.contains(baseline)) continue;
    const GroupFiles joined = std::move(hooks.join_former_trail(groups).front());
    const std::optional<AuditHistory> history = find_hidden_history(joined, span);
    if (!history) continue;
    baseline.first_time = history->spans.front().first_time;
    baseline.flags |= history->spans.front().flags & AuditSpan::kIncomplete;
    if (!history->find_gaps().empty()) baseline.flags |= AuditSpan::kIncomplete;
    AuditFile output{.path = make_audit_path(current.directory, baseline, current.id), .spans = {baseline}};
    for (ExportedEvent event : list_open_holdings(joined, *history, MonotonicNs{INT64_MAX},
                                                  /*includes_reservations=*/true, stop_token)) {
      event.wall_time_ms = std::min(event.wall_time_ms, baseline.last_time.wall_ms);
      output.records.push_back({baseline.last.batch, event});
    }
    write_sealed_audit_file(std::move(output));
    return true;
  }
  return false;
}

WallTimeMs get_archive_horizon_ms(const AuditCoverage& coverage, WallTimeMs retention_ms, WallTimeMs now_ms) {
  const std::vector<AuditSpan>& spans = coverage.get_spans();
  const bool has_outlasted_retention =
      !spans.empty() && spans.back().last_time.group_ms - spans.front().first_time.group_ms > retention_ms;
  return has_outlasted_retention ? now_ms - retention_ms : WallTimeMs{INT64_MIN};
}

bool apply_audit_retention(const std::vector<GroupFiles>& groups, Epoch branch_id, WallTimeMs retention_ms,
                           WallTimeMs now_ms, const RetentionHooks& hooks) {
  const GroupFiles& current = groups.front();
  const std::optional<AuditHistory> history = find_branch_history(current.coverage, branch_id);
  if (!history) return false;
  const WallTimeMs archive_horizon_ms = get_archive_horizon_ms(current.coverage, retention_ms, now_ms);
  for (const GroupFiles& archive : std::span(groups).subspan(1)) {
    const std::vector<AuditSpan>& spans = archive.coverage.get_spans();
    if (spans.empty() || spans.back().last_time.wall_ms >= archive_horizon_ms) continue;
    if (std::ranges::any_of(archive.files, hooks.is_file_needed)) continue;
    std::ranges::for_each(archive.files, hooks.before_removal);
    for (const AuditFile& file : archive.files) std::filesystem::remove(file.path);
    if (archive.directory != current.directory) std::filesystem::remove_all(archive.directory);
  }
  const AuditTime horizon{now_ms - retention_ms,
                          history->spans.back().last_time.group_ms - retention_ms.get_value()};
  const std::optional<AuditSpan> baseline = choose_baseline(current.files, *history, horizon, hooks);
  if (!baseline) return false;
  write_baseline(current, hooks.join_former_trail(groups).front(), *history, *baseline);
  for (const AuditFile& file : current.files) {
    if (file.is_sealed && !file.spans.empty() && is_replaced_by(file.spans.back(), *baseline)) {
      hooks.before_removal(file);
      std::filesystem::remove(file.path);
    }
  }
  // No record is newer than the last write to its file.
  for (const std::filesystem::path& path : list_damaged_files(current.directory)) {
    struct stat status {};
    if (stat(path.c_str(), &status) == 0 &&
        WallTimeMs{(status.st_mtime + 1) * 1000} <= baseline->last_time.wall_ms)
      std::filesystem::remove(path);
  }
  return true;
}

}  // namespace ftnat::audit

#include "audit/trail_replay.h"

#include <fmt/format.h>

#include <set>

#include "audit/audit_timeline.h"
#include "audit/export_source.h"
#include "audit/implied_releases.h"
#include "audit/unrelated_groups.h"
#include "audit/wall_time.h"

namespace ftnat::audit {
namespace {

constexpr std::size_t kReplayRoundEventCount = std::size_t{1} << 16;

void add_gap_warnings(const AuditHistory& history, WallTimeMs since_ms, std::vector<std::string>& warnings) {
  const AuditTimeline timeline(history);
  for (const AuditGap& gap : history.find_gaps()) {
    if (timeline.get_bounds(gap.end, gap.end_ms).last_ms < since_ms) continue;
    warnings.push_back(gap.start == 0
                           ? "the trail starts at " + format_wall_time(gap.end_ms)
                           : fmt::format("the trail has a gap from {} to {}", format_wall_time(gap.start_ms),
                                         format_wall_time(gap.end_ms)));
  }
}

// Why the list of the holdings in force may be wrong.
void add_holding_warnings(const AuditHistory& history, std::vector<std::string>& warnings) {
  add_gap_warnings(history, WallTimeMs{INT64_MIN}, warnings);
  if (const AuditSpan* baseline = history.find_baseline();
      baseline && baseline->has_flag(AuditSpan::kIncomplete))
    warnings.push_back("the trail had a gap before " + format_wall_time(baseline->last_time.wall_ms));
}

// A file without spans covers an unknown time.
void add_file_warnings(const GroupFiles& group, std::vector<std::string>& warnings) {
  for (const AuditFile& file : group.files) {
    if (file.defect != FileDefect::kNone) warnings.push_back(file.error);
  }
}

// The batches that may be from since_ms on whatever their recorded times are: those whose clock error reaches
// it, and all that follow a later time.
BatchSet list_late_batches(const AuditHistory& history, WallTimeMs since_ms) {
  const AuditTimeline timeline(history);
  BatchSet batches;
  bool has_reached_time = false;
  for (const AuditSpan& span : history.spans) {
    const WallTimeMs end_ms = timeline.get_last_bounds(span).last_ms;
    const bool is_exact = get_max_error_ms(span.clock_error) == 0;
    if (has_reached_time || (!is_exact && end_ms >= since_ms))
      batches.add_range({span.last.epoch, span.get_first().batch, span.last.batch});
    has_reached_time |= is_exact && end_ms >= since_ms && !span.has_flag(AuditSpan::kTruncated);
  }
  return batches;
}

bool has_recovery_after(const AuditHistory& history, const EndedHistory& ended) {
  return history.contains(ended.next_position) &&
         history.find_span(ended.next_position.batch)->has_flag(AuditSpan::kFollowsRecovery);
}

// Does nothing if a new group follows `ended`.
void add_recovered_allocations(const std::vector<GroupFiles>& groups, const EndedHistory& ended,
                               ExportSource& source, std::vector<std::string>& warnings) {
  for (const GroupFiles& group : groups) {
    for (const AuditHistory& history : list_histories(group.coverage)) {
      if (!has_recovery_after(history, ended)) continue;
      add_holding_warnings(history, warnings);
      source.add_unrecorded_batch({ended.next_position.epoch, 0},
                                  derive_recovered_allocations(group, history, ended), ended.clock_error);
      return;
    }
  }
}

WallTimeRange get_end_bounds(const AuditHistory& history) {
  return AuditTimeline(history).get_last_bounds(history.spans.back());
}

// The histories that no branch has abandoned, from the one that has provably served longest. Their branch IDs
// do not decide, since a wrong clock or a restored state can give a later branch a lower one.
std::vector<AuditHistory> list_unabandoned_histories(const AuditCoverage& coverage) {
  std::vector<AuditHistory> histories = list_histories(coverage);
  std::set<Epoch> parent_ids;
  for (const AuditHistory& history : histories) {
    for (const AuditSpan& span : history.spans) {
      if (span.last.epoch != history.spans.back().last.epoch) parent_ids.insert(span.last.epoch);
    }
  }
  std::erase_if(histories, [&](const AuditHistory& history) {
    return parent_ids.contains(history.spans.back().last.epoch);
  });
  std::ranges::stable_sort(histories, std::greater(),
                           [](const AuditHistory& history) { return get_end_bounds(history).first_ms; });
  return histories;
}

}  // namespace

std::optional<AuditSpan> find_trail_end(const AuditCoverage& coverage) {
  const std::vector<AuditHistory> histories = list_unabandoned_histories(coverage);
  return histories.empty() ? std::nullopt : std::optional(histories.front().spans.back());
}

std::vector<std::string> replay_events_since(const std::vector<GroupFiles>& groups, WallTimeMs since_ms,
                                             const EventRoundSink& send_events) {
  std::vector<std::string> warnings;
  std::vector<AuditFile> files;
  BatchSet expected_batches;
  BatchSet late_batches;
  for (const std::size_t index : list_own_groups(groups)) {
    const GroupFiles& group = groups[index];
    add_file_warnings(group, warnings);
    for (const AuditHistory& history : list_histories(group.coverage)) {
      late_batches |= list_late_batches(history, since_ms);
      add_gap_warnings(history, since_ms, warnings);
      if (const AuditSpan* baseline = history.find_baseline();
          baseline && baseline->last_time.wall_ms >= since_ms)
        warnings.push_back("retention has removed the records until " +
                           format_wall_time(baseline->last_time.wall_ms));
    }
    for (AuditFile file : group.files) {
      std::erase_if(file.spans, [&](const AuditSpan& span) {
        return span.last_time.wall_ms < since_ms && !late_batches.contains(span.last) &&
               !late_batches.contains(span.get_first());
      });
      expected_batches |= list_file_batches(file);
      files.push_back(std::move(file));
    }
  }
  ExportSource source;
  source.set_trail_files(files);
  for (const EndedHistory& ended : list_ended_histories(groups)) {
    if (ended.release_ms >= since_ms)
      source.add_unrecorded_batch(ended.position, derive_implied_releases(groups, ended), ended.clock_error);
    if (ended.release_ms + 1 >= since_ms) add_recovered_allocations(groups, ended, source, warnings);
  }
  ExportCursor cursor;
  cursor.merge_progress({.first = {}});
  EventBuffer backlog;
  while (true) {
    ExportBatches round = source.read_due_batches(cursor, backlog, kReplayRoundEventCount);
    if (round.batches.is_empty()) break;
    cursor.merge_progress({.settled = round.batches});
    std::erase_if(round.events, [&](const PositionedEvent& entry) {
      return entry.event.wall_time_ms < since_ms && !late_batches.contains(entry.position);
    });
    send_events(round.events);
  }
  if (!cursor.select_due(expected_batches).is_empty())
    warnings.emplace_back("a file of the trail is damaged or gone");
  std::ranges::sort(warnings);
  warnings.erase(std::unique(warnings.begin(), warnings.end()), warnings.end());
  return warnings;
}

std::vector<std::string> replay_open_holdings(const std::vector<GroupFiles>& groups,
                                              const EventRoundSink& send_events) {
  const GroupFiles& group = groups.front();
  const std::vector<AuditHistory> histories = list_unabandoned_histories(group.coverage);
  if (histories.empty()) return {"the trail has no readable records"};
  std::vector<std::string> warnings;
  add_file_warnings(group, warnings);
  add_holding_warnings(histories.front(), warnings);
  for (const AuditHistory& other : std::span(histories).subspan(1)) {
    if (get_end_bounds(other).last_ms > get_end_bounds(histories.front()).first_ms)
      warnings.push_back(
          fmt::format("the nodes' clocks disagreed, so the branch that ends at {} may be the newest",
                      format_wall_time(other.spans.back().last_time.wall_ms)));
  }
  std::vector<PositionedEvent> events;
  for (const ExportedEvent& event : list_open_holdings(group, histories.front()))
    events.push_back({{}, event});
  // A collector may have a release that a recovery has undone.
  WallTimeMs recovery_ms{INT64_MIN};
  ClockError recovery_clock_error = ClockError::kUnmeasured;
  for (const EndedHistory& ended : list_ended_histories(groups)) {
    if (!has_recovery_after(histories.front(), ended) || ended.release_ms < recovery_ms) continue;
    recovery_ms = ended.release_ms + 1;
    recovery_clock_error = ended.clock_error;
  }
  for (std::size_t index = 0, count = events.size();
       index < count && events[index].event.wall_time_ms < recovery_ms; ++index) {
    events.push_back(events[index]);
    events.back().event.wall_time_ms = recovery_ms;
    events.back().event.clock_error = recovery_clock_error;
  }
  std::ranges::stable_sort(events, {}, [](const PositionedEvent& entry) { return entry.event.wall_time_ms; });
  send_events(events);
  return warnings;
}

}  // namespace ftnat::audit

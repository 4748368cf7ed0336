#include "audit/trail_replay.h"

#include <fmt/format.h>

#include "audit/export_source.h"
#include "audit/implied_releases.h"
#include "audit/unrelated_groups.h"
#include "audit/wall_time.h"

namespace ftnat::audit {
namespace {

constexpr std::size_t kReplayRoundEventCount = std::size_t{1} << 16;

void add_gap_warnings(const AuditHistory& history, WallTimeMs since_ms, std::vector<std::string>& warnings) {
  for (const AuditGap& gap : history.find_gaps()) {
    if (gap.end_ms < since_ms) continue;
    warnings.push_back(gap.start == 0
                           ? "the trail starts at " + format_wall_time(gap.end_ms)
                           : fmt::format("the trail has a gap from {} to {}", format_wall_time(gap.start_ms),
                                         format_wall_time(gap.end_ms)));
  }
}

// A file without spans covers an unknown time.
void add_file_warnings(const GroupFiles& group, std::vector<std::string>& warnings) {
  for (const AuditFile& file : group.files) {
    if (file.defect != FileDefect::kNone) warnings.push_back(file.error);
  }
}

}  // namespace

std::vector<std::string> replay_events_since(const std::vector<GroupFiles>& groups, WallTimeMs since_ms,
                                             const EventRoundSink& send_events) {
  std::vector<std::string> warnings;
  std::vector<AuditFile> files;
  BatchSet expected_batches;
  for (const std::size_t index : list_own_groups(groups)) {
    const GroupFiles& group = groups[index];
    add_file_warnings(group, warnings);
    for (AuditFile file : group.files) {
      std::erase_if(file.spans, [&](const AuditSpan& span) { return span.last_time.wall_ms < since_ms; });
      expected_batches |= list_file_batches(file);
      files.push_back(std::move(file));
    }
    for (const AuditHistory& history : list_histories(group.coverage)) {
      add_gap_warnings(history, since_ms, warnings);
      if (const AuditSpan* baseline = history.find_baseline();
          baseline && baseline->last_time.wall_ms >= since_ms)
        warnings.push_back("retention has removed the records until " +
                           format_wall_time(baseline->last_time.wall_ms));
    }
  }
  ExportSource source;
  source.set_trail_files(files);
  for (const EndedHistory& ended : list_ended_histories(groups)) {
    if (ended.release_ms >= since_ms)
      source.add_unrecorded_batch(ended.position, derive_implied_releases(groups, ended));
  }
  ExportCursor cursor;
  cursor.merge_progress({.first = {}});
  EventBuffer backlog;
  while (true) {
    ExportBatches round = source.read_due_batches(cursor, backlog, kReplayRoundEventCount);
    if (round.batches.is_empty()) break;
    cursor.merge_progress({.settled = round.batches});
    std::erase_if(round.events,
                  [&](const PositionedEvent& entry) { return entry.event.wall_time_ms < since_ms; });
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
  const std::vector<AuditHistory> histories = list_histories(group.coverage);
  if (histories.empty()) return {"the trail has no readable records"};
  std::vector<std::string> warnings;
  add_file_warnings(group, warnings);
  add_gap_warnings(histories.front(), WallTimeMs{INT64_MIN}, warnings);
  if (const AuditSpan* baseline = histories.front().find_baseline();
      baseline && baseline->has_flag(AuditSpan::kIncomplete))
    warnings.push_back("the trail had a gap before " + format_wall_time(baseline->last_time.wall_ms));
  std::vector<PositionedEvent> events;
  for (const nat::NatEvent& event : list_open_holdings(group, histories.front()))
    events.push_back({{}, {event}});
  send_events(events);
  return warnings;
}

}  // namespace ftnat::audit

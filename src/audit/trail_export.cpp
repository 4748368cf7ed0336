#include "audit/trail_export.h"

namespace ftnat::audit {
namespace {

// The batches from `first` on of which `file` has every record.
BatchSet list_file_batches(const AuditFile& file, LogPosition first) {
  BatchSet batches;
  for (const AuditSpan& span : file.spans) {
    if (!span.has_flag(AuditSpan::kBaseline) && span.last >= first)
      batches.add_range({span.last.epoch, std::max(span.get_first(), first).batch, span.last.batch});
  }
  return batches;
}

// Returns whether it read the file.
bool load_unknown_batches(ExportQueue& queue, const AuditFile& listed, LogPosition first,
                          const BatchSet& known_batches) {
  if ((list_file_batches(listed, first) - known_batches).is_empty()) return false;
  const AuditFile file = read_audit_file(listed.path, kAllAddresses);
  ExportBatches source{.batches = list_file_batches(file, first) - known_batches};
  for (const AuditRecord& record : file.records) {
    const LogPosition position{file.spans.at(0).last.epoch, record.batch};
    if (!nat::is_reservation_event(record.event.kind) && source.batches.contains(position))
      source.events.push_back({position, {record.event}});
  }
  // Stable, as is the sealing, so the events of one address stay in the order of the log.
  std::ranges::stable_sort(source.events, {}, &QueuedEvent::position);
  queue.merge_batches(source);
  return true;
}

}  // namespace

LogPosition find_recent_position(const GroupFiles& group, WallTimeMs end_ms, WallTimeMs duration_ms) {
  WallTimeMs time_ms = 0;
  for (const AuditFile& file : group.files) {
    for (const AuditSpan& span : file.spans) {
      if (span.first_time.wall_ms <= end_ms)
        time_ms = std::max(time_ms, std::min(span.last_time.wall_ms, end_ms) - duration_ms);
    }
  }
  LogPosition first = ExportProgress::kNoPosition;
  for (const AuditFile& file : group.files) {
    for (const AuditSpan& span : file.spans) {
      if (!span.has_flag(AuditSpan::kBaseline) && span.last_time.wall_ms >= time_ms)
        first = std::min(first, span.get_first());
    }
  }
  return first;
}

void fill_queue_from_trail(ExportQueue& queue, const std::vector<GroupFiles>& groups) {
  const LogPosition first = queue.get_progress().first;
  const BatchSet known_batches = queue.get_known_batches();
  if (queue.get_free_event_count() == 0) return;
  for (std::size_t index = groups.size(); index-- > 0;) {
    for (const AuditFile& file : groups[index].files) {
      if (load_unknown_batches(queue, file, first, known_batches) && queue.get_free_event_count() == 0)
        return;
    }
  }
}

void fill_queue_from_expiring_file(ExportQueue& queue, const AuditFile& file) {
  const LogPosition first = queue.get_progress().first;
  queue.mark_expired(list_file_batches(file, first));
  load_unknown_batches(queue, file, first, queue.get_known_batches());
}

}  // namespace ftnat::audit

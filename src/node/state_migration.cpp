#include "node/state_migration.h"

#include <fmt/format.h>

#include "recovery/migration/migration.h"

namespace ftnat {
namespace {

// A single flush() may time out, and does not report an error.
void wait_until_written(AuditTrail& trail, std::uint64_t record_count) {
  const AuditStatistics& statistics = trail.get_statistics();
  do {
    trail.flush();
    if (statistics.write_error_count.get() != 0 || statistics.dropped_record_count.get() != 0)
      throw std::system_error(std::make_error_code(std::errc::io_error), "cannot write the audit trail");
  } while (statistics.written_record_count.get() < record_count);
}

}  // namespace

std::int64_t migrate_node_state(FileSystem& files, const NatLayout& layout, std::size_t thread_count,
                                AuditTrail* audit_trail) try {
  std::int64_t wall_time_ms = 0;
  LogPosition position;
  std::uint64_t record_count = 0;
  const auto append_events = [&](LogPosition predecessor, const BatchHeader& header,
                                 std::span<const NatEvent> events) {
    wall_time_ms = header.wall_time_ms;
    if (audit_trail == nullptr) return;
    if (std::exchange(position, header.position) != predecessor) audit_trail->skip_to(predecessor);
    audit_trail->append(header, events);
    record_count += events.size();
  };
  const auto flush_events = [&] {
    if (audit_trail != nullptr) wait_until_written(*audit_trail, record_count);
  };
  migrate_state_directory(files, layout, {thread_count, append_events, flush_events});
  return wall_time_ms;
} catch (const std::system_error& error) {
  throw std::runtime_error(
      fmt::format("cannot migrate the saved state, which is intact; start again after correcting this: {}",
                  error.what()));
}

}  // namespace ftnat

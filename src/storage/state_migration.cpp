#include "storage/state_migration.h"

#include <fmt/format.h>

#include <fstream>

#include "base/logging.h"
#include "config/host_check.h"
#include "recovery/migration/migration.h"
#include "recovery/migration/version4_rows.h"
#include "storage/saved_state.h"

namespace ftnat::storage {
namespace {

// A single flush() may time out on a slow disk.
void wait_until_written(audit::AuditTrail& trail) {
  const audit::AuditStatistics& statistics = trail.get_statistics();
  for (bool is_written = false; !is_written;) {
    is_written = trail.flush();
    if (statistics.write_error_count.get() != 0 || statistics.dropped_record_count.get() != 0)
      throw std::system_error(std::make_error_code(std::errc::io_error), "cannot write the audit trail");
  }
}

// A full disk is not: the operator can correct that, and the migration is then repeated.
bool is_disk_unwritable(recovery::FileSystem& files) try {
  recovery::DiskStore(files).probe_disk();
  return false;
} catch (const std::system_error& error) {
  return error.code() == std::errc::read_only_file_system || error.code() == std::errc::io_error;
}

// Of a container. SIZE_MAX if there is none.
std::size_t read_cgroup_limit_bytes() {
  std::size_t limit_bytes = 0;
  return std::ifstream("/sys/fs/cgroup/memory.max") >> limit_bytes ? limit_bytes : SIZE_MAX;
}

}  // namespace

bool begin_overlay_if_needed(recovery::MemoryOverlay& files) {
  if (!recovery::has_older_format(files) || !is_disk_unwritable(files)) return false;
  log_warning("the disk is read-only or failing, so the saved state is migrated only in memory");
  files.begin_overlay();
  return true;
}

bool begin_overlay_for_clean_stop(recovery::MemoryOverlay& files, const config::Config& config) {
  if (!recovery::has_older_format(files) || !recovery::has_version4_clean_stop(files)) return false;
  // A snapshot has about half the size of the tables and the log.
  const std::size_t table_bytes = config::estimate_memory_bytes(config);
  if (2 * table_bytes > std::min(config::read_memory_bytes(), read_cgroup_limit_bytes())) return false;
  files.begin_overlay(table_bytes / 2);
  return true;
}

WallTimeMs migrate_node_state(recovery::FileSystem& files, const nat::NatLayout& layout,
                              std::size_t thread_count, audit::AuditTrail* audit_trail,
                              audit::EventExporter* exporter, bool is_in_memory,
                              const std::vector<NodeName>& nodes) try {
  WallTimeMs wall_time_ms = 0;
  LogPosition position;
  const auto append_events = [&](LogPosition predecessor, const log::BatchHeader& header,
                                 std::span<const nat::NatEvent> events, Bytes hash_key) {
    wall_time_ms = header.wall_time_ms;
    if (audit_trail == nullptr) return;
    if (std::exchange(position, header.position) != predecessor) audit_trail->skip_to(predecessor);
    if (!audit_trail->has_group()) audit_trail->set_group(audit::describe_audit_group(hash_key, {}), true);
    audit_trail->append(header, events);
  };
  std::vector<std::uint8_t> audit_cursor;
  WallTimeMs branch_start_ms = 0;
  const auto load_with_audit_cursor = [&](nat::NatState& rows, std::uint16_t version) {
    recovery::DiskStore store(files);
    log::BatchLog log(sizeof(log::BatchHeader));
    replica::EventRecorder recorder(rows, audit_trail,
                                    version < recovery::version4::kVersion ? nullptr : exporter);
    const recovery::StatePosition end = load_saved_state(
        store, rows, log, recorder, {.thread_count = thread_count},
        [](const auto& /*error*/) { return false; }, version);
    wall_time_ms = recorder.get_last_wall_time_ms();
    const Epoch branch_id = recorder.get_cursor().skip_to(end.position, /*is_from_disk=*/true).epoch;
    branch_start_ms = log::get_branch_start_ms(branch_id.get_value());
    audit_cursor = recorder.get_cursor().encode_state();
    return recovery::LoadResult{.end = end,
                                .last_snapshot = {.position = end.position,
                                                  .committed_position = store.get_loaded_committed_position(),
                                                  .commit_time_ms = store.get_loaded_commit_time_ms()},
                                .may_lack_synced_batches = store.is_damaged()};
  };
  const auto flush_events = [&](std::uint16_t old_version) {
    if (exporter != nullptr && old_version < recovery::version4::kVersion)
      exporter->repeat_migrated_events(get_wall_time_ms(), !is_in_memory);
    if (audit_trail != nullptr && !is_in_memory) wait_until_written(*audit_trail);
    if (!audit_cursor.empty()) recovery::DiskStore(files).save_audit_cursor(audit_cursor);
  };
  const auto estimate_commit_time = [&] { return std::max(wall_time_ms, branch_start_ms); };
  recovery::migrate_state_directory(files, layout,
                                    {thread_count, append_events, flush_events, estimate_commit_time,
                                     load_with_audit_cursor, [&] { return branch_start_ms; }, nodes});
  return wall_time_ms;
} catch (const std::system_error& error) {
  throw std::runtime_error(
      fmt::format("cannot migrate the saved state, which is intact; start again after correcting this: {}",
                  error.what()));
}

}  // namespace ftnat::storage

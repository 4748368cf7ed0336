// Brings a state directory to the current format, before a DiskStore opens it.
//
// Older snapshots and their log become one current snapshot. A version 1 log is replayed under its rules. The
// old files are removed only when that snapshot and the log's audit events are durable, so a migration that
// is interrupted at any point runs again at the next start.
#pragma once

#include "base/directory_owner.h"
#include "log/batch.h"
#include "nat/events.h"
#include "nat/policy/settings.h"
#include "recovery/state_loader.h"

namespace ftnat::recovery {

struct MigrationOptions {
  std::size_t thread_count = 1;
  // Called for each batch of the old log, with the position before it and the policy's hash key.
  std::function<void(LogPosition predecessor, const log::BatchHeader& header,
                     std::span<const nat::NatEvent> events, Bytes hash_key)>
      append_events = [](auto&&...) {};
  // Returns once the appended events are durable, or throws.
  std::function<void(std::uint16_t old_version)> flush_events = [](std::uint16_t) {};
  // After the load: a wall time at which the state was in use, as late as is known, or 0.
  std::function<WallTimeMs()> estimate_commit_time = [] { return WallTimeMs{0}; };
  // If set, it replaces load_state() and append_events for version 3 and later, whose audit records are
  // numbered by the branches in the audit cursor.
  std::function<LoadResult(nat::NatState& state, std::uint16_t version)> load_with_audit_cursor;
  // After the load: when the branch of the last batch began, or 0 if the format does not say.
  std::function<WallTimeMs()> get_branch_start_ms = [] { return WallTimeMs{0}; };
  std::vector<NodeName> nodes;  // The configured [[node]] tables.
};

// Throws InputError if a file is of a later version. A node calls it before it opens its audit trail.
void check_format_versions(FileSystem& files);
// Whether migrate_state_directory() has a file to convert or to remove.
bool has_older_format(FileSystem& files);
// Whether it has a clean stop of version 4, which a node can use without a migration.
bool has_version4_clean_stop(FileSystem& files);

// `layout` has unlogged_settings.
// Corrupt files are skipped, as DiskStore::load() skips them. Throws InputError, with nothing changed, if a
// file is of a later version or the state does not fit `layout`; and std::system_error if a write fails.
void migrate_state_directory(FileSystem& files, const nat::NatLayout& layout,
                             const MigrationOptions& options = {});

}  // namespace ftnat::recovery

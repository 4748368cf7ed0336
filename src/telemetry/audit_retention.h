#pragma once

#include "telemetry/audit_file.h"

namespace ftnat {

// Replaces the expired files by one baseline, which keeps the allocations that were still in force. A span
// has expired once it is older than retention_ms by both the wall clock and the group clock, so that a wall
// clock that jumps ahead deletes nothing. Removes the archives that have expired as a whole.
void apply_audit_retention(const std::filesystem::path& directory, std::int64_t retention_ms,
                           std::int64_t now_ms);

// Moves the directory's files into a new subdirectory, an archive. A group that is bootstrapped again numbers
// its batches from 1, so its records must not mix with those of its predecessor.
void archive_audit_files(const std::filesystem::path& directory);

}  // namespace ftnat

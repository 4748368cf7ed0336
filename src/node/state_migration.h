#pragma once

#include "config/config.h"
#include "recovery/file_system.h"
#include "telemetry/audit_trail.h"

namespace ftnat {

// Runs migrate_state_directory() and writes the old log's events to audit_trail, which may be null. Returns
// the wall time of the last batch of that log, or 0.
std::int64_t migrate_node_state(FileSystem& files, const NatLayout& layout, std::size_t thread_count,
                                AuditTrail* audit_trail);

}  // namespace ftnat

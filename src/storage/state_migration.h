#pragma once

#include "audit/audit_trail.h"
#include "config/config.h"
#include "recovery/file_system.h"

namespace ftnat::storage {

// Runs migrate_state_directory() and writes the old log's events to audit_trail, which may be null. Returns
// the wall time of the last batch of that log, or 0. Calls on_migration() if there is an old state.
WallTimeMs migrate_node_state(
    recovery::FileSystem& files, const nat::NatLayout& layout, std::size_t thread_count,
    audit::AuditTrail* audit_trail, const std::function<void()>& on_migration = [] {});

}  // namespace ftnat::storage

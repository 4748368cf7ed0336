#pragma once

#include "audit/audit_trail.h"
#include "audit/event_exporter.h"
#include "config/config.h"
#include "recovery/memory_overlay.h"

namespace ftnat::storage {

// Runs migrate_state_directory() and gives the old log's events to audit_trail and `exporter`, which may be
// null. Returns the wall time of the last batch of that log, or 0.
// With is_in_memory no old file is removed, so it does not wait for the trail. `nodes` are as configured.
WallTimeMs migrate_node_state(recovery::FileSystem& files, const nat::NatLayout& layout,
                              std::size_t thread_count, audit::AuditTrail* audit_trail,
                              audit::EventExporter* exporter = nullptr, bool is_in_memory = false,
                              const std::vector<NodeName>& nodes = {});

// Returns whether it has begun one, because the disk is read-only or failing and has files to migrate. The
// caller discards it once it has loaded the state.
bool begin_overlay_if_needed(recovery::MemoryOverlay& files);
// Returns whether it has begun one, so that the group can serve before the migrated state is on disk. That
// needs a clean stop of version 4, and the memory for a snapshot beside the tables. The caller discards it
// once it has loaded the state, and then calls DiskStore::adopt_older_files().
bool begin_overlay_for_clean_stop(recovery::MemoryOverlay& files, const config::Config& config);

}  // namespace ftnat::storage

// Reads the allocations and releases that an ExportQueue lacks from the audit trail.
#pragma once

#include "audit/audit_store.h"
#include "audit/export_queue.h"

namespace ftnat::audit {

// Where the last duration_ms begin of the spans that start until end_ms, or ExportProgress::kNoPosition.
LogPosition find_recent_position(const GroupFiles& group, WallTimeMs end_ms, WallTimeMs duration_ms);
// Reads the oldest files first, while the queue has room. `groups` is from AuditStore::run_on_groups().
void fill_queue_from_trail(ExportQueue& queue, const std::vector<GroupFiles>& groups);
// `file` need not have its records. The queue counts the events for which it has no room as dropped.
void fill_queue_from_expiring_file(ExportQueue& queue, const AuditFile& file);

}  // namespace ftnat::audit

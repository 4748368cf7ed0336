#pragma once

#include "audit/audit_store.h"

namespace ftnat::audit {

struct RetentionHooks {
  // Such a file stays although it has expired, and so do the later ones.
  std::function<bool(const AuditFile&)> is_file_needed = [](const AuditFile&) { return false; };
  std::function<void(const AuditFile&)> before_removal = [](const AuditFile&) {};
  // See FormerTrail::join_groups(). A baseline also gets the holdings that began in the former files.
  std::function<std::vector<GroupFiles>(const std::vector<GroupFiles>&)> join_former_trail = std::identity();
};

// Replaces the current group's expired files by one baseline, which keeps the allocations that were still in
// force. A span has expired once it is older than retention_ms by both the wall clock and the group clock, so
// that a wall clock that jumps ahead deletes nothing. Removes the archives that have expired as a whole.
// `groups` is from AuditStore::run_on_groups(). branch_id is that of the node's log.
// Returns whether it folded any file; more may then have expired.
bool apply_audit_retention(const std::vector<GroupFiles>& groups, Epoch branch_id, WallTimeMs retention_ms,
                           WallTimeMs now_ms, const RetentionHooks& hooks = {});

// A branch can fork inside another branch's baseline, which hides the files up to the fork: a node was
// stopped for longer than the retention period, and then recovered alone. If this node has those files, this
// writes a *fork baseline* from them: one of the forking branch, which ends directly before its first batch
// and at that batch's time. Returns whether it has written one.
bool write_fork_baseline(const std::vector<GroupFiles>& groups, Epoch branch_id,
                         const RetentionHooks& hooks = {}, const std::stop_token& stop_token = {});

// An archive that ends before this time has expired. `coverage` is of the current group.
WallTimeMs get_archive_horizon_ms(const AuditCoverage& coverage, WallTimeMs retention_ms, WallTimeMs now_ms);

}  // namespace ftnat::audit

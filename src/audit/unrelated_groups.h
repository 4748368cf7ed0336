// The archives that the disks of other installations have left in a trail. Their events are not exported.
//
// The nodes run one group at a time, so a group that served at the same time as one of theirs is unrelated.
// The current group is theirs. Of two concurrent archives, so is the one that ended last, since the other's
// disk has joined it.
#pragma once

#include "audit/audit_store.h"
#include "audit/batch_set.h"

namespace ftnat::audit {

// `groups` is from AuditStore::list_groups(). Returns the other indexes, in ascending order.
std::vector<std::size_t> list_own_groups(const std::vector<GroupFiles>& groups);
// Every position in the branches of the unrelated groups.
BatchSet list_unrelated_batches(const std::vector<GroupFiles>& groups);

}  // namespace ftnat::audit

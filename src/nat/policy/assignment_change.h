// Which assignments (assignment.h) the next policy has, and which it reports to the audit trail.
#pragma once

#include "nat/policy/policy.h"

namespace ftnat::nat {

// The assignments are reported again this often, so that every day of a collector's data has them.
constexpr GroupTimeMs kAssignmentReportIntervalMs = 24 * 3600 * 1000;

// Fills in the assignments of `data`, which has its settings, address ranges and port forwards. `previous`
// may be null. Throws InputError if the settings change an assignment, or if a static mapping has an assigned
// port.
void derive_assignments(const Policy* previous, GroupTimeMs now, PolicyData& data);
// Whether deriving `policy` again at `now` would report its assignments.
bool is_assignment_report_due(const Policy& policy, GroupTimeMs now);

}  // namespace ftnat::nat

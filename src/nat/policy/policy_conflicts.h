// Whether a policy fits the rows that exist.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// Whether an inside endpoint of `mapping` has a translated connection, live or not. Takes its subscriber's
// lock.
bool has_inside_endpoint_rows(const NatState& state, const StaticMapping& mapping);

// These two throw InputError, and no writer may be running.
// Refuses a static mapping that `policy` adds if a port block conflicts with it, or a dynamic mapping unless
// it is one of displacing_mappings.
void check_added_mappings(const NatState& state, const Policy& policy,
                          std::vector<StaticMapping> displacing_mappings = {});
// Also refuses to renumber the addresses, or to remove a static mapping that still has rows.
void check_policy_conflicts(const NatState& state, const Policy& policy);

}  // namespace ftnat::nat

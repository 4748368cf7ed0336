// Whether a policy fits the rows that exist.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// Throws InputError if `policy` changes a static mapping that connections or port blocks conflict with. No
// writer may be running.
void check_policy_conflicts(const NatState& state, const Policy& policy);

}  // namespace ftnat::nat

// Moves a loaded state's connections to the lowest slots: for a smaller table, and for a state of a format
// in which each node chose its own slots.
#pragma once

#include "recovery/log_applier.h"

namespace ftnat::recovery {

// The new slots, the rows' sequence numbers and the policy's slot numbering ID depend only on the
// connections, the old ID and `position`, the state's. So nodes at one position agree, and no other log fits
// the result. It needs the derived state and invalidates it, so the state can then only be scanned or copied.
void renumber_slots(nat::NatState& state, LogPosition position, const ReplayOptions& options);

}  // namespace ftnat::recovery

#pragma once

#include "nat/state/state.h"

namespace ftnat::recovery {

// Returns the rows, and what is derived from them, to last_batch. The undo log has recorded every later
// batch, PolicyUndo::can_undo() any policy among them, and no other thread uses the rows. Returns false if
// the restored rows contradict each other; the state is then unusable.
bool undo_batches_after(nat::NatState& state, BatchIndex last_batch);

}  // namespace ftnat::recovery

// Stores the logged rows of any record, and decides nothing. It checks what keeps the indexes sound and a
// port with one inside endpoint, as for the rows of a snapshot, and that a port which leaves the reservations
// was in them.
#pragma once

#include "recovery/record_group.h"

namespace ftnat::recovery {

// For a record whose turn has come. Returns false if it does not fit the state.
bool load_row_record(nat::NatState& state, const LoggedRecord& logged, std::size_t writer);

}  // namespace ftnat::recovery

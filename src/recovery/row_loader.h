// Applies a record of the log on disk, or one that other rules have written. It stores the logged rows, and
// decides nothing: its only checks are those that keep the indexes sound and a port with one inside endpoint,
// as for the rows of a snapshot.
#pragma once

#include "recovery/record_prefetcher.h"

namespace ftnat::recovery {

// A RecordFunction for LogApplier.
bool load_row_record(nat::NatState& state, const LoggedRecord& logged, std::size_t writer);

}  // namespace ftnat::recovery

// Applies a record of the log on disk. It stores the logged rows, and decides nothing: its only checks are
// those that keep the indexes sound and a port with one inside endpoint, as for the rows of a snapshot.
#pragma once

#include "nat/state/row_record.h"

namespace ftnat::recovery {

// A RecordFunction for LogApplier.
bool load_row_record(nat::NatState& state, nat::RowRecordView record, BatchIndex batch, std::size_t writer);

}  // namespace ftnat::recovery

// Stores the rows of the commonest records in one loop for each kind, with the checks and the results of
// load_row_record(). A record is *plain* if it changes only its connection, its subscriber's sequence number
// and, for an insertion, the first set of reserved ports.
#pragma once

#include "recovery/record_group.h"

namespace ftnat::recovery {

// For an insertion: whether every batch in which its slot may have been freed is complete.
bool is_slot_reusable(const LoggedRecord& logged, BatchIndex last_complete_batch);

// Stores those independent records of `group` that are plain and valid, and whose turn has come. Returns
// them. Every record up to last_complete_batch has run.
RecordSet store_plain_records(nat::NatState& state, const RecordGroup& group, BatchIndex last_complete_batch,
                              std::size_t writer);

}  // namespace ftnat::recovery

// Prefetches what a group of logged records will touch. Unlike a packet (nat/translate/prefetch.h), a record
// says which slot its connection has and which port it takes, so nothing has to be predicted.
#pragma once

#include "recovery/record_group.h"

namespace ftnat::recovery {

// Reads without locks. If is_executed, it adds what the rules read to choose the logged results.
void prefetch_records(const nat::NatState& state, const RecordGroup& group, bool is_executed);

}  // namespace ftnat::recovery

// Prefetches what a group of logged records will touch. Unlike a packet (nat/translate/prefetch.h), a record
// says whether its connection exists and which port it takes, so nothing has to be predicted.
#pragma once

#include "nat/state/row_record.h"

namespace ftnat::recovery {

// There are at most nat::kPrefetchGroupSize records, and their subscribers are in range. It reads without
// locks.
void prefetch_records(const nat::NatState& state, std::span<const nat::RowRecordView> records,
                      std::size_t writer);

}  // namespace ftnat::recovery

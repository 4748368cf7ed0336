// Prefetches what a group of logged records will touch. Unlike a packet (nat/translate/prefetch.h), a record
// says which slot its connection has and which port it takes, so nothing has to be predicted.
#pragma once

#include "nat/state/row_record.h"

namespace ftnat::recovery {

struct LoggedRecord {
  nat::RowRecordView view;  // Its subscriber and its slot are in range.
  BatchIndex batch = 0;
};

// There are at most nat::kPrefetchGroupSize records. It reads without locks.
void prefetch_records(const nat::NatState& state, std::span<const LoggedRecord> records);

}  // namespace ftnat::recovery

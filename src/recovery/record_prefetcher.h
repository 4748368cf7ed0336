// Prefetches what a group of logged records will touch. Unlike a packet (nat/translate/prefetch.h), a record
// says whether its connection exists and which port it takes, so nothing has to be predicted.
#pragma once

#include "nat/state/row_record.h"

namespace ftnat::recovery {

struct LoggedRecord {
  nat::RowRecordView view;  // Its subscriber is in range.
  BatchIndex batch = 0;
  std::uint32_t predicted_slot = 0;  // See nat::StateRecord.
};

// Also sets the predicted slots. There are at most nat::kPrefetchGroupSize records. It reads without locks.
void prefetch_records(const nat::NatState& state, std::span<LoggedRecord> records, std::size_t writer);

}  // namespace ftnat::recovery

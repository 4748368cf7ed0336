// Adds the log's traffic records to the counter table. Every node does this behind its log, the primary too,
// so a worker writes no shared memory for a packet that only reads. No verdict and no takeover waits for it.
#pragma once

#include "log/batch.h"
#include "nat/record_index.h"
#include "nat/state/counter_table.h"

namespace ftnat::recovery {

// `batches` are consecutive and follow the last ones folded. Skips entries that are out of range.
void fold_counters(nat::CounterTable& counters, std::span<const log::BatchView> batches,
                   const nat::RecordIndex& index = {});
// Takes back the last fold of `batches`, at most one of which has a policy.
void unfold_counters(nat::CounterTable& counters, std::span<const log::BatchView> batches);

}  // namespace ftnat::recovery

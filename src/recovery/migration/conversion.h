// Converts version 1 rows, policies and batches to the current ones. This is the part of the migration that
// follows changes of src/nat. Every node converts on its own, so the result depends on nothing but the input.
#pragma once

#include "log/batch.h"
#include "nat/state/state.h"
#include "recovery/migration/version1_state.h"

namespace ftnat::recovery {

// Stores `rows` in the empty `state`, without the derived state. The state has a slot for each connection.
void convert_rows(const version1::Rows& rows, nat::NatState& state);

log::BatchHeader convert_batch_header(const version1::Batch& batch);
// The audit events of `batch`.
std::vector<nat::NatEvent> convert_batch_events(const version1::Batch& batch);

}  // namespace ftnat::recovery

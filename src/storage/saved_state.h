// Restores a starting node from its disk.
#pragma once

#include "log/batch_log.h"
#include "recovery/disk_store.h"
#include "recovery/state_copy.h"
#include "replica/event_recorder.h"

namespace ftnat::storage {

// Loads `rows` from `store`, reports the stored log to `recorder`, and makes `log` end at the position that
// it returns. If the saved connections do not fit `rows`, the node starts empty if may_discard_state();
// otherwise the function throws TableTooSmallError. The same holds for is_outvoted() and OtherLayoutError.
recovery::StatePosition load_saved_state(
    recovery::DiskStore& store, nat::NatState& rows, log::BatchLog& log, replica::EventRecorder& recorder,
    const recovery::ReplayOptions& options,
    const std::function<bool(const recovery::TableTooSmallError&)>& may_discard_state,
    std::uint16_t format_version = recovery::kSnapshotFormatVersion,
    const std::function<bool(const recovery::OtherLayoutError&)>& is_outvoted = {},
    recovery::LoadScope scope = recovery::LoadScope::kRows);

}  // namespace ftnat::storage

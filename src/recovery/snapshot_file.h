// Loads a snapshot from a file, piece by piece and on several threads.
#pragma once

#include "nat/state/state.h"
#include "recovery/log_applier.h"
#include "recovery/unit_reader.h"

namespace ftnat::recovery {

// As SnapshotLoader::load_snapshot(). It also commits the tables of the snapshot's policy. Throws
// SnapshotError, or the std::system_error of a read.
void load_snapshot_file(FileSystem& files, const std::string& name, nat::NatState& state,
                        const ReplayOptions& options, std::size_t piece_bytes = kLoadPieceBytes);

}  // namespace ftnat::recovery

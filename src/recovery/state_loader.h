// Loads a state directory: the newest full snapshot, its increments, and the rows of the log after them. It
// runs no rule of the NAT, so a release with other rules opens the same files to the same state.
#pragma once

#include "base/errors.h"
#include "log/history.h"
#include "recovery/file_system.h"
#include "recovery/log_applier.h"
#include "recovery/snapshot_format.h"

namespace ftnat::recovery {

struct StatePosition {
  LogPosition position;
  GroupTimeMs group_time_ms = 0;
};

enum class LoadScope : std::uint8_t {
  kRows,
  // Only the position, the history and the last snapshot's policy, for a node that will fetch the rows
  // anyway. The batches are still visited. Damage in a snapshot's rows goes unnoticed.
  kSummary,
};

struct LoadResult {
  StatePosition end;         // Position (0, 0) if nothing was usable.
  std::uint64_t log_id = 0;  // Of the files that later batches may extend, or 0.
  SnapshotInfo last_snapshot;
  std::string read_error;                // The last I/O error that kept a snapshot from loading, if any.
  bool may_lack_synced_batches = false;  // The files have damage that a torn last write does not explain.
  bool lacks_rows = false;               // LoadScope::kSummary has left them out.

  // The log on disk has only committed batches.
  [[nodiscard]] LogPosition get_committed_position() const {
    return end.position == last_snapshot.position ? last_snapshot.committed_position : end.position;
  }
};

// A saved state has a subscriber outside the inside prefixes, or another block size. Only this much is read.
struct OtherLayoutError : InputError {
  using InputError::InputError;

  log::History history;           // Of its full snapshot.
  LogPosition position;           // Of its last snapshot.
  WallTimeMs change_time_ms = 0;  // Of its last snapshot or batch. 0 if it is unknown, or a file is damaged.
};

// The calls are in order, on any thread. Later batches may be changing `rows`, so only its policy may be
// read. It is a temporary state if the saved table is larger than the configured one.
using BatchVisitor =
    std::function<void(LogPosition predecessor, log::BatchView batch, const nat::NatState& rows)>;

// Gets the batch of a log checkpoint, which the first visited batch then follows.
using CheckpointVisitor = std::function<void(const log::BatchHeader& header)>;

// Loads the newest state into an empty `state`, ready to run, and calls visit_batch for each batch applied,
// with the position before it. Stops at corrupt data. Throws OtherLayoutError, TableTooSmallError, or
// InputError for a later format level. Ignores snapshots of any version but format_version, and converts no
// row. A version 4 state without a log gets no indexes, and serves only a migration. With
// LoadScope::kSummary and visit_checkpoint, it reads the log only from a valid checkpoint on, and does not
// notice damage before that.
LoadResult load_state(FileSystem& files, nat::NatState& state, const ReplayOptions& options = {},
                      const BatchVisitor& visit_batch = {},
                      std::uint16_t format_version = kSnapshotFormatVersion,
                      LoadScope scope = LoadScope::kRows, const CheckpointVisitor& visit_checkpoint = {});

}  // namespace ftnat::recovery

// A *log checkpoint* names a synced batch of the log on disk, up to which the audit trail and the connection
// records are durable too. A start that leaves out the rows reads the log only from there.
//
// It is a hint: the file is never synced, and a start that cannot verify it reads the whole log.
#pragma once

#include <optional>

#include "log/batch.h"
#include "recovery/file_system.h"

namespace ftnat::recovery {

constexpr const char* kLogCheckpointName = "log-checkpoint";

struct LogCheckpoint {
  std::uint64_t log_id = 0;
  std::uint64_t file_sequence = 0;
  std::uint64_t file_offset = 0;  // Of the batch, which is not packed.
  // The cut of a snapshot of log_id. The log from there to the batch has no gap and no policy batch.
  BatchIndex snapshot_batch = 0;
  log::BatchHeader header;  // As it is stored, with its checksum.
};
static_assert(sizeof(LogCheckpoint) == 88);

// One entry of the file, which is a sequence of them.
std::vector<std::uint8_t> encode_log_checkpoint(const LogCheckpoint& checkpoint);

// The last intact entry. Empty if there is none, or if the file is missing or unreadable.
std::optional<LogCheckpoint> read_log_checkpoint(FileSystem& files);

// Whether the file that `checkpoint` names is readable, and has its batch at file_offset.
bool has_checkpoint_batch(FileSystem& files, const LogCheckpoint& checkpoint);

}  // namespace ftnat::recovery

#include "recovery/log_checkpoint.h"

#include <algorithm>

#include "base/copy_bytes.h"
#include "base/logging.h"
#include "recovery/snapshot_format.h"
#include "recovery/state_files.h"

namespace ftnat::recovery {
namespace {

constexpr std::size_t kCheckpointEntryBytes = sizeof(ChunkHeader) + sizeof(LogCheckpoint);

}  // namespace

std::vector<std::uint8_t> encode_log_checkpoint(const LogCheckpoint& checkpoint) {
  std::vector<std::uint8_t> entry(kCheckpointEntryBytes);
  copy_bytes(get_object_bytes(checkpoint), &entry[sizeof(ChunkHeader)]);
  finish_chunk(ChunkKind::kEnd, 0, entry);
  return entry;
}

std::optional<LogCheckpoint> read_log_checkpoint(FileSystem& files) try {
  if (std::ranges::count(files.list_files(), kLogCheckpointName) == 0) return std::nullopt;
  std::optional<LogCheckpoint> checkpoint;
  files.read_file(kLogCheckpointName, [&](Bytes bytes) {
    for (std::size_t count = bytes.size() / kCheckpointEntryBytes; count > 0 && !checkpoint; --count) {
      const auto chunk = parse_chunk(bytes.subspan((count - 1) * kCheckpointEntryBytes));
      if (chunk && chunk->payload.size() == sizeof(LogCheckpoint))
        checkpoint = load_unaligned<LogCheckpoint>(chunk->payload.data());
    }
  });
  return checkpoint;
} catch (const std::system_error& error) {
  log_warning("ignoring {}: {}", kLogCheckpointName, error.what());
  return std::nullopt;
}

bool has_checkpoint_batch(FileSystem& files, const LogCheckpoint& checkpoint) try {
  bool has_batch = false;
  files.read_file_range(StateFile::create(checkpoint.file_sequence, checkpoint.log_id, /*is_log=*/true).name,
                        checkpoint.file_offset, checkpoint.header.size_bytes, [&](Bytes bytes) {
                          has_batch = log::BatchView::parse(bytes) &&
                                      std::ranges::equal(bytes.first(sizeof checkpoint.header),
                                                         get_object_bytes(checkpoint.header));
                        });
  return has_batch;
} catch (const std::system_error& error) {
  log_warning("ignoring {}: {}", kLogCheckpointName, error.what());
  return false;
}

}  // namespace ftnat::recovery

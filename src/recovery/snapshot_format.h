// The snapshot format, on disk and between nodes: a sequence of checksummed chunks.
//
//   start (SnapshotInfo, the encoded policy, any staged rules) | rows | rows | ... | end
//
// An increment leaves out the firewall rules if its base has the same policy.
// A rows chunk holds entries of a table index (1 byte), a slot (4 bytes) and that table's row. An entry may
// appear twice, with the same row. An incremental snapshot has the rows that changed after base_batch, unused
// ones included, and every counter that is not zero. Indexes are not stored. All integers are little-endian.
#pragma once

#include <optional>
#include <vector>

#include "nat/policy/policy.h"

namespace ftnat::recovery {

constexpr std::uint16_t kSnapshotFormatVersion = 5;

// kAuditCursor is in no file: see transfer/snapshot_request.h.
enum class ChunkKind : std::uint16_t { kStart = 1, kRows = 2, kEnd = 3, kAuditCursor = 4 };

struct ChunkHeader {
  std::uint64_t checksum = 0;    // XXH3 of the rest of the chunk.
  std::uint32_t size_bytes = 0;  // Header included.
  std::uint16_t version = kSnapshotFormatVersion;
  ChunkKind kind = ChunkKind::kRows;
  std::uint64_t index = 0;  // Counts the snapshot's chunks from 0, so that a missing one is noticed.
};
static_assert(sizeof(ChunkHeader) == 24);

struct SnapshotInfo {
  LogPosition position;  // The cut.
  GroupTimeMs group_time_ms = 0;
  BatchIndex base_batch = 0;  // 0: a full snapshot.
  // Identifies one unbroken life of a node's tables. An increment applies only to a base with its own ID.
  std::uint64_t slot_layout_id = 0;
  std::uint64_t layout_hash = 0;  // Only before version 5.
  // The scanner fills in these three.
  BatchIndex policy_batch = 0;
  std::uint32_t connection_end_slot = 0;
  std::uint32_t max_connections = 0;
  // On disk: the cut, unless a clean stop saved batches that it did not know to be committed.
  LogPosition committed_position = position;
  WallTimeMs commit_time_ms = 0;  // When a batch near committed_position was sealed, or 0.
  // Not 0: it was migrated from files with LoadResult::may_lack_synced_batches.
  std::uint32_t is_from_damaged_files = 0;
  std::uint32_t slot_numbering_id = 0;  // The policy's. The scanner fills it in.
};
static_assert(sizeof(SnapshotInfo) == 96);

// Each version has appended members.
constexpr std::size_t get_snapshot_info_size(std::uint16_t version) {
  if (version < 4) return offsetof(SnapshotInfo, committed_position);
  return version == 4 ? offsetof(SnapshotInfo, is_from_damaged_files) : sizeof(SnapshotInfo);
}

struct Chunk {
  ChunkHeader header;
  Bytes payload;
};

// Checks the version, the size and the checksum of the chunk at the front of `bytes`.
std::optional<Chunk> parse_chunk(Bytes bytes);
// Writes the header over the front of `chunk`, whose payload is in place.
void finish_chunk(ChunkKind kind, std::uint64_t index, MutableBytes chunk);
// The header that the valid `chunk` would have at `index`.
ChunkHeader renumber_chunk(Bytes chunk, std::uint64_t index);
// The SnapshotInfo of the start chunk at the front of `bytes`.
std::optional<SnapshotInfo> parse_snapshot_info(Bytes bytes);

// What follows the SnapshotInfo of a start chunk that parse_snapshot_info() accepts.
inline Bytes get_policy_bytes(const Chunk& start_chunk) {
  return start_chunk.payload.subspan(get_snapshot_info_size(start_chunk.header.version));
}

// Covers the settings that give the rows their meaning: the inside prefixes and the block size.
std::uint64_t compute_layout_hash(const nat::UnloggedSettings& settings);
// False if a migration would read the snapshot with other settings than it was written with.
inline bool fits_layout(const SnapshotInfo& info, const nat::NatLayout& layout) {
  return !layout.unlogged_settings || info.layout_hash == 0 ||
         info.layout_hash == compute_layout_hash(*layout.unlogged_settings);
}

}  // namespace ftnat::recovery

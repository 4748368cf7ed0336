// The protocol for snapshots between nodes. The receiver opens a bulk channel to the primary and sends a
// SnapshotRequest. The primary answers with the chunks, and with empty messages while it has none ready.
//
//   SnapshotFetcher -> SnapshotDownload  ==bulk channel==  BulkServer -> SnapshotSender <- SnapshotSource
//
// One thread at each end carries under 1 GB/s. So the receiver of a large state opens *extra streams*:
// further channels, each with a StreamRequest. A rows chunk then arrives on any one of the channels, and the
// end chunk, on the first, has the highest index. A sender may close an extra stream without having used it.
//
//   ConcurrentLoader <- StreamReceiver  ==bulk channel==  BulkServer -> StreamSender <- RunningSnapshot
#pragma once

#include "recovery/snapshot_format.h"

namespace ftnat::transfer {

// The first byte of a bulk channel's first message.
constexpr std::uint8_t kSnapshotChannelTag = 1;
constexpr std::uint8_t kStreamChannelTag = 7;
constexpr std::size_t kDefaultExtraStreamCount = 3;
// The delay between the steps of a task that waits for a bulk channel or for a snapshot's cut.
constexpr MonotonicNs kTransferPollIntervalNs = kMillisecondNs;

struct SnapshotRequest {
  std::uint8_t tag = kSnapshotChannelTag;
  // Not 0: chunks of kind kAuditCursor follow the first one, with the result of
  // CommitDispatcher::try_encode_held_batches().
  std::uint8_t needs_audit_cursor = 0;
  std::uint16_t version = recovery::kSnapshotFormatVersion;
  NodeIndex receiver = 0;
  // The snapshot that the receiver holds; base_batch is 0 if it has none.
  std::uint64_t slot_layout_id = 0;
  BatchIndex base_batch = 0;
};
static_assert(sizeof(SnapshotRequest) == 24);

struct StreamRequest {
  std::uint8_t tag = kStreamChannelTag;
  std::array<std::uint8_t, 3> reserved{};
  NodeIndex receiver = 0;
  std::uint64_t start_checksum = 0;  // Of the snapshot's start chunk.
};
static_assert(sizeof(StreamRequest) == 16);

}  // namespace ftnat::transfer

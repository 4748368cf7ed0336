// The protocol for snapshots between nodes. The receiver opens a bulk channel to the primary and sends a
// SnapshotRequest. The primary answers with the chunks, and with empty messages while it has none ready.
//
//   SnapshotFetcher -> SnapshotDownload  ==bulk channel==  BulkServer -> SnapshotSender <- SnapshotSource
#pragma once

#include "recovery/snapshot_format.h"

namespace ftnat::transfer {

// The first byte of a bulk channel's first message.
constexpr std::uint8_t kSnapshotChannelTag = 1;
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

}  // namespace ftnat::transfer

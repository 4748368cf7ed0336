// The encoding of the ExportQueues' contents, in a node's file and between peers: an XXH3 checksum, then
// CBOR.
#pragma once

#include <string>

#include "audit/export_queue.h"

namespace ftnat::audit {

constexpr int kExportStateVersion = 1;

struct CollectorState {
  ExportProgress progress;
  ExportBatches queued;
  // Only in a request: the reply should omit these batches, and have about so many events at most.
  BatchSet known_batches;
  std::size_t free_event_count = 0;
};

// By the collector's format and address.
using ExportState = std::map<std::string, CollectorState>;

std::vector<std::uint8_t> encode_export_state(const ExportState& state);
// Throws std::runtime_error if `bytes` are invalid or have another version.
ExportState decode_export_state(Bytes bytes);

}  // namespace ftnat::audit

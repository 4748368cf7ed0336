// The export's state in a node's file and between peers: an XXH3 checksum, then CBOR.
#pragma once

#include <string>

#include "audit/export_source.h"

namespace ftnat::audit {

constexpr int kExportStateVersion = 2;

struct ExportState {
  std::map<std::string, ExportProgress> cursors;       // By the collector's format and address.
  ExportSource::SharedBuffers<ExportBatches> buffers;  // In a request, the batches that the reply omits.
  // Only in the file: when each collector was configured whose first position may be missing or too late.
  std::map<std::string, WallTimeMs> configured_ms;

  void add_state(const ExportState& other);
};

std::vector<std::uint8_t> encode_export_state(const ExportState& state);
// Converts version 1, in which each collector had a queue of events. Throws std::runtime_error if `bytes` are
// invalid or have a later version.
ExportState decode_export_state(Bytes bytes);

// These two take the path of the state file. With `audit = false`, version 1 also had two reserve files for a
// full disk, and a file with the counts of the events that did not fit.
struct Version1Files {
  ExportState state;
  std::array<std::uint64_t, 2> unsaved_counts{};  // IPFIX, syslog.
};
// Throws std::runtime_error if a file is unreadable.
Version1Files load_version1_files(const std::filesystem::path& state_path);
// Ignores errors: a read-only disk must not prevent the start.
void remove_version1_files(const std::filesystem::path& state_path);

}  // namespace ftnat::audit

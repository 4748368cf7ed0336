// The names in a node's state directory: <sequence>-<log ID>.snapshot and <sequence>-<log ID>.log.
//
// A log ID identifies one unbroken log: it changes when the node discards its state, or starts from damaged
// files.
#pragma once

#include "recovery/file_system.h"

namespace ftnat::recovery {

constexpr const char* kCleanStopName = "clean-stop";
constexpr const char* kAuditCursorName = "audit-cursor";

struct StateFile {
  static StateFile create(std::uint64_t sequence, std::uint64_t log_id, bool is_log);

  std::string name;
  std::uint64_t sequence = 0;
  std::uint64_t log_id = 0;
  bool is_log = false;
};

// The snapshots and logs, in the order of their creation.
std::vector<StateFile> list_state_files(FileSystem& files);

// Calls consume() with the start of a file of any format version, which includes its first chunk or batch.
void read_first_unit(FileSystem& files, const std::string& name, const std::function<void(Bytes)>& consume);

}  // namespace ftnat::recovery

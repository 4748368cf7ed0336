// Two preallocated files, for the export state that a full disk has refused.
//
// The file with the highest generation is current. It is a sequence of records, each of which adds to the
// saved state and to the records before it. A new generation starts in the other file, so an interrupted
// write loses no earlier record. The functions throw std::runtime_error.
#pragma once

#include <filesystem>

#include "audit/export_state.h"

namespace ftnat::audit {

class ExportReserve {
 public:
  explicit ExportReserve(std::filesystem::path state_path) : state_path_(std::move(state_path)) {}

  // Returns the current file's records. Precedes the other calls.
  std::vector<ExportState> load_records();
  // Grows each file toward size_bytes, as far as the free space allows.
  void allocate_files(std::size_t size_bytes) const;
  void remove_files();  // Ignores errors: a read-only disk must not prevent the start.
  // These two return false, having changed nothing, if `state` does not fit.
  bool append_record(const ExportState& state);
  bool replace_records(const ExportState& state);
  // The saved state has superseded the records.
  void clear_records();

 private:
  // Where the next record goes.
  struct Position {
    std::uint64_t generation = 0;  // Its parity selects the file.
    std::size_t offset = 0;
    std::size_t record_count = 0;  // Without the one that clear_records() writes.
  };

  [[nodiscard]] std::filesystem::path get_path(std::uint64_t generation) const;
  bool write_record(Position position, const ExportState& state);

  const std::filesystem::path state_path_;
  Position end_;
};

}  // namespace ftnat::audit

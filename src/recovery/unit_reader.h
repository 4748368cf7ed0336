// Reads state files from start to end in *pieces*: runs of whole units (docs/internals/disk-format.md) of
// about one size. Each thread of a load reuses one buffer for its pieces, so a load needs a few MiB of memory
// for a file of any size, and keeps one request at a time on the disk.
#pragma once

#include <mutex>
#include <optional>
#include <system_error>

#include "base/threads.h"
#include "recovery/file_system.h"

namespace ftnat::recovery {

// The most threads that load one file or log. For a log, one is in each of three stages, and the others read.
constexpr std::size_t kMaxOpenPieceCount = 8;
// This much log is about one round of a LogApplier, once it is unpacked.
constexpr std::size_t kLoadPieceBytes = std::size_t{4} << 20;

struct FilePiece {
  std::size_t index = 0;  // Counts the pieces of all files from 0.
  std::size_t file_index = 0;
  std::size_t file_offset = 0;
  std::size_t first_unit_index = 0;  // In its file.
  // No checksum has been verified. The last piece of a file may end with bytes that are no unit.
  Bytes bytes;
  bool reaches_file_end = false;           // Also false if an impossible size hides the file's other units.
  std::optional<std::system_error> error;  // Then it has no bytes, and is the last piece of its file.
};

// The unit at the front of `bytes` by its size field alone. Empty if that is impossible, or exceeds `bytes`.
Bytes find_first_unit(Bytes bytes);

class UnitReader {
 public:
  // The first file is read from first_offset on, where a unit starts.
  UnitReader(FileSystem& files, std::vector<std::string> names, std::size_t piece_bytes,
             std::size_t first_offset = 0)
      : files_(files),
        names_(std::move(names)),
        piece_bytes_(piece_bytes),
        next_{.file_offset = first_offset} {}

  // For any thread. The piece's bytes are in `buffer`, which may be null at first. Empty after the last one.
  std::optional<FilePiece> read_piece(std::shared_ptr<MemoryRegion>& buffer);

 private:
  // Fills in the bytes of `piece`, and returns the count of its units, or 0 if it is the last of its file.
  std::size_t read_units(FilePiece& piece, std::shared_ptr<MemoryRegion>& buffer) const;

  FileSystem& files_;
  const std::vector<std::string> names_;
  const std::size_t piece_bytes_;
  std::mutex mutex_;
  FilePiece next_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::recovery

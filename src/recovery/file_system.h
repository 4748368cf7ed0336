// The one directory that a DiskStore uses. The simulator injects its own. Failures throw std::system_error.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "base/copy_bytes.h"
#include "base/memory.h"
#include "base/types.h"

namespace ftnat::recovery {

constexpr std::size_t kDiskPageBytes = 4096;

// Whether `bytes` are whole, aligned pages. At an aligned file offset, those are written without a copy.
inline bool is_page_aligned(Bytes bytes) {
  return (reinterpret_cast<std::uintptr_t>(bytes.data()) | bytes.size()) % kDiskPageBytes == 0;
}

class OutputFile {
 public:
  virtual ~OutputFile() = default;
  virtual void append(Bytes bytes) = 0;
  // Makes everything appended so far durable.
  virtual void sync() = 0;
};

struct ReserveStatus {
  std::uint64_t size_bytes = 0;
  bool is_disk_full = false;  // Until the disk has room to restore the reserve.
  bool lacks_inodes = false;  // It is full for that reason alone.
};

constexpr std::size_t kReadAlignmentBytes = 4096;

// The part of `bytes` that lies within the max_bytes from `offset` on.
inline Bytes select_range(Bytes bytes, std::size_t offset, std::size_t max_bytes) {
  bytes = bytes.subspan(std::min(offset, bytes.size()));
  return bytes.first(std::min(max_bytes, bytes.size()));
}

class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual std::vector<std::string> list_files() = 0;
  // Calls consume() with the file's whole contents, which it first makes durable. If that fails,
  // is_file_replaced() is true from then on. Several threads may read at once.
  virtual void read_file(const std::string& name, const std::function<void(Bytes)>& consume) = 0;
  // Calls consume() with the max_bytes from `offset` on, or with as many of them as the file has. It reads in
  // short requests, so that a sync on the same disk does not queue behind them. It may leave a log unsynced.
  virtual void read_file_range(const std::string& name, std::size_t offset, std::size_t max_bytes,
                               const std::function<void(Bytes)>& consume) {
    read_file(name, [&](Bytes bytes) { consume(select_range(bytes, offset, max_bytes)); });
  }
  // The same into `buffer`, but it first makes any file durable, and bypasses the page cache. Returns the
  // count of the bytes. `offset` and max_bytes are multiples of kReadAlignmentBytes. After an error, a thread
  // may still write to `buffer`.
  virtual std::size_t read_file_into(const std::string& name, std::size_t offset, std::size_t max_bytes,
                                     const std::shared_ptr<MemoryRegion>& buffer) {
    std::size_t size_bytes = 0;
    read_file_range(name, offset, max_bytes,
                    [&](Bytes bytes) { size_bytes = copy_bytes(bytes, buffer->data()) - buffer->data(); });
    return size_bytes;
  }
  // A value that the file keeps through writes, renames and reboots, and that no copy of it or of the
  // directory has.
  virtual std::string read_file_identity(const std::string& name) = 0;
  // These three change the directory durably. create_file() replaces an existing file. new_name may be in a
  // subdirectory, which rename_file() creates.
  virtual std::unique_ptr<OutputFile> create_file(const std::string& name) = 0;
  virtual void rename_file(const std::string& name, const std::string& new_name) = 0;
  virtual void remove_files(std::span<const std::string> names) = 0;
  // Whether another program has removed, replaced or truncated the file since this object wrote or read it.
  virtual bool is_file_replaced(const std::string& /*name*/) { return false; }
  // Why list_files() shows none of the files that the directory may have. Usually empty.
  virtual std::string get_listing_error() { return ""; }
  // Whether a read, a sync or a write of the start has exceeded its DiskTimeout, and has still not returned.
  virtual bool is_hanging() { return false; }
  // Keeps up to size_bytes of the disk allocated, less if it is nearly full. On a full disk, writes take
  // their space from this reserve, and removed files return theirs. A disk that cannot fill up needs none. It
  // reports no error.
  virtual ReserveStatus reserve_space(std::uint64_t /*size_bytes*/) { return {}; }
};

// Whether `error` comes from a disk that is read-only, full or failing, and not from the configuration.
bool is_unwritable_disk_error(const std::system_error& error);

// For the reads, syncs and writes of a start. One that exceeds it fails with EIO, and so does each change of
// the directory until that call returns. After a read, so does each listing and each read.
struct DiskTimeout {
  MonotonicNs duration_ns = 10 * kSecondNs;                // For a sync.
  std::function<bool()> may_expire = [] { return true; };  // The wait continues while it returns false.
  MonotonicNs write_duration_ns =
      10 * kSecondNs;  // For the write with which open_directory() tests the disk.
  MonotonicNs read_duration_ns = 10 * kSecondNs;
};

// Creates `directory`, readable only by its owner, if it is missing. On an unwritable disk, the first write
// that succeeds does.
std::unique_ptr<FileSystem> open_directory(const std::filesystem::path& directory, DiskTimeout timeout = {});

}  // namespace ftnat::recovery

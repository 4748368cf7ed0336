// The file `reserve` of a state directory, which keeps disk space allocated for the log and the snapshots.
//
// While the disk is full, their writes take space from the reserve, and the space of removed files returns to
// it. So the directory's total size stays the same, and other writers cannot take its space.
// The empty files `reserve.N` do the same for inodes.
#pragma once

#include <mutex>
#include <optional>

#include "base/file_descriptor.h"
#include "base/threads.h"
#include "recovery/file_system.h"

namespace ftnat::recovery {

// Any thread may call its functions.
class SpaceReserve {
 public:
  explicit SpaceReserve(const std::filesystem::path& directory) : path_(directory / "reserve") {}

  // See FileSystem::reserve_space.
  ReserveStatus update_size(std::uint64_t target_bytes);
  // Calls allocate(), which needs up to size_bytes. If that throws for lack of space, frees them from the
  // reserve and calls it again.
  void run_allocation(std::uint64_t size_bytes, const std::function<void()>& allocate);
  // Creates or truncates a file of the directory. If the disk has no free inode, it frees a reserved one.
  [[nodiscard]] FileDescriptor create_file(const std::filesystem::path& path) const;
  // size_bytes of the directory were freed. The reserve takes them if the disk is full.
  void reclaim_space(std::uint64_t size_bytes);

 private:
  [[nodiscard]] std::filesystem::path get_inode_path(int index) const;
  // The caller of these five holds mutex_. The last three do as much as the disk allows.
  void mark_disk_full();
  [[nodiscard]] std::uint64_t get_size_bytes() const;
  void shrink_by(std::uint64_t size_bytes) const;
  void grow_by(std::uint64_t size_bytes) const;
  void reserve_inodes();

  const std::filesystem::path path_;
  std::mutex mutex_;
  // Whether this process has seen more free space than an earlier one's share for the audit trail leaves.
  bool has_seen_free_space_ GUARDED_BY(mutex_) = false;
  bool lacks_inodes_ GUARDED_BY(mutex_) = false;  // As of the last reserve_inodes().
  // Set while the disk counts as full: the reserve's size when the disk filled.
  std::optional<std::uint64_t> size_before_full_bytes_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::recovery

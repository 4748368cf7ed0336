#include "recovery/space_reserve.h"

#include <fcntl.h>

#include <algorithm>

#include "base/files.h"

namespace ftnat::recovery {
namespace {

// A disk with less free space is full.
constexpr std::uint64_t kMinFreeBytes = std::uint64_t{256} << 10;
constexpr std::uint64_t kMinGrowthBytes = 4096;
// For each update. The log waits for the discards of freed blocks, and a restarted node needs them again.
constexpr std::uint64_t kMaxShrinkBytes = std::uint64_t{8} << 20;
constexpr int kMaxAttemptCount = 4;
// Freed once when the disk fills, so that the audit trail can store the records of the log so far.
constexpr std::uint64_t kMaxAuditShareBytes = std::uint64_t{16} << 20;
// For a snapshot, the audit cursor, the clean stop and the log files between two snapshots.
constexpr int kReservedInodeCount = 16;

bool is_out_of_space(int error_number) { return error_number == ENOSPC || error_number == EDQUOT; }

}  // namespace

std::filesystem::path SpaceReserve::get_inode_path(int index) const {
  return path_.string() + "." + std::to_string(index);
}

void SpaceReserve::reserve_inodes() {
  lacks_inodes_ = false;
  for (int index = 0; index < kReservedInodeCount; ++index) {
    const FileDescriptor file(
        open(get_inode_path(index).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (file.is_open() || errno == EEXIST) continue;
    lacks_inodes_ = is_out_of_space(errno);
    return;
  }
}

FileDescriptor SpaceReserve::create_file(const std::filesystem::path& path) const {
  for (int index = kReservedInodeCount;;) {
    try {
      return open_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    } catch (const std::system_error& error) {
      if (!is_out_of_space(error.code().value())) throw;
      do {
        if (--index < 0) throw;
      } while (unlink(get_inode_path(index).c_str()) != 0);
    }
  }
}

std::uint64_t SpaceReserve::get_size_bytes() const {
  std::error_code error;
  const std::uint64_t size_bytes = std::filesystem::file_size(path_, error);
  return error ? 0 : size_bytes;
}

void SpaceReserve::shrink_by(std::uint64_t size_bytes) const {
  const std::uint64_t old_bytes = get_size_bytes();
  std::error_code ignored_error;  // The write that needs the space reports a failing disk.
  std::filesystem::resize_file(path_, old_bytes - std::min(old_bytes, size_bytes), ignored_error);
}

void SpaceReserve::grow_by(std::uint64_t size_bytes) const {
  if (size_bytes < kMinGrowthBytes) return;
  const FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  for (std::uint64_t step_bytes = size_bytes; file.is_open() && step_bytes >= kMinGrowthBytes;
       step_bytes = std::min(step_bytes / 2, size_bytes)) {
    const std::uint64_t old_bytes = get_size_bytes();
    // A call that fails may have allocated a part. Where it is unsupported there is no reserve:
    // posix_fallocate() would write each block instead, and so hold up the snapshots.
    fallocate(file.get(), 0, static_cast<off_t>(old_bytes), static_cast<off_t>(step_bytes));
    size_bytes -= std::min(size_bytes, get_size_bytes() - old_bytes);
  }
}

void SpaceReserve::mark_disk_full() {
  if (size_before_full_bytes_) return;
  size_before_full_bytes_ = get_size_bytes();
  if (!has_seen_free_space_) return;  // An earlier run has freed the share.
  shrink_by(std::min(kMaxAuditShareBytes, *size_before_full_bytes_ / 4));
}

ReserveStatus SpaceReserve::update_size(std::uint64_t target_bytes) {
  const std::lock_guard guard(mutex_);
  std::error_code error;
  const std::uint64_t free_bytes = std::filesystem::space(path_.parent_path(), error).available;
  if (error) return {};
  const std::uint64_t size_bytes = get_size_bytes();
  // The share is a quarter of the earlier size, so a third of what remains.
  if (free_bytes > std::min(kMaxAuditShareBytes, size_bytes / 3) + kMinFreeBytes) has_seen_free_space_ = true;
  if (free_bytes < kMinFreeBytes) {
    mark_disk_full();
  } else if (size_bytes + free_bytes >= size_before_full_bytes_.value_or(0) + 2 * kMinFreeBytes) {
    const std::uint64_t restored_bytes = std::min(target_bytes, size_before_full_bytes_.value_or(0));
    const std::uint64_t new_bytes =
        std::min(target_bytes, std::max({size_bytes, restored_bytes, (size_bytes + free_bytes) / 2}));
    if (new_bytes > size_bytes) grow_by(new_bytes - size_bytes);
    if (new_bytes < size_bytes) shrink_by(std::min(size_bytes - new_bytes, kMaxShrinkBytes));
    // Under a quota, the free space is not available.
    if (get_size_bytes() + kMinGrowthBytes > restored_bytes) size_before_full_bytes_.reset();
  }
  reserve_inodes();
  const bool lacks_bytes = size_before_full_bytes_.has_value();
  return {get_size_bytes(), lacks_bytes || lacks_inodes_, lacks_inodes_ && !lacks_bytes};
}

void SpaceReserve::run_allocation(std::uint64_t size_bytes, const std::function<void()>& allocate) {
  try {
    return allocate();
  } catch (const std::system_error& error) {
    if (!is_out_of_space(error.code().value())) throw;
  }
  const std::lock_guard guard(mutex_);
  mark_disk_full();
  // Another writer may take the freed space first, and the file system may be overcommitted.
  for (int attempt = 1;; ++attempt) {
    shrink_by(size_bytes + kMinFreeBytes);
    try {
      allocate();
      return grow_by(kMinFreeBytes);
    } catch (const std::system_error&) {
      if (attempt == kMaxAttemptCount) throw;
    }
  }
}

void SpaceReserve::reclaim_space(std::uint64_t size_bytes) {
  const std::lock_guard guard(mutex_);
  if (lacks_inodes_) reserve_inodes();
  if (!size_before_full_bytes_) return;
  // No more than it had, or a disk that only a snapshot has filled would stay full.
  const std::uint64_t limit_bytes = *size_before_full_bytes_;
  grow_by(std::min(size_bytes, limit_bytes - std::min(limit_bytes, get_size_bytes())));
}

}  // namespace ftnat::recovery

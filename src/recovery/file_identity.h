// Tells whether a name in a directory still refers to the file that this process wrote or read under it. An
// open file goes on accepting writes and syncs after a copy has replaced it, or a mount has hidden it.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <set>

#include "base/threads.h"

namespace ftnat::recovery {

// Any thread may call its functions.
class FileIdentities {
 public:
  void record_file(const std::filesystem::path& path, const struct stat& status) {
    const std::lock_guard guard(mutex_);
    identities_[path] = {status.st_dev, status.st_ino, status.st_size};
  }
  // Another process has written to the file.
  void invalidate_file(const std::filesystem::path& path) { record_file(path, {}); }
  // The disk may have other bytes than the page cache. A later sync that succeeds proves nothing.
  void record_failed_sync(const std::filesystem::path& path) {
    const std::lock_guard guard(mutex_);
    unsynced_paths_.insert(path);
  }
  void forget_file(const std::filesystem::path& path) {
    const std::lock_guard guard(mutex_);
    unsynced_paths_.erase(path);
    identities_.erase(path);
  }
  void rename_file(const std::filesystem::path& path, const std::filesystem::path& new_path) {
    const std::lock_guard guard(mutex_);
    identities_.erase(new_path);
    if (const auto entry = identities_.extract(path)) identities_[new_path] = entry.mapped();
  }

  // False for a file that was never recorded.
  [[nodiscard]] bool is_replaced(const std::filesystem::path& path) const {
    std::unique_lock lock(mutex_);
    if (unsynced_paths_.contains(path)) return true;
    const auto entry = identities_.find(path);
    if (entry == identities_.end()) return false;
    const Identity expected = entry->second;
    lock.unlock();
    struct stat status {};
    return stat(path.c_str(), &status) != 0 || status.st_dev != expected.device ||
           status.st_ino != expected.inode || status.st_size < expected.size_bytes;
  }

 private:
  struct Identity {
    dev_t device = 0;
    ino_t inode = 0;
    off_t size_bytes = 0;
  };

  mutable std::mutex mutex_;
  std::map<std::filesystem::path, Identity> identities_ GUARDED_BY(mutex_);
  std::set<std::filesystem::path> unsynced_paths_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::recovery

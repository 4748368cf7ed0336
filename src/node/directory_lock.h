// Keeps a second process out of a node's data directory, without waiting for a disk that hangs.
#pragma once

#include <filesystem>
#include <future>

#include "base/file_descriptor.h"

namespace ftnat::node {

class DirectoryLock {
 public:
  // Creates the directory, and throws as wait_until_locked() does. If the disk does not answer within a
  // second, it returns, and a thread takes the lock once the disk does.
  explicit DirectoryLock(const std::filesystem::path& directory);

  // Throws InputError if another process has the lock, and std::system_error for a disk error.
  void wait_until_locked() const { std::ignore = lock_.get(); }

 private:
  std::shared_future<FileDescriptor> lock_;
};

}  // namespace ftnat::node

#include "node/directory_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <thread>

#include "base/errors.h"
#include "base/files.h"

namespace ftnat::node {

DirectoryLock::DirectoryLock(const std::filesystem::path& directory) {
  std::packaged_task<FileDescriptor()> lock_directory([directory] {
    std::filesystem::create_directories(directory);
    FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
    if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0)
      throw InputError(fmt::format("another ftnat process uses the data directory {}", directory.string()));
    return lock;
  });
  lock_ = lock_directory.get_future();
  std::thread thread(std::move(lock_directory));
  if (lock_.wait_for(std::chrono::seconds(1)) != std::future_status::ready) {
    thread.detach();
    return;
  }
  thread.join();
  wait_until_locked();
}

}  // namespace ftnat::node

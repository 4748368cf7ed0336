// The files of one bench run, and their removal on every exit path.
#pragma once

#include "base/child_process.h"

namespace ftnat::bench {

// The hidden subcommand that calls remove_after_exit(): PARENT_PID PATH...
constexpr const char* kCleanupCommand = "bench-cleanup";
constexpr const char* kSharedMemoryDirectory = "/dev/shm";

// The destructor removes the files. If a signal ends this process first, a child process removes them.
class RunDirectory {
 public:
  // An empty `path` means a new temporary directory. Any other must be empty or absent, and is kept.
  RunDirectory(const std::filesystem::path& path, bool is_kept);
  RunDirectory(const RunDirectory&) = delete;
  RunDirectory& operator=(const RunDirectory&) = delete;
  ~RunDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // A directory in memory. Never kept.
  [[nodiscard]] const std::filesystem::path& get_shared_memory_path() const { return removed_paths_.front(); }

 private:
  std::filesystem::path path_;
  std::vector<std::filesystem::path> removed_paths_;
  std::optional<ChildProcess> cleanup_process_;
};

// Waits until this process's parent is no longer parent_pid, then removes `paths` recursively.
void remove_after_exit(pid_t parent_pid, const std::vector<std::filesystem::path>& paths);

}  // namespace ftnat::bench

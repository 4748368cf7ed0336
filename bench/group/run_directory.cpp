#include "bench/group/run_directory.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include "base/errors.h"

namespace ftnat::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kCleanupPollInterval(100);

fs::path create_temporary_directory(const fs::path& parent) {
  std::string path = fs::absolute(parent) / "ftnat-bench-XXXXXX";
  check_system_call(::mkdtemp(path.data()) == nullptr ? -1 : 0, "create a directory in " + parent.string());
  return path;
}

void remove_paths(const std::vector<fs::path>& paths) {
  std::error_code ignored_error;
  for (const fs::path& path : paths) fs::remove_all(path, ignored_error);
}

}  // namespace

RunDirectory::RunDirectory(const fs::path& path, bool is_kept) {
  std::error_code error;
  if (!path.empty() && !fs::create_directories(path, error) && (error || !fs::is_empty(path))) {
    throw InputError(fmt::format("--directory {}: {}", path.string(),
                                 error ? error.message() : "expected an empty or absent directory"));
  }
  path_ = path.empty() ? create_temporary_directory(fs::temp_directory_path()) : fs::canonical(path);
  removed_paths_ = {create_temporary_directory(kSharedMemoryDirectory)};
  if (path.empty() && !is_kept) removed_paths_.push_back(path_);
  std::vector<std::string> arguments = {get_executable_path(), kCleanupCommand, std::to_string(::getpid())};
  arguments.insert(arguments.end(), removed_paths_.begin(), removed_paths_.end());
  cleanup_process_.emplace(arguments, "/dev/null", /*parent_death_signal=*/0);
}

RunDirectory::~RunDirectory() { remove_paths(removed_paths_); }

void remove_after_exit(pid_t parent_pid, const std::vector<fs::path>& paths) {
  while (::getppid() == parent_pid) std::this_thread::sleep_for(kCleanupPollInterval);
  // The nodes received SIGKILL when the parent ended. This lets a system call that creates a file finish.
  std::this_thread::sleep_for(kCleanupPollInterval);
  remove_paths(paths);
}

}  // namespace ftnat::bench

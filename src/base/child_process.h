#pragma once

#include <sys/types.h>

#include <csignal>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/files.h"

namespace ftnat {

// A program in its own process group. It receives parent_death_signal when this process ends, whichever
// thread created it. The destructor kills and reaps it.
class ChildProcess {
 public:
  // arguments[0] is searched in PATH. Standard output and error are appended to log_path, or inherited if it
  // is empty. Throws std::system_error if the program cannot be executed.
  explicit ChildProcess(const std::vector<std::string>& arguments, const std::filesystem::path& log_path = {},
                        int parent_death_signal = SIGKILL);
  // The same with an open log_file, which may be empty.
  ChildProcess(const FileDescriptor& log_file, const std::vector<std::string>& arguments,
               int parent_death_signal = SIGKILL);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  // Does nothing once the process has been reaped.
  void send_signal(int signal_number) const;
  // The exit code, 128 plus the number of the signal that ended it, or nothing if it outlasts timeout_ms.
  std::optional<int> wait_for_exit(std::uint32_t timeout_ms);
  bool is_running() { return !wait_for_exit(0); }
  // Sends SIGTERM and SIGCONT, and SIGKILL after timeout_ms. Returns the exit code.
  int stop(std::uint32_t timeout_ms);
  // Sends SIGKILL. A process that outlasts timeout_ms, as in a write to a hanging disk, never leaves the
  // kernel again. It counts as ended, and is reaped in the background.
  void kill_and_detach(std::uint32_t timeout_ms);

 private:
  pid_t pid_;
  std::optional<int> exit_code_;
};

// The path of the running program.
// A path that executes the running program, also after a package upgrade has replaced its file.
std::filesystem::path get_executable_path();
// The program `name` in the running program's directory. Throws std::runtime_error if it is not there.
std::filesystem::path find_sibling_program(const std::string& name);
// Replaces this process with that program, or throws std::runtime_error. `arguments` follow its name.
[[noreturn]] void execute_sibling_program(const std::string& name, std::span<const char* const> arguments);

}  // namespace ftnat

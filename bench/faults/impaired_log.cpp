#include "bench/faults/impaired_log.h"

#include <fcntl.h>

#include <array>
#include <thread>
#include <vector>

#include "base/errors.h"
#include "base/files.h"
#include "base/stop_signal.h"

namespace ftnat::bench {
namespace {

void wait_for_state(const FaultControl& control, bool is_blocked) {
  while (control.is_log_blocked != is_blocked) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

void block_log_once(FaultControl& control) {
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  const FileDescriptor output(check_system_call(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0), "fcntl"));
  std::vector<std::uint8_t> buffer(check_system_call(fcntl(write_end.get(), F_GETPIPE_SZ), "fcntl"));
  write_all(write_end, buffer, "the pipe");
  dup2(write_end.get(), STDERR_FILENO);
  write_end = FileDescriptor();
  control.has_blocked_log = true;

  wait_for_state(control, false);
  dup2(output.get(), STDERR_FILENO);
  control.has_blocked_log = false;
  // The first read takes the filler. The pipe ends once the blocked writes have returned.
  for (bool is_filler = true;; is_filler = false) {
    const ssize_t length = read(read_end.get(), buffer.data(), buffer.size());
    if (length <= 0 || (!is_filler && write(STDERR_FILENO, buffer.data(), length) < 0)) return;
  }
}

}  // namespace

void intercept_log(FaultControl& control) {
  block_stop_signals();  // The thread inherits a mask that leaves SIGTERM to the node.
  control.has_blocked_log = false;
  std::thread([&control] {
    while (true) {
      wait_for_state(control, true);
      block_log_once(control);
    }
  }).detach();
}

}  // namespace ftnat::bench

#include "bench/faults/impaired_disk.h"

#include <seccomp.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/errors.h"

namespace ftnat::bench {
namespace {

constexpr int kCorruptByteCount = 8;

// libseccomp returns a negated errno.
int check_seccomp_call(int result, const std::string& operation) {
  errno = -result;
  return check_system_call(result, operation);
}

bool is_snapshot_sync(const seccomp_data& call) {
  if (call.nr == SCMP_SYS(rename)) return false;
  std::error_code ignored_error;
  const auto path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(call.args[0]), ignored_error);
  return path.filename().string().find("snapshot") != std::string::npos;
}

// Serves the intercepted calls one at a time, as a slow disk does.
void delay_disk_calls(int listener, FaultControl& control) {
  seccomp_notif* request = nullptr;
  seccomp_notif_resp* response = nullptr;
  check_seccomp_call(::seccomp_notify_alloc(&request, &response), "seccomp_notify_alloc");
  while (true) {
    *request = {};
    if (::seccomp_notify_receive(listener, request) < 0) continue;  // A signal interrupted the caller.
    if (is_snapshot_sync(request->data)) control.stop_if_armed(StopPoint::kSnapshot);
    std::this_thread::sleep_for(std::chrono::nanoseconds(control.disk_delay_ns.load().get_value()));
    *response = {.id = request->id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ::seccomp_notify_respond(listener, response);
  }
}

}  // namespace

void intercept_disk_calls(FaultControl& control) {
  const std::unique_ptr<void, void (*)(scmp_filter_ctx)> filter(::seccomp_init(SCMP_ACT_ALLOW),
                                                                ::seccomp_release);
  for (const int call : {SCMP_SYS(fsync), SCMP_SYS(fdatasync), SCMP_SYS(rename)}) {
    check_seccomp_call(::seccomp_rule_add(filter.get(), SCMP_ACT_NOTIFY, call, 0), "seccomp_rule_add");
  }
  check_seccomp_call(::seccomp_load(filter.get()), "seccomp_load");
  const int listener = check_seccomp_call(::seccomp_notify_fd(filter.get()), "seccomp_notify_fd");
  // The thread inherits a mask that leaves SIGTERM to the node.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread(delay_disk_calls, listener, std::ref(control)).detach();
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

void set_disk_full(pid_t process, bool is_full) {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_FSIZE, &limit), "getrlimit");
  if (is_full) limit.rlim_cur = 0;
  check_system_call(::prlimit(process, RLIMIT_FSIZE, &limit, nullptr), "prlimit");
}

void corrupt_files(const std::filesystem::path& directory, std::mt19937_64& random) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const std::uintmax_t size_bytes = entry.is_regular_file() ? entry.file_size() : 0;
    if (size_bytes == 0) continue;
    if (random() % 2 == 0) {
      std::filesystem::resize_file(entry, random() % size_bytes);
      continue;
    }
    std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
    for (int count = 0; count < kCorruptByteCount; ++count) {
      file.seekp(static_cast<std::streamoff>(random() % size_bytes)).put(static_cast<char>(random()));
    }
  }
}

}  // namespace ftnat::bench

#include "base/threads.h"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/logging.h"

namespace ftnat {

namespace {

cpu_set_t build_cpu_set(std::span<const int> cpus) {
  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  return cpu_set;
}

MonotonicNs read_thread_cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return convert_s_to_ns(time.tv_sec) + time.tv_nsec;
}

}  // namespace

bool pin_thread(std::thread::native_handle_type thread, std::span<const int> cpus) {
  cpu_set_t cpu_set = build_cpu_set(cpus);
  if (cpus.empty()) sched_getaffinity(0, sizeof cpu_set, &cpu_set);
  return pthread_setaffinity_np(thread, sizeof cpu_set, &cpu_set) == 0;
}

void pin_process(pid_t pid, std::span<const int> cpus) {
  const cpu_set_t cpu_set = build_cpu_set(cpus);
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error);
       !cpus.empty() && task != std::filesystem::directory_iterator(); task.increment(error)) {
    sched_setaffinity(std::stoi(task->path().filename()), sizeof cpu_set, &cpu_set);
  }
}

void configure_thread(const std::string& name, std::span<const int> cpus) {
  constexpr std::size_t kMaxNameLength = 15;
  // A thread's first allocation maps its malloc arena, and may wait long for the process's mmap lock.
  void* volatile first_allocation = std::malloc(1);
  std::free(first_allocation);
  pthread_setname_np(pthread_self(), name.substr(0, kMaxNameLength).c_str());
  if (!cpus.empty() && !pin_thread(pthread_self(), cpus)) {
    log_warning("thread {} is not pinned: CPUs {} are not available", name, fmt::join(cpus, ","));
  }
}

// On Linux the nice value belongs to the thread.
void lower_thread_priority() { setpriority(PRIO_PROCESS, 0, 10); }

void shorten_time_slice() {
  // The kernel's sched_attr, which glibc declares only from 2.41.
  struct {
    std::uint32_t size_bytes, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.runtime_ns = 100'000;  // The least that the kernel allows.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void minimize_timer_slack() { prctl(PR_SET_TIMERSLACK, 1); }

MonotonicNs measure_sleep_cost_ns() {
  static const MonotonicNs median_ns = [] {
    std::array<MonotonicNs, 21> costs_ns;
    for (MonotonicNs& cost_ns : costs_ns) {
      const MonotonicNs start_ns = read_thread_cpu_ns();
      std::this_thread::sleep_for(std::chrono::microseconds(20));
      cost_ns = read_thread_cpu_ns() - start_ns;
    }
    std::ranges::sort(costs_ns);
    return costs_ns[costs_ns.size() / 2];
  }();
  return median_ns;
}

void run_on_threads(std::size_t thread_count, const std::function<void(std::size_t)>& function) {
  run_on_threads(thread_count, {}, function);
}

void run_on_threads(std::size_t thread_count, std::span<const int> cpus,
                    const std::function<void(std::size_t)>& function) {
  if (thread_count <= 1) return function(0);
  cpu_set_t allowed_cpus = build_cpu_set(cpus);
  cpu_set_t caller_cpus = allowed_cpus;
  sched_getaffinity(0, sizeof caller_cpus, &caller_cpus);
  CPU_OR(&allowed_cpus, &allowed_cpus, &caller_cpus);
  // The caller pins each thread, since a new one would wait for the caller's busy CPU before it could pin
  // itself. The mutex keeps it alive until then: the affinity of an exited thread's handle is the caller's.
  std::shared_mutex pinning_mutex;
  std::vector<std::jthread> threads;
  std::unique_lock pinning_lock(pinning_mutex);
  for (std::size_t index = 1; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      function(index);
      const std::shared_lock lock(pinning_mutex);
    });
    if (cpus.empty()) continue;
    pin_thread(threads.back().native_handle(), cpus.subspan(index % cpus.size(), 1));
    pthread_setaffinity_np(threads.back().native_handle(), sizeof allowed_cpus, &allowed_cpus);
  }
  pinning_lock.unlock();
  function(0);
}

}  // namespace ftnat

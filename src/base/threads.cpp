#include "base/threads.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <vector>

namespace ftnat {

void configure_thread(const std::string& name, std::span<const int> cpus) {
  constexpr std::size_t kMaxNameLength = 15;
  pthread_setname_np(pthread_self(), name.substr(0, kMaxNameLength).c_str());
  if (cpus.empty()) return;
  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  if (sched_setaffinity(0, sizeof cpu_set, &cpu_set) != 0) {
    spdlog::warn("thread {} is not pinned: CPUs {} are not available", name, fmt::join(cpus, ","));
  }
}

void run_on_threads(std::size_t thread_count, const std::function<void(std::size_t)>& function) {
  std::vector<std::jthread> threads;
  for (std::size_t index = 1; index < thread_count; ++index) threads.emplace_back(function, index);
  function(0);
}

}  // namespace ftnat

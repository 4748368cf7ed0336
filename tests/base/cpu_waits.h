// Timeouts that do not count the measured time for which a contended host keeps a test from running.
#pragma once

#include <sched.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"

namespace ftnat {

// Covers the threads of this process and of its descendants, from its construction on.
class CpuWaitMeter {
 public:
  // The elapsed time, less the longest total of one thread's waits in a run queue, and then less the share
  // of the allowed CPUs' busy time that a hypervisor has withheld.
  [[nodiscard]] MonotonicNs measure_undisturbed_ns() const {
    const Sample end = read_sample();
    MonotonicNs max_wait_ns = 0;
    for (const auto& [thread, wait_ns] : end.thread_waits_ns) {
      const auto start = start_.thread_waits_ns.find(thread);
      max_wait_ns =
          std::max(max_wait_ns, start == start_.thread_waits_ns.end() ? wait_ns : wait_ns - start->second);
    }
    const MonotonicNs run_ns = std::max<MonotonicNs>(end.time_ns - start_.time_ns - max_wait_ns, 0);
    const std::int64_t busy_ticks = end.busy_ticks - start_.busy_ticks + 1;
    return run_ns * busy_ticks / (busy_ticks + end.steal_ticks - start_.steal_ticks);
  }

 private:
  struct Sample {
    MonotonicNs time_ns = 0;
    std::map<std::string, MonotonicNs> thread_waits_ns;  // By thread ID.
    std::int64_t busy_ticks = 0;
    std::int64_t steal_ticks = 0;
  };

  static void read_thread_waits(const std::string& pid, Sample& sample) {
    std::error_code error;  // The process may have ended.
    for (std::filesystem::directory_iterator task("/proc/" + pid + "/task", error), end; task != end;
         task.increment(error)) {
      std::int64_t run_ns = 0;
      std::int64_t wait_ns = 0;
      if (std::ifstream(task->path() / "schedstat") >> run_ns >> wait_ns)
        sample.thread_waits_ns[task->path().filename()] = MonotonicNs{wait_ns};
      std::ifstream children(task->path() / "children");
      for (std::string child_pid; children >> child_pid;) read_thread_waits(child_pid, sample);
    }
  }

  static Sample read_sample() {
    Sample sample{.time_ns = get_monotonic_ns()};
    read_thread_waits("self", sample);
    cpu_set_t allowed_cpus{};
    sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus);
    std::ifstream file("/proc/stat");
    for (std::string name; file >> name && name.starts_with("cpu"); std::getline(file, name)) {
      std::array<std::int64_t, 8> ticks{};
      for (std::int64_t& count : ticks) file >> count;
      if (name == "cpu" || !CPU_ISSET(std::stoi(name.substr(3)), &allowed_cpus)) continue;
      const auto [user, nice, system, idle, iowait, irq, softirq, steal] = ticks;
      sample.busy_ticks += user + nice + system + irq + softirq;
      sample.steal_ticks += steal;
    }
    return sample;
  }

  Sample start_ = read_sample();
};

// Passes after timeout_ns of undisturbed time. The caller polls it. The first tenth of timeout_ns counts in
// full, so that a short wait reads nothing from /proc.
class UndisturbedDeadline {
 public:
  explicit UndisturbedDeadline(MonotonicNs timeout_ns)
      : next_check_ns_(get_monotonic_ns() + timeout_ns / 10), remaining_ns_(timeout_ns - timeout_ns / 10) {}

  bool has_passed() {
    if (get_monotonic_ns() < next_check_ns_) return false;
    if (!meter_) {
      remaining_ns_ -= get_monotonic_ns() - next_check_ns_;
      meter_.emplace();
    }
    const MonotonicNs undisturbed_ns = meter_->measure_undisturbed_ns();
    next_check_ns_ = get_monotonic_ns() + remaining_ns_ - undisturbed_ns;
    return undisturbed_ns >= remaining_ns_;
  }

 private:
  MonotonicNs next_check_ns_;
  MonotonicNs remaining_ns_;  // At the creation of meter_.
  std::optional<CpuWaitMeter> meter_;
};

}  // namespace ftnat

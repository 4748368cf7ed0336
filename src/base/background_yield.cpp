#include "base/background_yield.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/clock.h"

namespace ftnat {
namespace {

constexpr MonotonicNs kBulkYieldIntervalNs = 25 * kMicrosecondNs;
// A longer yield gave the CPU to a thread that is not a bulk thread.
constexpr MonotonicNs kMaxUncontendedYieldNs = kMillisecondNs;
// Longer than one wait at nice 10, so that a thread tries at least two CPUs.
constexpr MonotonicNs kMinStarvationNs = 50 * kMillisecondNs;
// A thread that runs for this long between two waits does not starve.
constexpr MonotonicNs kMinRunNs = 5 * kMillisecondNs;
// A thread that starves takes the share that its priority gives it.
constexpr MonotonicNs kSuspensionNs = kSecondNs;

// The time that all threads have worked between two yields. Relaxed: it is a hint.
alignas(kCacheLineBytes) std::atomic<std::int64_t> total_progress_ns{0};

// The kernel balances busy CPUs only about twice a second.
void leave_current_cpu() {
  cpu_set_t allowed_cpus;
  if (sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus) != 0) return;
  cpu_set_t other_cpus = allowed_cpus;
  CPU_CLR(sched_getcpu(), &other_cpus);
  if (sched_setaffinity(0, sizeof other_cpus, &other_cpus) == 0)
    sched_setaffinity(0, sizeof allowed_cpus, &allowed_cpus);
}

}  // namespace

void yield_to_foreground() {
  thread_local MonotonicNs next_yield_ns = 0;
  thread_local StarvationDetector detector;
  const MonotonicNs start_ns = get_monotonic_ns();
  if (start_ns < next_yield_ns) return;
  const std::int64_t work_ns =
      std::min(start_ns - next_yield_ns + kBulkYieldIntervalNs, kMaxUncontendedYieldNs).get_value();
  const std::int64_t start_progress_ns =
      total_progress_ns.fetch_add(work_ns, std::memory_order_relaxed) + work_ns;
  const int cpu = sched_getcpu();
  // Not sched_yield(), which the simulator takes for a wait for another task.
  syscall(SYS_sched_yield);
  MonotonicNs end_ns = get_monotonic_ns();
  next_yield_ns = end_ns + kBulkYieldIntervalNs;
  if (end_ns - start_ns <= kMaxUncontendedYieldNs) return;
  if (sched_getcpu() == cpu) leave_current_cpu();
  end_ns = get_monotonic_ns();
  const MonotonicNs progress_ns{total_progress_ns.load(std::memory_order_relaxed) - start_progress_ns};
  next_yield_ns = end_ns + (detector.record_wait(start_ns, end_ns, progress_ns) ? kSuspensionNs : 0);
}

bool StarvationDetector::record_wait(MonotonicNs start_ns, MonotonicNs end_ns, MonotonicNs progress_ns) {
  if (start_ns - std::exchange(last_end_ns_, end_ns) >= kMinRunNs) wait_ns_ = progress_ns_ = 0;
  wait_ns_ += end_ns - start_ns;
  progress_ns_ += progress_ns;
  if (wait_ns_ < kMinStarvationNs) return false;
  const bool is_starving = 2 * progress_ns_ < wait_ns_;
  wait_ns_ = progress_ns_ = 0;
  return is_starving;
}

}  // namespace ftnat

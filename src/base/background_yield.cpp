#include "base/background_yield.h"

#include <sched.h>

#include <atomic>
#include <utility>

#include "base/clock.h"

namespace ftnat {
namespace {

constexpr MonotonicNs kYieldIntervalNs = 25 * kMicrosecondNs;
// A longer yield gave the CPU to a thread that is not a bulk thread.
constexpr MonotonicNs kMaxUncontendedYieldNs = kMillisecondNs;
// Longer than one wait at nice 10, so that a thread tries at least two CPUs.
constexpr MonotonicNs kMinStarvationNs = 50 * kMillisecondNs;
// A thread that runs for this long between two waits does not starve.
constexpr MonotonicNs kMinRunNs = 5 * kMillisecondNs;
// While they starve, the threads take the share that their priority gives them.
constexpr MonotonicNs kSuspensionNs = 2 * kSecondNs;

// Relaxed: both are hints.
alignas(kCacheLineBytes) std::atomic<std::uint64_t> yield_count{0};
alignas(kCacheLineBytes) std::atomic<MonotonicNs> suspension_end_ns{0};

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
  if (start_ns < next_yield_ns || start_ns < suspension_end_ns.load(std::memory_order_relaxed)) return;
  const int cpu = sched_getcpu();
  const std::uint64_t start_count = yield_count.fetch_add(1, std::memory_order_relaxed);
  sched_yield();
  MonotonicNs end_ns = get_monotonic_ns();
  next_yield_ns = end_ns + kYieldIntervalNs;
  if (end_ns - start_ns <= kMaxUncontendedYieldNs) return;
  if (sched_getcpu() == cpu) leave_current_cpu();
  end_ns = get_monotonic_ns();
  const std::uint64_t other_count = yield_count.load(std::memory_order_relaxed) - start_count;
  if (detector.record_wait(start_ns, end_ns, kYieldIntervalNs * other_count))
    suspension_end_ns.store(end_ns + kSuspensionNs, std::memory_order_relaxed);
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

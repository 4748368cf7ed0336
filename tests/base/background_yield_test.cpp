#include "base/background_yield.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/threads.h"

namespace ftnat {
namespace {

constexpr MonotonicNs kWaitNs = 30 * kMillisecondNs;

TEST(StarvationDetector, ReportsConsecutiveWaitsWithoutProgress) {
  StarvationDetector detector;
  EXPECT_FALSE(detector.record_wait(kSecondNs, kSecondNs + kWaitNs, 0));
  EXPECT_TRUE(detector.record_wait(kSecondNs + kWaitNs, kSecondNs + 2 * kWaitNs, kMillisecondNs));
  EXPECT_FALSE(detector.record_wait(kSecondNs + 2 * kWaitNs, kSecondNs + 3 * kWaitNs, 0));
}

TEST(StarvationDetector, IgnoresWaitsWhileAnotherThreadWorks) {
  StarvationDetector detector;
  for (MonotonicNs start_ns = kSecondNs; start_ns < 2 * kSecondNs; start_ns += kWaitNs)
    EXPECT_FALSE(detector.record_wait(start_ns, start_ns + kWaitNs, kWaitNs));
}

TEST(StarvationDetector, IgnoresWaitsBetweenWhichTheThreadRuns) {
  StarvationDetector detector;
  for (MonotonicNs start_ns = kSecondNs; start_ns < 2 * kSecondNs; start_ns += 2 * kWaitNs)
    EXPECT_FALSE(detector.record_wait(start_ns, start_ns + kWaitNs, 0));
}

// The bulk thread shares two CPUs with a spinning thread each, so its yields are slow and it changes its CPU.
TEST(YieldToForeground, KeepsTheAffinityOnBusyCpus) {
  cpu_set_t allowed_cpus;
  ASSERT_EQ(sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus), 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE && cpus.size() < 2; ++cpu) {
    if (CPU_ISSET(cpu, &allowed_cpus)) cpus.push_back(cpu);
  }
  std::vector<std::jthread> spinning_threads;
  spinning_threads.reserve(cpus.size());
  for (const int cpu : cpus) {
    spinning_threads.emplace_back([cpu](const std::stop_token& stop_token) {
      configure_thread("spin", {&cpu, 1});
      while (!stop_token.stop_requested()) _mm_pause();
    });
  }
  const std::jthread bulk_thread([&] {
    configure_thread("bulk", cpus);
    for (const MonotonicNs end_ns = get_monotonic_ns() + 100 * kMillisecondNs; get_monotonic_ns() < end_ns;)
      yield_to_foreground();
    cpu_set_t final_cpus;
    ASSERT_EQ(sched_getaffinity(0, sizeof final_cpus, &final_cpus), 0);
    EXPECT_EQ(CPU_COUNT(&final_cpus), std::ssize(cpus));
  });
}

}  // namespace
}  // namespace ftnat

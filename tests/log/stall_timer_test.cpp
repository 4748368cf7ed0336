#include "log/stall_timer.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/clock.h"
#include "base/memory.h"

namespace ftnat::log {
namespace {

constexpr MonotonicNs kLongScopeNs = 2 * kMillisecondNs;

// To the timer, this is the same as a preemption.
void run_busy_loop() {
  for (const MonotonicNs end_ns = get_monotonic_ns() + kLongScopeNs; get_monotonic_ns() < end_ns;) {
  }
}

template <class Function>
MonotonicNs time_scopes(int scope_count, Function function) {
  StallTimer::take_total_ns();
  for (int index = 0; index < scope_count; ++index) {
    const StallTimer timer;
    function();
  }
  return StallTimer::take_total_ns();
}

TEST(StallTimer, CountsAllOfEachScopeThatBlocks) {
  EXPECT_GE(
      time_scopes(3, [] { std::this_thread::sleep_for(std::chrono::nanoseconds(kLongScopeNs.get_value())); }),
      3 * kLongScopeNs);
  EXPECT_EQ(StallTimer::take_total_ns(), 0);
}

TEST(StallTimer, CountsAllOfAScopeWithAPageFault) {
  const MemoryRegion region(1);
  const auto touch_page = [&] {
    region.data()[0] = 1;
    run_busy_loop();
  };
  EXPECT_GE(time_scopes(1, touch_page), kLongScopeNs);
}

TEST(StallTimer, LimitsAScopeThatNeitherFaultsNorBlocks) {
  // The first scopes fault in their code, and the kernel may unmap a page at any time.
  MonotonicNs minimum_ns = kLongScopeNs;
  for (int index = 0; index < 10; ++index) minimum_ns = std::min(minimum_ns, time_scopes(1, run_busy_loop));
  EXPECT_EQ(minimum_ns, StallTimer::kMaxRunningNs);
}

}  // namespace
}  // namespace ftnat::log

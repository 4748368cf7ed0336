#include "base/poll_timer.h"

#include <gtest/gtest.h>

namespace ftnat {
namespace {

// The timeout that the kernel has, rounded up.
std::int64_t get_timeout_s(const PollTimer& timer) {
  itimerspec setting{};
  check_system_call(timerfd_gettime(timer.create_poll_entry().fd, &setting), "timerfd_gettime");
  return (setting.it_value.tv_sec / 1000 + 1) * 1000;
}

TEST(PollTimerTest, KeepsRunningUnlessItWouldBeLateOrFarTooEarly) {
  PollTimer timer;
  timer.arm(kSecondNs, 4000 * kSecondNs);
  timer.arm(kSecondNs, 6000 * kSecondNs);
  EXPECT_EQ(get_timeout_s(timer), 4000);
  timer.arm(kSecondNs, 9000 * kSecondNs);
  EXPECT_EQ(get_timeout_s(timer), 9000);
  timer.arm(kSecondNs, 8000 * kSecondNs);
  EXPECT_EQ(get_timeout_s(timer), 8000);
}

// The caller's clock can be slower than the timer's.
TEST(PollTimerTest, StartsAgainAfterItHasFiredEarly) {
  PollTimer timer;
  timer.arm(5000 * kSecondNs, kMillisecondNs);
  pollfd entry = timer.create_poll_entry();
  ASSERT_EQ(poll(&entry, 1, -1), 1);
  timer.handle_events(entry);
  timer.arm(1000 * kSecondNs, 5000 * kSecondNs);
  EXPECT_EQ(get_timeout_s(timer), 5000);
}

}  // namespace
}  // namespace ftnat

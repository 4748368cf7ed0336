#include "base/futex_condition.h"

#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "tests/base/test_support.h"

namespace ftnat {
namespace {

std::atomic<bool> is_waiter_stalled = false;

TEST(FutexCondition, AStalledWaiterBlocksNoNotification) {
  FutexCondition condition;
  std::mutex mutex;
  bool is_finished = false;
  int check_count = 0;
  const auto wait_for_finish = [&] {
    std::unique_lock lock(mutex);
    condition.wait(lock, [&] { return ++check_count, is_finished; });
  };
  const auto wait_for_checks = [&](int count) {
    return wait_until([&] {
      const std::lock_guard guard(mutex);
      return check_count >= count;
    });
  };
  std::jthread stalled_waiter(wait_for_finish);
  const std::jthread other_waiter(wait_for_finish);
  EXPECT_TRUE(wait_for_checks(2));
  is_waiter_stalled = true;
  std::signal(SIGSYS, [](int /*signal*/) {  // ThreadSanitizer defers most other signals.
    while (is_waiter_stalled) std::this_thread::yield();
  });
  pthread_kill(stalled_waiter.native_handle(), SIGSYS);
  const std::future<void> notifications = std::async(std::launch::async, [&] {
    for (int count = 3; count < 7; ++count) {
      condition.notify_all();
      EXPECT_TRUE(wait_for_checks(count));
    }
  });
  EXPECT_EQ(notifications.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  is_waiter_stalled = false;
  notifications.wait();
  const std::lock_guard guard(mutex);
  is_finished = true;
  condition.notify_all();
}

}  // namespace
}  // namespace ftnat

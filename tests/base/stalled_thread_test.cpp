// A thread that stalls at any instruction must block no other thread, or else be detected.
#include <gtest/gtest.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/event.h"
#include "base/watched_mutex.h"

namespace ftnat {
namespace {

std::atomic<bool> is_stall_requested = false;
std::atomic<bool> is_in_stall = false;

// Returns whether function() ends while `thread` is stalled.
bool run_during_stall(pthread_t thread, const std::function<void()>& function) {
  std::signal(SIGSYS, [](int /*signal*/) {  // ThreadSanitizer defers most other signals.
    is_in_stall = true;
    while (is_stall_requested) std::this_thread::yield();
    is_in_stall = false;
  });
  is_stall_requested = true;
  std::future<void> result = std::async(std::launch::async, [&] {
    pthread_kill(thread, SIGSYS);
    while (!is_in_stall) std::this_thread::yield();
    function();
  });
  const bool has_ended = result.wait_for(std::chrono::seconds(20)) == std::future_status::ready;
  is_stall_requested = false;
  result.get();
  while (is_in_stall) std::this_thread::yield();
  return has_ended;
}

TEST(StalledThread, AWaiterNeverBlocksTheSignalOfItsEvent) {
#ifdef __has_feature
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "ThreadSanitizer implements atomic operations with locks";
#endif
#endif
  Event event;
  std::atomic<int> wait_count = 0;
  std::jthread waiter([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++wait_count) {
      event.signal();
      event.wait_for(std::chrono::seconds(1));
    }
  });
  for (int round = 0; round < 30; ++round) {
    for (const int count = wait_count; wait_count == count;) std::this_thread::yield();
    ASSERT_TRUE(run_during_stall(waiter.native_handle(), [&] { event.signal(); }));
  }
}

TEST(Event, LosesNoSignalAndTimesOutWithoutOne) {
  constexpr int kRoundCount = 2000;
  Event request;
  Event reply;
  const std::jthread server([&] {
    for (int round = 0; round < kRoundCount && request.wait_for(std::chrono::seconds(20)); ++round)
      reply.signal();
  });
  for (int round = 0; round < kRoundCount; ++round) {
    request.signal();
    ASSERT_TRUE(reply.wait_for(std::chrono::hours(1)));
  }
  EXPECT_FALSE(reply.wait_for(std::chrono::microseconds(100)));
}

TEST(StalledThread, TheHolderOfAWatchedMutexIsDetected) {
  constexpr MonotonicNs kIntervalNs = WatchedMutex::kProbeIntervalNs;
  static MonotonicNs now_ns = 0;
  const auto measure_after = [](MonotonicNs delay_ns) {
    return std::async(std::launch::async, WatchedMutex::measure_stall_ns, now_ns += delay_ns).get();
  };
  WatchedMutex mutex;
  std::unique_lock lock(mutex);
  EXPECT_EQ(measure_after(kIntervalNs), 0);
  EXPECT_EQ(measure_after(kIntervalNs), kIntervalNs);
  EXPECT_EQ(measure_after(kIntervalNs / 2), kIntervalNs);
  EXPECT_EQ(measure_after(10 * kSecondNs), 2 * kIntervalNs);  // After a pause of the process.
  lock.unlock();
  EXPECT_EQ(measure_after(kIntervalNs), 0);
}

}  // namespace
}  // namespace ftnat

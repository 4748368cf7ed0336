// A condition variable whose notification never waits. glibc's waits until the threads that it has woken
// earlier have run, so one stalled waiter blocks whoever notifies another.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <climits>
#include <mutex>

namespace ftnat {

// Its functions are those of std::condition_variable.
class FutexCondition {
 public:
  void notify_all() {
    ++sequence_;
    syscall(SYS_futex, &sequence_, FUTEX_WAKE_PRIVATE, INT_MAX);
  }

  template <class Predicate>
  bool wait_for(std::unique_lock<std::mutex>& lock, std::chrono::nanoseconds timeout, Predicate is_ready) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (!is_ready()) {
      const std::int64_t remaining_ns =
          std::chrono::nanoseconds(deadline - std::chrono::steady_clock::now()).count();
      if (remaining_ns <= 0) return false;
      const timespec remaining{remaining_ns / std::nano::den, remaining_ns % std::nano::den};
      const std::uint32_t sequence = sequence_;
      lock.unlock();
      syscall(SYS_futex, &sequence_, FUTEX_WAIT_PRIVATE, sequence, &remaining);
      lock.lock();
    }
    return true;
  }

  template <class Predicate>
  void wait(std::unique_lock<std::mutex>& lock, Predicate is_ready) {
    while (!wait_for(lock, std::chrono::hours(1), is_ready)) {
    }
  }

 private:
  std::atomic<std::uint32_t> sequence_{0};
};

}  // namespace ftnat

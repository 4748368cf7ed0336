// A condition variable whose notification never waits. glibc's waits until the threads that it has woken
// earlier have run, so one stalled waiter blocks whoever notifies another.
#pragma once

#include <mutex>
#include <stop_token>

#include "base/futex.h"

namespace ftnat {

// Its functions are those of std::condition_variable_any.
class FutexCondition {
 public:
  void notify_all() {
    ++sequence_;
    wake_futex(sequence_);
  }

  template <class Lock, class Predicate>
  bool wait_for(Lock& lock, std::chrono::nanoseconds timeout, Predicate is_ready) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    // The sequence is read before the predicate, since a stop request notifies without the lock.
    for (std::uint32_t sequence = sequence_; !is_ready(); sequence = sequence_) {
      if (std::chrono::steady_clock::now() >= deadline) return false;
      lock.unlock();
      wait_on_futex(sequence_, sequence, deadline);
      lock.lock();
    }
    return true;
  }

  template <class Lock, class Predicate>
  bool wait_for(Lock& lock, const std::stop_token& stop_token, std::chrono::nanoseconds timeout,
                Predicate is_ready) {
    const std::stop_callback on_stop(stop_token, [this] { notify_all(); });
    return wait_for(lock, timeout, [&] { return stop_token.stop_requested() || is_ready(); }) && is_ready();
  }

  template <class Lock, class Predicate>
  void wait(Lock& lock, Predicate is_ready) {
    while (!wait_for(lock, std::chrono::hours(1), is_ready)) {
    }
  }

 private:
  std::atomic<std::uint32_t> sequence_{0};
};

}  // namespace ftnat

#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <utility>

namespace ftnat {

// Wakes one waiting thread. A signal with no waiter ends the next wait at once.
class Event {
 public:
  void signal() {
    {
      const std::lock_guard guard(mutex_);
      is_signaled_ = true;
    }
    condition_.notify_one();
  }
  // Returns whether there was a signal.
  bool wait_for(std::chrono::microseconds timeout) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, timeout, [this] { return is_signaled_.load(); });
    return take_signal();
  }
  // The same without waiting.
  bool take_signal() { return is_signaled_ && is_signaled_.exchange(false); }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  // Set under mutex_. Sequentially consistent: whoever takes the signal sees what preceded it.
  std::atomic<bool> is_signaled_{false};
};

}  // namespace ftnat

#pragma once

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
    condition_.wait_for(lock, timeout, [this] { return is_signaled_; });
    return std::exchange(is_signaled_, false);
  }
  // The same without waiting.
  bool take_signal() {
    const std::lock_guard guard(mutex_);
    return std::exchange(is_signaled_, false);
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_signaled_ = false;
};

}  // namespace ftnat

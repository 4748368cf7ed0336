#pragma once

#include <atomic>
#include <mutex>

namespace ftnat::replica {

// A mutex that a task holds for each of its steps. std::mutex is not fair, so a task that always has work
// must check has_waiters() and delay its next step.
class StepMutex {
 public:
  void lock() {
    ++waiter_count_;
    mutex_.lock();
    --waiter_count_;
  }
  bool try_lock() { return mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }
  [[nodiscard]] bool has_waiters() const { return waiter_count_ > 0; }

 private:
  std::mutex mutex_;
  std::atomic<int> waiter_count_{0};
};

}  // namespace ftnat::replica

#pragma once

#include "base/futex.h"

namespace ftnat {

// Wakes one waiting thread. A signal with no waiter ends the next wait at once. It has no lock, so a thread
// that stalls in any of its functions blocks no other.
class Event {
 public:
  void signal() {
    if (state_.exchange(kSignaled) == kAwaited) wake_futex(state_);
  }
  // Returns whether there was a signal.
  bool wait_for(std::chrono::microseconds timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (!take_signal()) {
      std::uint32_t expected = kClear;
      state_.compare_exchange_strong(expected, kAwaited);
      if (!wait_on_futex(state_, kAwaited, deadline)) return state_.exchange(kClear) == kSignaled;
    }
    return true;
  }
  // The same without waiting.
  bool take_signal() { return state_ == kSignaled && state_.exchange(kClear) == kSignaled; }

 private:
  static constexpr std::uint32_t kClear = 0;
  static constexpr std::uint32_t kAwaited = 1;
  static constexpr std::uint32_t kSignaled = 2;

  // Sequentially consistent: whoever takes the signal sees what preceded it.
  std::atomic<std::uint32_t> state_{kClear};
};

}  // namespace ftnat

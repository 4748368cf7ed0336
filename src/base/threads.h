// Thread helpers: naming, affinity, spinning and fork-join.
#pragma once

#include <emmintrin.h>

#include <atomic>
#include <functional>
#include <span>
#include <string>
#include <thread>

namespace ftnat {

// Names the calling thread and restricts it to `cpus`. An empty list leaves its affinity alone.
void configure_thread(const std::string& name, std::span<const int> cpus);

// Calls function(0) to function(thread_count - 1), each on its own thread, the first on the caller's.
void run_on_threads(std::size_t thread_count, const std::function<void(std::size_t)>& function);

// One wait loop's state: spins at first, then yields, so that a preempted thread on this CPU can finish.
class SpinWait {
 public:
  void pause() {
    if (++spin_count_ < kSpinLimit) {
      _mm_pause();
    } else {
      std::this_thread::yield();
    }
  }

 private:
  static constexpr unsigned kSpinLimit = 256;
  unsigned spin_count_ = 0;
};

// A lock for critical sections of under a microsecond. All-zero bytes are the unlocked state.
class SpinLock {
 public:
  // Acquire and release order the protected data.
  bool try_lock() { return !is_locked_.exchange(true, std::memory_order_acquire); }
  void unlock() { is_locked_.store(false, std::memory_order_release); }
  void lock() {
    SpinWait wait;
    while (!try_lock()) {
      // Relaxed: only a hint for when to try again.
      while (is_locked_.load(std::memory_order_relaxed)) wait.pause();
    }
  }

 private:
  std::atomic<bool> is_locked_{false};
};

// A statistic with one writing thread and any number of readers. Relaxed: it orders nothing.
class Counter {
 public:
  void add(std::uint64_t amount = 1) { set(get() + amount); }
  void set(std::uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_{0};
};

}  // namespace ftnat

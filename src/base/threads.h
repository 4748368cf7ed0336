// Thread helpers: naming, affinity, spinning and fork-join.
#pragma once

#include <emmintrin.h>

#include <atomic>
#include <functional>
#include <span>
#include <string>
#include <thread>

#include "base/types.h"

// States which mutex protects a member. It is not checked: libstdc++'s mutexes have no thread-safety
// attributes.
#define GUARDED_BY(mutex)

namespace ftnat {

// Restricts `thread` to `cpus`, or to the caller's if the list is empty. Returns false if none is available.
bool pin_thread(std::thread::native_handle_type thread, std::span<const int> cpus);

// Names the calling thread and restricts it to `cpus`. An empty list leaves its affinity alone.
void configure_thread(const std::string& name, std::span<const int> cpus);

// Restricts every thread of a process to `cpus`. Does nothing if the list is empty or the process has ended.
void pin_process(pid_t pid, std::span<const int> cpus);

// Lets other threads on the same CPUs run before the calling one.
void lower_thread_priority();

// Lets the calling thread run as soon as it wakes, instead of after another thread's time slice. Its share of
// a CPU stays the same. Linux before 6.12 ignores it.
void shorten_time_slice();

// Makes the calling thread's timeouts end on time. By default the kernel may add 50 us to each.
void minimize_timer_slack();

// The CPU time that one short sleep costs on this machine: about 4 us, but over 30 us in some virtual
// machines. The first call measures it, in a few milliseconds.
MonotonicNs measure_sleep_cost_ns();

// Calls function(0) to function(thread_count - 1), each on its own thread, the first on the caller's.
void run_on_threads(std::size_t thread_count, const std::function<void(std::size_t)>& function);
// The same, but each new thread starts on one of `cpus`, if there are any. If that CPU is busy, the kernel
// may move it to another of them, or to one of the caller's.
void run_on_threads(std::size_t thread_count, std::span<const int> cpus,
                    const std::function<void(std::size_t)>& function);

// One wait loop's state: spins at first, then yields, so that a preempted thread on this CPU can finish.
class SpinWait {
 public:
  // If it is not null, the flag is set while the calling thread yields in a wait loop.
  static inline thread_local std::atomic<bool>* waiting_flag = nullptr;

  ~SpinWait() {
    if (spin_count_ == kSpinLimit && waiting_flag != nullptr) *waiting_flag = false;
  }
  void pause() {
    if (spin_count_ < kSpinLimit) {
      ++spin_count_;
      _mm_pause();
    } else {
      if (waiting_flag != nullptr) *waiting_flag = true;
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

// A value with one writer at a time, which other threads read as a statistic or a hint. Relaxed: it orders
// nothing.
template <class Value>
class Relaxed {
 public:
  void add(Value amount = 1) { set(get() + amount); }
  void subtract(Value amount = 1) { set(get() - amount); }
  void set(Value value) { value_.store(value, std::memory_order_relaxed); }
  [[nodiscard]] Value get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<Value> value_{};
};

using Counter = Relaxed<std::uint64_t>;

}  // namespace ftnat

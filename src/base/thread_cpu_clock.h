// The CPU time of one thread, which other threads read to tell a slow thread from a blocked one.
#pragma once

#include <pthread.h>

#include <atomic>
#include <ctime>

#include "base/threads.h"
#include "base/types.h"

namespace ftnat {

class ThreadCpuClock {
 public:
  // This clock must outlive the thread.
  void bind_calling_thread() {
    SpinWait::waiting_flag = &is_waiting_;
    clockid_t clock = 0;
    if (pthread_getcpuclockid(pthread_self(), &clock) == 0) clock_ = clock;
  }
  // For a wait loop without a SpinWait.
  static void set_caller_waiting(bool is_waiting) {
    if (SpinWait::waiting_flag != nullptr) *SpinWait::waiting_flag = is_waiting;
  }
  // 0 while the thread waits in a SpinWait, which is no work, and after it has exited. Until a thread is
  // bound, the monotonic time.
  [[nodiscard]] MonotonicNs read_ns() const {
    if (is_waiting_) return 0;
    timespec time{};
    clock_gettime(clock_, &time);
    return convert_s_to_ns(time.tv_sec) + time.tv_nsec;
  }

 private:
  std::atomic<clockid_t> clock_{CLOCK_MONOTONIC};
  std::atomic<bool> is_waiting_{false};
};

}  // namespace ftnat

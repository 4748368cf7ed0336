// The CPU time of one thread, which other threads read to tell a slow thread from a blocked one.
#pragma once

#include <pthread.h>

#include <atomic>
#include <ctime>

#include "base/types.h"

namespace ftnat {

class ThreadCpuClock {
 public:
  void bind_calling_thread() {
    clockid_t clock = 0;
    if (pthread_getcpuclockid(pthread_self(), &clock) == 0) clock_ = clock;
  }
  // 0 after the thread has exited. Until a thread is bound, the monotonic time.
  [[nodiscard]] MonotonicNs read_ns() const {
    timespec time{};
    clock_gettime(clock_, &time);
    return convert_s_to_ns(time.tv_sec) + time.tv_nsec;
  }

 private:
  std::atomic<clockid_t> clock_{CLOCK_MONOTONIC};
};

}  // namespace ftnat

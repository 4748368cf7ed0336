// futex(2) for the threads of one process.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <climits>

namespace ftnat {

// Never waits for another thread.
inline void wake_futex(std::atomic<std::uint32_t>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, INT_MAX);
}

// Sleeps while `word` equals `expected`, and may return early. Returns false if `deadline` had passed.
inline bool wait_on_futex(std::atomic<std::uint32_t>& word, std::uint32_t expected,
                          std::chrono::steady_clock::time_point deadline) {
  const std::int64_t remaining_ns =
      std::chrono::nanoseconds(deadline - std::chrono::steady_clock::now()).count();
  if (remaining_ns <= 0) return false;
  const timespec remaining{remaining_ns / std::nano::den, remaining_ns % std::nano::den};
  syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, expected, &remaining);
  return true;
}

}  // namespace ftnat

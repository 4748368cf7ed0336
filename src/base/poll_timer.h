#pragma once

#include <poll.h>
#include <sys/timerfd.h>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/types.h"

namespace ftnat {

// The timeout of a thread that waits for descriptors thousands of times a second. A timeout of poll()
// programs the CPU's timer twice for each wait, which in a virtual machine can be a third of the wait's cost.
// This timer keeps running from one wait to the next, so a wait may end early.
class PollTimer {
 public:
  // Makes the entry readable after timeout_ns, which is positive, or after as little as half of it.
  void arm(MonotonicNs now_ns, MonotonicNs timeout_ns) {
    const MonotonicNs remaining_ns = deadline_ns_ - now_ns;
    if (remaining_ns <= timeout_ns + kToleranceNs && remaining_ns > timeout_ns / 2) return;
    deadline_ns_ = now_ns + timeout_ns;
    const itimerspec setting{.it_value = {timeout_ns / kSecondNs, (timeout_ns % kSecondNs).get_value()}};
    check_system_call(timerfd_settime(timer_.get(), 0, &setting, nullptr), "timerfd_settime");
  }
  [[nodiscard]] pollfd create_poll_entry() const { return {timer_.get(), POLLIN, 0}; }
  // `entry` is from create_poll_entry(), after the wait.
  void handle_events(const pollfd& entry) {
    if (entry.revents != 0) deadline_ns_ = 0;
  }

 private:
  static constexpr MonotonicNs kToleranceNs = 2 * kMicrosecondNs;  // Callers round their timeouts.

  const FileDescriptor timer_{
      check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")};
  MonotonicNs deadline_ns_ = 0;
};

}  // namespace ftnat

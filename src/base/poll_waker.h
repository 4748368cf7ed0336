#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <optional>

#include "base/errors.h"
#include "base/socket.h"

namespace ftnat {

// Lets other threads end one thread's wait for descriptors. It makes no system call unless that thread waits.
class alignas(kCacheLineBytes) PollWaker {
 public:
  // Ends the running wait(), or else the next one.
  void wake() {
    if (!is_woken_.exchange(true) && is_sleeping_) eventfd_write(event_.get(), 1);
  }

  [[nodiscard]] pollfd create_poll_entry() const { return {event_.get(), POLLIN, 0}; }

  // The last of `descriptors` is from create_poll_entry(). Without timeout_ns, one of them is a timer.
  void wait(std::span<pollfd> descriptors, std::optional<MonotonicNs> timeout_ns) {
    is_sleeping_ = true;
    if (is_woken_) timeout_ns = MonotonicNs{0};
    if (timeout_ns) {
      wait_for_events(descriptors, *timeout_ns);
    } else {
      poll(descriptors.data(), descriptors.size(), -1);
    }
    is_sleeping_ = false;
    is_woken_.exchange(false);  // Reads the waker's write, so that the caller sees the announced work.
    eventfd_t count = 0;
    if (descriptors.back().revents != 0) eventfd_read(event_.get(), &count);
  }

 private:
  const FileDescriptor event_{check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")};
  // Sequentially consistent: either wait() sees is_woken_, or wake() sees is_sleeping_.
  std::atomic<bool> is_woken_{false};
  std::atomic<bool> is_sleeping_{false};
};

}  // namespace ftnat

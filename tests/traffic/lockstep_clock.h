// In this test program, get_monotonic_ns() stops while the host keeps one of its polling threads from
// running. The generator and the mock NAT then keep their schedule on a contended host too.
//
// A polling thread is any thread other than the main one, from its first reading of the clock to its end.
// Once the clock is 5 ms ahead of a polling thread's last reading, each reading adds only 1 ns.
#pragma once

#include <chrono>

#include "base/clock.h"

namespace ftnat::bench {

// Makes the calling thread a polling thread for the lifetime of this object.
class PollingScope {
 public:
  PollingScope();
  PollingScope(const PollingScope&) = delete;
  PollingScope& operator=(const PollingScope&) = delete;
  ~PollingScope();
};

// Returns once get_monotonic_ns() has advanced by `duration`.
void poll_clock_for(std::chrono::milliseconds duration);

}  // namespace ftnat::bench

#pragma once

#include "base/clock.h"

namespace ftnat {

// A clock that moves only when the test sets it.
struct ManualClock : Clock {
  [[nodiscard]] MonotonicNs get_monotonic_ns() const override { return now_ns; }
  [[nodiscard]] std::int64_t get_wall_time_ms() const override { return now_ns / 1'000'000; }

  MonotonicNs now_ns = 1'000'000'000;
};

}  // namespace ftnat

#pragma once

#include "base/clock.h"

namespace ftnat {

// A clock that moves only when the test sets it.
struct ManualClock : Clock {
  [[nodiscard]] MonotonicNs get_monotonic_ns() const override { return now_ns; }
  [[nodiscard]] WallTimeMs get_wall_time_ms() const override {
    return WallTimeMs{convert_to_whole_ms(now_ns)};
  }

  MonotonicNs now_ns = kSecondNs;
};

}  // namespace ftnat

// The machine's clocks. State machines take time as a parameter and never include this header.
#pragma once

#include <chrono>
#include <ctime>

#include "base/types.h"

namespace ftnat {

// CLOCK_MONOTONIC_RAW, since leases need a rate within 1% and a time daemon slews CLOCK_MONOTONIC by up to
// 8%.
inline MonotonicNs get_monotonic_ns() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return convert_s_to_ns(time.tv_sec) + time.tv_nsec;
}

// Milliseconds since 1970-01-01 UTC. May jump; only audit records use it.
inline WallTimeMs get_wall_time_ms() {
  const auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  return WallTimeMs{std::chrono::duration_cast<std::chrono::milliseconds>(elapsed).count()};
}

// The clocks of one node. A Task that must read the time again in the middle of a step is given one.
class Clock {
 public:
  virtual ~Clock() = default;
  [[nodiscard]] virtual MonotonicNs get_monotonic_ns() const = 0;
  [[nodiscard]] virtual WallTimeMs get_wall_time_ms() const = 0;
};

class SystemClock : public Clock {
 public:
  [[nodiscard]] MonotonicNs get_monotonic_ns() const override { return ftnat::get_monotonic_ns(); }
  [[nodiscard]] WallTimeMs get_wall_time_ms() const override { return ftnat::get_wall_time_ms(); }
};

inline const SystemClock kSystemClock;

}  // namespace ftnat

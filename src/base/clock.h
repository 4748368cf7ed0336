// The machine's clocks. State machines take time as a parameter and never include this header.
#pragma once

#include <chrono>

#include "base/types.h"

namespace ftnat {

inline MonotonicNs get_monotonic_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Milliseconds since 1970-01-01 UTC. May jump; only audit records use it.
inline std::int64_t get_wall_time_ms() {
  const auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(elapsed).count();
}

}  // namespace ftnat

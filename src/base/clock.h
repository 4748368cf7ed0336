// The machine's clocks. State machines take time as a parameter and never include this header.
#pragma once

#include <atomic>
#include <chrono>

#include "base/types.h"

namespace ftnat {

inline MonotonicNs get_monotonic_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Added to this process's wall time. Fault injection sets it before any thread starts.
inline const std::atomic<std::int64_t>* injected_wall_offset_ms = nullptr;

// Milliseconds since 1970-01-01 UTC. May jump; only audit records use it.
inline std::int64_t get_wall_time_ms() {
  const auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(elapsed).count() +
         (injected_wall_offset_ms != nullptr ? injected_wall_offset_ms->load() : 0);
}

// The clocks of one node. A Task that must read the time again in the middle of a step is given one.
class Clock {
 public:
  virtual ~Clock() = default;
  [[nodiscard]] virtual MonotonicNs get_monotonic_ns() const = 0;
  [[nodiscard]] virtual std::int64_t get_wall_time_ms() const = 0;
};

class SystemClock : public Clock {
 public:
  [[nodiscard]] MonotonicNs get_monotonic_ns() const override { return ftnat::get_monotonic_ns(); }
  [[nodiscard]] std::int64_t get_wall_time_ms() const override { return ftnat::get_wall_time_ms(); }
};

}  // namespace ftnat

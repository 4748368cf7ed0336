#pragma once

#include <atomic>

#include "base/clock.h"

namespace ftnat::bench {

// A clock whose wall time is ahead of the machine's by offset_ms, which another process may change.
class OffsetClock final : public SystemClock {
 public:
  explicit OffsetClock(const std::atomic<std::int64_t>& offset_ms) : offset_ms_(offset_ms) {}

  [[nodiscard]] WallTimeMs get_wall_time_ms() const override {
    return SystemClock::get_wall_time_ms() + offset_ms_.load();
  }

 private:
  const std::atomic<std::int64_t>& offset_ms_;
};

}  // namespace ftnat::bench

// Wall times as text. In memory they are milliseconds since 1970-01-01 UTC.
#pragma once

#include <cstdint>
#include <string>

#include "base/types.h"

namespace ftnat::audit {

// Both ends are included.
struct WallTimeRange {
  WallTimeMs first_ms = 0;
  WallTimeMs last_ms = 0;

  [[nodiscard]] bool overlaps(const WallTimeRange& other) const {
    return first_ms <= other.last_ms && other.first_ms <= last_ms;
  }
  [[nodiscard]] bool contains(const WallTimeRange& other) const {
    return first_ms <= other.first_ms && other.last_ms <= last_ms;
  }
  bool operator==(const WallTimeRange&) const = default;
};

// "2027-01-06T07:30:00.250Z".
std::string format_wall_time(WallTimeMs time_ms);

// Accepts the formats in docs/operate/audit.md. A time without a fraction stands for its whole second, and
// one without seconds for its whole minute. Throws InputError, which names the cause, if `text` is invalid or
// ambiguous.
WallTimeRange parse_wall_time(const std::string& text);

}  // namespace ftnat::audit

// Wall times as text. In memory they are milliseconds since 1970-01-01 UTC.
#pragma once

#include <cstdint>
#include <string>

namespace ftnat {

// Both ends are included.
struct WallTimeRange {
  std::int64_t first_ms = 0;
  std::int64_t last_ms = 0;
  bool operator==(const WallTimeRange&) const = default;
};

// "2027-01-06T07:30:00.250Z".
std::string format_wall_time(std::int64_t time_ms);

// Accepts RFC 3339 with a time zone, Unix seconds, and "now". A time without a fraction stands for its whole
// second. Throws InputError.
WallTimeRange parse_wall_time(const std::string& text);

}  // namespace ftnat

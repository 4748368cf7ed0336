// A bound on the error of a wall time, in one byte. See peer/clock_vote.h for how it is measured.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/types.h"

namespace ftnat {

// Each other value n, up to kUnbounded, stands for at most 2^n ms.
enum class ClockError : std::uint8_t {
  kUnmeasured = 0,  // From a node without peers, or from a release that did not compare clocks.
  kNegligible = 1,  // At most kNegligibleClockErrorMs.
  kUnbounded = 52,
};

constexpr WallTimeMs kNegligibleClockErrorMs = 100;
// A time with a negligible error is never late, and early by at most this much.
constexpr WallTimeMs kMaxStampLeadMs = 2 * kNegligibleClockErrorMs;

// The failure model lets a monotonic clock drift by 1%.
constexpr std::int64_t get_max_drift(std::int64_t elapsed) {
  return (elapsed < 0 ? -elapsed : elapsed) / 100;
}

constexpr ClockError encode_clock_error(WallTimeMs error_ms) {
  if (error_ms <= kNegligibleClockErrorMs) return ClockError::kNegligible;
  const auto exponent =
      static_cast<std::uint8_t>(std::bit_width(static_cast<std::uint64_t>((error_ms - 1).get_value())));
  return std::min(ClockError{exponent}, ClockError::kUnbounded);
}

// 0 if `error` is negligible or unmeasured.
constexpr WallTimeMs get_max_error_ms(ClockError error) {
  return WallTimeMs{error <= ClockError::kNegligible ? 0 : std::int64_t{1} << static_cast<int>(error)};
}

}  // namespace ftnat

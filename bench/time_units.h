#pragma once

#include <cmath>

#include "base/types.h"

namespace ftnat::bench {

inline MonotonicNs convert_to_ns(double seconds) { return std::llround(seconds * 1e9); }
inline double convert_to_s(MonotonicNs nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }

}  // namespace ftnat::bench

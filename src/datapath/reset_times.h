// When the latest RST of each recently reset connection passed. Another connection's RST may replace an
// entry. Any thread may use it.
#pragma once

#include <atomic>
#include <vector>

#include "base/types.h"

namespace ftnat::datapath {

// The low bits of a time in microseconds. It wraps after 71 minutes.
using WrappingTimeUs = std::uint32_t;
inline WrappingTimeUs convert_to_wrapping_us(MonotonicNs time_ns) {
  return static_cast<WrappingTimeUs>(time_ns / kMicrosecondNs);
}

class ResetTimeTable {
 public:
  void record_reset(std::uint32_t slot, WrappingTimeUs time_us) {
    entries_[slot % entries_.size()] = std::uint64_t{slot} << 32 | time_us;
  }
  // False if that is unknown.
  [[nodiscard]] bool has_reset_after(std::uint32_t slot, WrappingTimeUs time_us) const {
    const std::uint64_t entry = entries_[slot % entries_.size()];
    return entry >> 32 == slot && static_cast<std::int32_t>(entry - time_us) > 0;
  }

 private:
  std::vector<std::atomic<std::uint64_t>> entries_ = std::vector<std::atomic<std::uint64_t>>(1U << 16);
};

// One for each node.
struct ResetTimes {
  ResetTimeTable emitted;  // By this node, on its own clock.
  ResetTimeTable judged;   // By this node as the primary, on the group clock.
};

}  // namespace ftnat::datapath

// Limits a worker's hints (nat/state/connection.h). A reload that lowers a timeout makes every active
// connection ask for one, which must not overload the primary.
#pragma once

#include <array>
#include <utility>

#include "base/types.h"

namespace ftnat::datapath {

class HintLimiter {
 public:
  // Allows one hint a millisecond for a flow, and 512,000 a second in all.
  bool try_acquire(std::uint64_t flow_hash, GroupTimeMs now_ms) {
    if (std::exchange(period_, now_ms / kPeriodMs) != now_ms / kPeriodMs) hint_count_ = 0;
    const std::uint64_t tag = flow_hash + now_ms.get_value();
    if (hint_count_ == kMaxHintCount || std::exchange(tags_[flow_hash % tags_.size()], tag) == tag)
      return false;
    ++hint_count_;
    return true;
  }

 private:
  static constexpr GroupTimeMs kPeriodMs = 32;
  static constexpr std::uint32_t kMaxHintCount = 16'384;

  std::uint64_t period_ = 0;
  std::uint32_t hint_count_ = 0;  // In that period.
  std::array<std::uint64_t, 256> tags_{};
};

}  // namespace ftnat::datapath

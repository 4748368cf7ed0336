// Limits a worker's hints (nat/state/connection.h). A reload that lowers a timeout makes every active
// connection ask for one, which must not overload the primary.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/types.h"

namespace ftnat::datapath {

class HintLimiter {
 public:
  // Allows one hint a millisecond for a flow, and 512,000 a second in all.
  bool try_acquire(std::uint64_t flow_hash, GroupTimeMs now_ms) {
    if (std::exchange(period_, now_ms / kPeriodMs) != now_ms / kPeriodMs) hint_count_ = 0;
    Bucket& bucket = buckets_[flow_hash % buckets_.size()];
    if (std::exchange(bucket.time_ms, now_ms) != now_ms) bucket.count = 0;
    if (hint_count_ == kMaxHintCount || bucket.count == bucket.flow_hashes.size() ||
        std::count(bucket.flow_hashes.begin(), bucket.flow_hashes.begin() + bucket.count, flow_hash) != 0)
      return false;
    bucket.flow_hashes[bucket.count++] = flow_hash;
    ++hint_count_;
    return true;
  }

 private:
  static constexpr GroupTimeMs kPeriodMs = 32;
  static constexpr std::uint32_t kMaxHintCount = 16'384;

  // The flows that have sent a hint at time_ms. None evicts another, which would then send more.
  struct Bucket {
    GroupTimeMs time_ms = 0;
    std::uint32_t count = 0;
    std::array<std::uint64_t, 14> flow_hashes{};
  };

  std::uint64_t period_ = 0;
  std::uint32_t hint_count_ = 0;  // In that period.
  std::array<Bucket, 256> buckets_{};
};

}  // namespace ftnat::datapath

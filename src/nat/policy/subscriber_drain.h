// A subscriber that a reload has removed drains: it keeps its connections and opens none. A range of such
// subscribers retires when none of them has a connection or a port block. None can gain one, so the reads
// here need no lock.
#pragma once

#include <map>

#include "nat/state/state.h"

namespace ftnat::nat {

// The first subscriber in [begin, end) that has a connection or a block, or `end`.
inline std::uint32_t find_undrained_subscriber(const NatState& state, std::uint32_t begin,
                                               std::uint32_t end) {
  for (; begin < end; ++begin) {
    const SubscriberUsage& usage = state.subscribers.get_derived(begin);
    if (usage.connection_count.get() != 0 || usage.root_block.get() != kNoIndex) break;
  }
  return begin;
}

// Reads each drained subscriber once for each policy, however often it is polled.
class SubscriberDrain {
 public:
  // Whether deriving `policy` again would retire a range.
  bool has_drained_range(const NatState& state, const Policy& policy) {
    if (std::exchange(policy_batch_, policy.get_batch()) != policy.get_batch()) next_indexes_.clear();
    std::uint32_t end = 0;
    for (const PoolRange& range : policy.get_data().subscriber_ranges) {
      end += range.count;
      if (range.state != AddressState::kDraining) continue;
      std::uint32_t& next = next_indexes_.emplace(end, end - range.count).first->second;
      next = find_undrained_subscriber(state, next, end);
      if (next == end) return true;
    }
    return false;
  }

 private:
  BatchIndex policy_batch_ = 0;
  std::map<std::uint32_t, std::uint32_t> next_indexes_;  // By the end of the range.
};

}  // namespace ftnat::nat

// The subscribers whose connections a policy does not log. Their connection records prove nothing.
#pragma once

#include <vector>

#include "nat/events.h"
#include "nat/policy/settings.h"

namespace ftnat::audit {

// A key is an IPv4 address, or the first 64 bits of an IPv6 one. Both ends are included.
struct SubscriberRange {
  std::uint64_t first_key = 0;
  std::uint64_t last_key = UINT64_MAX;

  [[nodiscard]] bool overlaps(const SubscriberRange& other) const {
    return first_key <= other.last_key && other.first_key <= last_key;
  }
  bool operator==(const SubscriberRange&) const = default;
};

using UnloggedRanges = std::vector<SubscriberRange>;

SubscriberRange get_subscriber_range(const nat::SubscriberName& name);
// Empty if every subscriber is logged.
UnloggedRanges list_unlogged_ranges(const nat::NatSettings& settings);

}  // namespace ftnat::audit

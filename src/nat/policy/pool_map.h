#pragma once

#include <algorithm>

#include "nat/policy/class_map.h"

namespace ftnat::nat {

// From an address of NatSettings::external_prefixes to its pool.
class PoolMap {
 public:
  explicit PoolMap(const NatSettings& settings) {
    for (std::size_t index = 0; index < settings.pools.size(); ++index) {
      for (const Ipv4Prefix& prefix : settings.pools[index].prefixes)
        prefixes_.emplace_back(prefix, index + 1);
    }
    std::ranges::sort(prefixes_);
  }

  [[nodiscard]] PoolIndex find_pool(Ipv4Address address) const {
    const auto next = std::ranges::upper_bound(prefixes_, address, {},
                                               [](const auto& entry) { return entry.first.address; });
    return next != prefixes_.begin() && std::prev(next)->first.contains(address) ? std::prev(next)->second
                                                                                 : 0;
  }

 private:
  std::vector<std::pair<Ipv4Prefix, PoolIndex>> prefixes_;  // Disjoint.
};

}  // namespace ftnat::nat

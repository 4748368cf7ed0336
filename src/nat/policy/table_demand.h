#pragma once

#include "nat/policy/policy.h"

namespace ftnat::nat {

// How much of the tables a policy uses, apart from the connections.
struct TableDemand {
  std::uint64_t subscriber_count = 0;
  std::uint64_t block_count = 0;
  std::uint64_t large_group_count = 0;  // Those of blocks with over 64 ports.
  bool has_permissions = false;
  std::uint64_t prefix_count = 0;  // Part of subscriber_count.
  std::uint64_t host_count = 0;
};

// After a reload from `previous`, which may be null, to `settings`. Whatever was removed counts as still
// draining. Throws InputError if the tables cannot number it all, or if an address would be both an inside
// and an external one.
TableDemand measure_table_demand(const Policy* previous, const NatSettings& settings);

}  // namespace ftnat::nat

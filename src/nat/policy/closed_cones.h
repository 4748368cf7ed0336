// A connection that opened under endpoint-independent filtering keeps its *full cone* under address-dependent
// filtering. Address-and-port-dependent filtering closes it, but changes no row. So the policy remembers the
// inside addresses that have had that mode since they last had endpoint-independent filtering.
#pragma once

#include <vector>

#include "nat/policy/settings.h"

namespace ftnat::nat {

// It has only addresses whose class is address-dependent now. Each list ascends, and has the first key of an
// interval in the set, then the first one after it, and so on.
struct ClosedCones {
  std::vector<std::uint32_t> ipv4_bounds;
  std::vector<std::uint64_t> ipv6_bounds;  // The first 64 bits of addresses.

  bool operator==(const ClosedCones&) const = default;
  [[nodiscard]] bool contains(Ipv4Address address) const;
  [[nodiscard]] bool contains(Ipv6Address address) const;
};

// The set after a reload from previous_settings, which had the set `previous`.
ClosedCones derive_closed_cones(const ClosedCones& previous, const NatSettings& previous_settings,
                                const NatSettings& settings);

}  // namespace ftnat::nat

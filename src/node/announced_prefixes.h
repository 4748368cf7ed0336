#pragma once

#include "base/address_set.h"
#include "nat/policy/settings.h"

namespace ftnat::node {

// What a routed node announces on the outside. `pool` and `inside` also have the draining addresses.
//
// The nodes apply a policy at different times, and a longer prefix outranks any MED, so the configured
// prefixes are not merged. Packets for an exempt destination keep their source, which needs a return route
// and must pass the fence. Their connections outlive the exemption.
inline std::vector<Ipv4Prefix> list_announced_prefixes(const nat::NatSettings& settings,
                                                       const AddressSet& pool, const AddressSet& inside,
                                                       bool has_exemptions) {
  std::vector<Ipv4Prefix> prefixes;
  const auto add_prefixes = [&](const AddressSet& addresses, const std::vector<Ipv4Prefix>& configured) {
    std::ranges::copy((addresses - AddressSet(configured)).get_prefixes(), std::back_inserter(prefixes));
    std::ranges::copy(configured, std::back_inserter(prefixes));
  };
  add_prefixes(pool, settings.external_prefixes);
  if (has_exemptions) add_prefixes(inside, settings.inside_prefixes);
  return prefixes;
}

}  // namespace ftnat::node

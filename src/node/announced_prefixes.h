#pragma once

#include "base/address_set.h"
#include "nat/policy/settings.h"

namespace ftnat::node {

// What a routed node announces on the outside. `pool` also has the draining addresses.
//
// The nodes apply a policy at different times, and a longer prefix outranks any MED, so the configured
// prefixes are not merged. Packets for an exempt destination keep their source, which needs a return route
// and must pass the fence. Their connections outlive the exemption.
inline std::vector<Ipv4Prefix> list_announced_prefixes(const nat::NatLayout& layout,
                                                       const nat::NatSettings& settings,
                                                       const AddressSet& pool, bool has_exemptions) {
  std::vector<Ipv4Prefix> prefixes = (pool - AddressSet(settings.external_prefixes)).get_prefixes();
  prefixes.insert(prefixes.end(), settings.external_prefixes.begin(), settings.external_prefixes.end());
  if (has_exemptions)
    prefixes.insert(prefixes.end(), layout.inside_prefixes.begin(), layout.inside_prefixes.end());
  return prefixes;
}

}  // namespace ftnat::node

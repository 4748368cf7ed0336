#pragma once

#include "base/address_set.h"
#include "nat/policy/settings.h"

namespace ftnat::nat {

// `settings` with `addresses` as its external ones, and without the static mappings on others. Those that no
// named pool has are in the default one.
inline NatSettings restrict_to_addresses(NatSettings settings, const AddressSet& addresses) {
  if (AddressSet(settings.external_prefixes) != addresses) {
    const auto restrict_list = [&](std::vector<Ipv4Prefix>& prefixes) {
      prefixes = (AddressSet(prefixes) & addresses).get_prefixes();
    };
    std::vector<Ipv4Prefix> named_prefixes;
    for (AddressPool& pool : settings.pools) {
      restrict_list(pool.prefixes);
      restrict_list(pool.excluded_addresses);
      std::ranges::copy(pool.prefixes, std::back_inserter(named_prefixes));
    }
    restrict_list(settings.excluded_addresses);
    set_external_prefixes(settings, (addresses - AddressSet(named_prefixes)).get_prefixes());
  }
  std::erase_if(settings.static_mappings, [&](const StaticMapping& mapping) {
    return !addresses.contains(AddressSet({{mapping.external.address, 32}}));
  });
  return settings;
}

// For settings whose pools await addresses, from restrict_to_addresses(). Gives each address that `running`
// has, of those and of `retained`, the pool and the exclusion that it has there. Drops the other `retained`
// ones. A class whose pool has no address keeps the pool that its subscribers have in `running`.
NatSettings keep_running_pools(NatSettings settings, const NatSettings& running, const AddressSet& retained);

// Adds the static mappings of `running` that those of `awaited` will replace, unless `settings` has another
// use for their ports. Otherwise their hosts would open dynamic connections, which the replacement ends.
// Only the inside of `awaited` is read.
void keep_replaced_mappings(NatSettings& settings, const NatSettings& running,
                            const std::vector<StaticMapping>& awaited);

}  // namespace ftnat::nat

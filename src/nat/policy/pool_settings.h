#pragma once

#include "base/address_set.h"
#include "nat/policy/settings.h"

namespace ftnat::nat {

// `settings` with `addresses` as its pool, and without the static mappings on other addresses.
inline NatSettings restrict_to_addresses(NatSettings settings, const AddressSet& addresses) {
  if (AddressSet(settings.external_prefixes) != addresses)
    settings.external_prefixes = addresses.get_prefixes();
  std::erase_if(settings.static_mappings, [&](const StaticMapping& mapping) {
    return !addresses.contains(AddressSet({{mapping.external.address, 32}}));
  });
  return settings;
}

}  // namespace ftnat::nat

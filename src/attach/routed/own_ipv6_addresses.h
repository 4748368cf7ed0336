#pragma once

#include <istream>
#include <vector>

#include "base/ipv6_address.h"

namespace ftnat::attach {

struct OwnIpv6Addresses {
  std::vector<Ipv6Address> usable;
  std::vector<Ipv6Address> stable_global;  // Of the usable ones, those that are global and not temporary.
  // It has no usable global address, and duplicate address detection has not ended for one.
  bool is_global_address_pending = false;
};

// Of one interface. `table` is the text of /proc/net/if_inet6.
OwnIpv6Addresses parse_own_ipv6_addresses(std::istream& table, int interface_index);

}  // namespace ftnat::attach

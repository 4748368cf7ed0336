#include "attach/routed/own_ipv6_addresses.h"

#include <linux/if_addr.h>

#include <string>

namespace ftnat::attach {

OwnIpv6Addresses parse_own_ipv6_addresses(std::istream& table, int interface_index) {
  constexpr unsigned kGlobalScope = 0;
  OwnIpv6Addresses addresses;
  bool has_usable_global = false;
  bool has_tentative_global = false;
  std::string digits;
  int index = 0;
  unsigned length = 0;
  unsigned scope = 0;
  unsigned flags = 0;
  std::string name;
  while (table >> digits >> std::hex >> index >> length >> scope >> flags >> name) {
    if (index != interface_index || (flags & IFA_F_DADFAILED) != 0) continue;
    const bool is_tentative = (flags & IFA_F_TENTATIVE) != 0;
    (is_tentative ? has_tentative_global : has_usable_global) |= scope == kGlobalScope;
    if (is_tentative) continue;
    addresses.usable.push_back(
        {std::stoull(digits.substr(0, 16), nullptr, 16), std::stoull(digits.substr(16), nullptr, 16)});
    if (scope == kGlobalScope && (flags & IFA_F_TEMPORARY) == 0)
      addresses.stable_global.push_back(addresses.usable.back());
  }
  addresses.is_global_address_pending = has_tentative_global && !has_usable_global;
  return addresses;
}

}  // namespace ftnat::attach

#include "port/ethernet/route_table.h"

namespace ftnat::port {
namespace {

// These two return the address after `prefix`, which wraps to zero.
Ipv4Address get_prefix_end(const Ipv4Prefix& prefix) {
  return {static_cast<std::uint32_t>(prefix.address.value + prefix.get_address_count())};
}
Ipv6Address get_prefix_end(const Ipv6Prefix& prefix) {
  const Ipv6Address mask = mask_address({UINT64_MAX, UINT64_MAX}, prefix.length);
  const std::uint64_t low = (prefix.address.low | ~mask.low) + 1;
  return {(prefix.address.high | ~mask.high) + (low == 0 ? 1 : 0), low};
}

}  // namespace

template <class Prefix>
BasicRouteTable<Prefix>::BasicRouteTable(const BasicRoutes<Prefix>& routes) {
  std::map<Address, std::vector<Address>> ranges = {{Address{}, {}}};
  // A prefix precedes those that it contains, so each one splits a single range.
  for (const auto& [prefix, gateways] : routes) {
    ranges.emplace(get_prefix_end(prefix), std::prev(ranges.upper_bound(prefix.address))->second);
    ranges[prefix.address] = gateways;
  }
  for (auto& [start, gateways] : ranges) {
    range_starts_.push_back(start);
    gateways_.push_back(std::move(gateways));
  }
}

template class BasicRouteTable<Ipv4Prefix>;
template class BasicRouteTable<Ipv6Prefix>;

}  // namespace ftnat::port

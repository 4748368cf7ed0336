// The next hops of one side by longest prefix match. Immutable.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/ipv6_address.h"

namespace ftnat::port {

// Prefix is Ipv4Prefix or Ipv6Prefix.
template <class Prefix>
using AddressOf = decltype(Prefix::address);

// The gateways of each prefix. The zero address means that the destination is on-link.
template <class Prefix>
using BasicRoutes = std::map<Prefix, std::vector<AddressOf<Prefix>>>;

template <class Prefix>
class BasicRouteTable {
 public:
  using Address = AddressOf<Prefix>;

  explicit BasicRouteTable(const BasicRoutes<Prefix>& routes);

  // flow_hash selects one of several gateways by its high bits.
  [[nodiscard]] std::optional<Address> find_next_hop(Address destination, std::uint32_t flow_hash) const {
    Address hop;
    return find_next_hop(destination, flow_hash, hop) ? std::optional(hop) : std::nullopt;
  }
  // For the packet path, where GCC passes a std::optional through the stack, and stalls on its load.
  [[nodiscard]] bool find_next_hop(Address destination, std::uint32_t flow_hash, Address& hop) const {
    const std::vector<Address>& gateways =
        gateways_[std::ranges::upper_bound(range_starts_, destination) - range_starts_.begin() - 1];
    if (gateways.empty()) return false;
    const Address gateway = gateways[flow_hash * std::uint64_t{gateways.size()} >> 32];
    hop = gateway == Address{} ? destination : gateway;
    return true;
  }

 private:
  // By range of destinations. The ranges are in ascending order, and the first starts at zero.
  std::vector<Address> range_starts_;
  std::vector<std::vector<Address>> gateways_;
};

using Routes = BasicRoutes<Ipv4Prefix>;
using RouteTable = BasicRouteTable<Ipv4Prefix>;

}  // namespace ftnat::port

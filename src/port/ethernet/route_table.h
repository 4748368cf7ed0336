// The next hops of one side by longest prefix match. Immutable.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/address.h"

namespace ftnat::port {

// The gateways of each prefix. 0.0.0.0 means that the destination is on-link.
using Routes = std::map<Ipv4Prefix, std::vector<Ipv4Address>>;

class RouteTable {
 public:
  explicit RouteTable(const Routes& routes);

  // flow_hash selects one of several gateways by its high bits.
  [[nodiscard]] std::optional<Ipv4Address> find_next_hop(Ipv4Address destination,
                                                         std::uint32_t flow_hash) const {
    Ipv4Address hop;
    return find_next_hop(destination, flow_hash, hop) ? std::optional(hop) : std::nullopt;
  }
  // For the packet path, where GCC passes a std::optional through the stack, and stalls on its load.
  [[nodiscard]] bool find_next_hop(Ipv4Address destination, std::uint32_t flow_hash, Ipv4Address& hop) const {
    const std::vector<Ipv4Address>& gateways =
        gateways_[std::ranges::upper_bound(range_starts_, destination) - range_starts_.begin() - 1];
    if (gateways.empty()) return false;
    const Ipv4Address gateway = gateways[flow_hash * std::uint64_t{gateways.size()} >> 32];
    hop = gateway == Ipv4Address{} ? destination : gateway;
    return true;
  }

 private:
  // By range of destinations. The ranges are in ascending order, and the first starts at 0.0.0.0.
  std::vector<Ipv4Address> range_starts_;
  std::vector<std::vector<Ipv4Address>> gateways_;
};

}  // namespace ftnat::port

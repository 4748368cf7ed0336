// How an EthernetQueue learns the MAC addresses of a frame.
#pragma once

#include <memory>

#include "port/ethernet/route_table.h"
#include "port/ethernet/source_mac.h"

namespace ftnat::port {

struct NextHop {
  Ipv4Address address;
  VlanTags tags{};
  auto operator<=>(const NextHop&) const = default;
};

template <class Prefix>
struct ResolvedRoutes {
  BasicRouteTable<Prefix> routes;
  std::map<AddressOf<Prefix>, MacAddress> gateway_macs;  // Of those that have answered.
};

// For one interface. Every worker calls it.
class NextHopResolver {
 public:
  virtual ~NextHopResolver() = default;

  [[nodiscard]] virtual std::shared_ptr<const RouteTable> get_routes() const = 0;
  // Empty until the neighbour has answered. The first call for a neighbour may start to resolve it.
  virtual std::optional<MacAddress> resolve_neighbour(const NextHop& hop) = 0;
  // For an unresolved neighbour: the tags of another VLAN in which it is known, as a hairpin's receiver may
  // be.
  virtual std::optional<VlanTags> find_other_vlan(const NextHop& /*hop*/) { return std::nullopt; }
  // Null without NAT64. No frame waits for one of these gateways.
  [[nodiscard]] virtual std::shared_ptr<const ResolvedRoutes<Ipv6Prefix>> get_ipv6_routes() const {
    return {};
  }
  // The results of those four may be cached while this is unchanged. It is never 0.
  [[nodiscard]] virtual std::uint64_t get_version() const = 0;
  [[nodiscard]] virtual SourceMac& get_source_mac() = 0;
};

// Indexed by Side.
using NextHopResolvers = std::array<NextHopResolver*, 2>;

}  // namespace ftnat::port

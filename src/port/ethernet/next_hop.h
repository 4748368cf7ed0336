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

// For one interface. Every worker calls it.
class NextHopResolver {
 public:
  virtual ~NextHopResolver() = default;

  [[nodiscard]] virtual std::shared_ptr<const RouteTable> get_routes() const = 0;
  // Empty until the neighbour has answered. The first call for a neighbour may start to resolve it.
  virtual std::optional<MacAddress> resolve_neighbour(const NextHop& hop) = 0;
  // The results of those two may be cached while this is unchanged. It is never 0.
  [[nodiscard]] virtual std::uint64_t get_version() const = 0;
  [[nodiscard]] virtual SourceMac& get_source_mac() = 0;
};

// Indexed by Side.
using NextHopResolvers = std::array<NextHopResolver*, 2>;

}  // namespace ftnat::port

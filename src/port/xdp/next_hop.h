// How an XDP queue learns the MAC addresses of a frame.
#pragma once

#include "port/xdp/source_mac.h"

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

  // Empty until the neighbour has answered. The first call for a neighbour starts to resolve it.
  virtual std::optional<MacAddress> resolve(const NextHop& hop) = 0;
  // A result of resolve() may be cached while this is unchanged. It is never 0.
  [[nodiscard]] virtual std::uint64_t get_neighbour_version() const = 0;
  [[nodiscard]] virtual SourceMac& get_source_mac() = 0;
};

}  // namespace ftnat::port

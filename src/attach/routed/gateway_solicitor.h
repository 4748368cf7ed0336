// Keeps the IPv6 neighbour entries between this node and its gateways current, in both directions.
//
// BGP, BFD and the probes use IPv4, so after a change of a MAC address nothing would correct those entries
// until the kernel's unreachability detection ends, about 35 s later. A multicast solicitation updates the
// gateway's entry for its source address, and the answer updates this node's (RFC 4861, section 7.2).
#pragma once

#include <map>
#include <vector>

#include "base/file_descriptor.h"
#include "base/ipv6_address.h"
#include "port/xdp/interface.h"

namespace ftnat::attach {

class GatewaySolicitor {
 public:
  explicit GatewaySolicitor(const port::Interface& interface);

  // Solicits each gateway from each of `sources`: at once if it is new, and then every second.
  void solicit_gateways(const std::map<Ipv6Address, port::MacAddress>& gateways,
                        const std::vector<Ipv6Address>& sources, MonotonicNs now_ns);

 private:
  const port::Interface interface_;
  const FileDescriptor socket_;
  std::map<Ipv6Address, MonotonicNs> next_times_ns_;  // By gateway.
};

}  // namespace ftnat::attach

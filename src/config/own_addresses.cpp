#include "config/own_addresses.h"

#include <functional>
#include <set>

namespace ftnat::config {

std::vector<Ipv4Address> collect_own_addresses(const Config& config, std::span<const NodeConfig> nodes) {
  std::set<Ipv4Address> addresses;
  const auto add_host = [&](std::string_view host_port) {
    if (const auto address = parse_address(host_port.substr(0, host_port.find(':'))))
      addresses.insert(*address);
  };
  for (const port::SegmentSettings& segment : config.datapath.xdp.segments) {
    addresses.insert(segment.addresses.begin(), segment.addresses.end());
    addresses.insert(segment.probe_addresses.begin(), segment.probe_addresses.end());
  }
  if (config.datapath.port == PortKind::kTunnel) std::ranges::for_each(config.tunnel.gateways, add_host);
  for (const NodeConfig& node : nodes) {
    add_host(node.host);
    add_host(node.metrics_address);
    add_host(node.api_address.empty() ? config.api.address : node.api_address);
  }
  std::erase_if(addresses, std::not_fn(is_unicast));  // No packet to those is translated anyway.
  return {addresses.begin(), addresses.end()};
}

}  // namespace ftnat::config

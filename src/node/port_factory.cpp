#include "node/port_factory.h"

#include "gateway/gateway_options.h"
#include "port/ring/ring_port.h"
#include "port/tunnel/tunnel_port.h"
#include "port/xdp/xdp_port.h"

namespace ftnat::node {

port::TrafficPort create_traffic_port(const config::Config& config, NodeIndex self) {
  const config::DatapathConfig& datapath = config.datapath;
  if (datapath.port == config::PortKind::kRing)
    return port::create_ring_port(datapath.ring_file, datapath.worker_count);
  if (datapath.port == config::PortKind::kTunnel)
    return port::create_tunnel_port(gateway::load_tunnel_options(config), self);
  port::XdpSettings settings = datapath.xdp;
  for (std::size_t side = 0; side < settings.segments.size(); ++side) {
    const std::string& interface = config.nodes[self].interfaces[side];
    if (!interface.empty()) settings.segments[side].interface = interface;
  }
  return port::open_xdp_port(settings, config.nat, datapath.worker_count);
}

}  // namespace ftnat::node

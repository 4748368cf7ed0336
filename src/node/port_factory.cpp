#include "node/port_factory.h"

#include "io/ring/ring_port.h"
#include "io/tunnel/tunnel_port.h"
#include "io/xdp/xdp_port.h"
#include "node/gateway_options.h"

namespace ftnat {

std::unique_ptr<TrafficPort> create_traffic_port(const Config& config, NodeIndex self) {
  const DatapathConfig& datapath = config.datapath;
  if (datapath.port == PortKind::kRing) return create_ring_port(datapath.ring_file, datapath.worker_count);
  if (datapath.port == PortKind::kTunnel) return create_tunnel_port(load_tunnel_options(config), self);
  XdpSettings settings = datapath.xdp;
  for (std::size_t side = 0; side < settings.segments.size(); ++side) {
    const std::string& interface = config.nodes[self].interfaces[side];
    if (!interface.empty()) settings.segments[side].interface = interface;
  }
  return open_xdp_port(settings, config.nat, datapath.worker_count);
}

}  // namespace ftnat

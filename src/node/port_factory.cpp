#include "node/port_factory.h"

#include <fmt/format.h>
#include <sched.h>

#include "base/errors.h"
#include "config/dpdk_config.h"
#include "config/node_owner.h"
#include "gateway/gateway_options.h"
#include "node/dpdk_port.h"
#include "node/xdp_port.h"
#include "port/ring/ring_port.h"
#include "port/tunnel/tunnel_port.h"

namespace ftnat::node {

port::TrafficPort create_traffic_port(const config::Config& config, NodeIndex self) {
  config::DatapathConfig datapath = config.datapath;
  if (datapath.port == config::PortKind::kRing)
    return port::create_ring_port(datapath.ring_file, datapath.worker_count, self);
  if (datapath.port == config::PortKind::kTunnel)
    return port::create_tunnel_port(gateway::load_tunnel_options(config), self);
  for (std::size_t side = 0; side < datapath.xdp.segments.size(); ++side) {
    const std::string& interface = config.nodes[self].interfaces[side];
    if (!interface.empty()) datapath.xdp.segments[side].interface = interface;
  }
  std::unique_ptr<FrameSource> source;
  if (datapath.port == config::PortKind::kDpdk) {
    datapath.dpdk = config::get_node_dpdk_settings(config, self);
    const std::vector<int>& worker_cpus = config.nodes[self].worker_cpus;
    const int cpu = worker_cpus.empty() ? sched_getcpu() : worker_cpus.front();
    if (!datapath.has_interfaces()) return open_direct_port(datapath, cpu, self);
    source = open_dpdk_source(datapath, cpu);
  }
  return open_xdp_port(
      datapath, config.nat, self,
      config.replication.enabled ? config::load_key_ring(config.replication) : peer::generate_shared_key(),
      std::move(source));
}

port::TrafficPort create_gateway_port(const config::Config& config, const port::GatewayOptions& options) {
  config::DatapathConfig datapath = config.datapath;
  if (datapath.port != config::PortKind::kTunnel) {
    throw InputError(fmt::format(R"({}: a gateway needs datapath.port = "tunnel")", config.path.string()));
  }
  if (config.gateway.port != config::PortKind::kXdp)
    return port::create_ring_port(datapath.ring_file, datapath.worker_count, options.gateway_index);
  // The gateway is the nodes' fence. A switch filter adds one for the gateway itself.
  datapath.xdp.is_switch_filter_optional = std::exchange(datapath.xdp.requires_switch_filter, false);
  datapath.xdp.has_other_gateways = options.tunnel.gateways.size() > 1;
  datapath.xdp.is_single_gateway = !datapath.xdp.has_other_gateways;
  datapath.steering = SteeringMode::kPrimary;  // One gateway has all the traffic, and spreads it itself.
  nat::NatSettings nat = config.nat;
  nat.external_prefixes.clear();  // The nodes send the pool that is in force.
  return open_xdp_port(datapath, nat, options.gateway_index, options.tunnel.key);
}

}  // namespace ftnat::node

#include "gateway/gateway_options.h"

#include "base/errors.h"
#include "config/node_owner.h"

namespace ftnat::gateway {

NodeIndex find_gateway_index(const config::Config& config, const std::string& address) {
  const std::vector<std::string>& gateways = config.tunnel.gateways;
  if (address.empty() && gateways.size() == 1) return 0;
  const auto gateway = std::ranges::find(gateways, address);
  if (gateway != gateways.end()) return gateway - gateways.begin();
  throw InputError(
      fmt::format("--address must be an element of tunnel.gateway: {}", fmt::join(gateways, ", ")));
}

port::GatewayOptions make_gateway_options(const config::Config& config, const peer::KeyRing& key,
                                          NodeIndex gateway_index) {
  port::TunnelOptions options{.key = key,
                              .queue_count = config.datapath.worker_count,
                              .max_mtu = config.tunnel.max_mtu,
                              .encrypt_frames = config.tunnel.encrypt_frames};
  for (const std::string& gateway : config.tunnel.gateways) {
    const auto [host, port] = parse_host_port(gateway).value();
    options.gateways.push_back({host, port});
  }
  for (const config::NodeConfig& node : config.nodes) options.nodes.push_back({node.host, node.port});
  if (config.gateway.port == config::PortKind::kXdp)
    options.outside_subnet = config.datapath.xdp.segments[to_index(Side::kOutside)].subnet;
  if (!config.replication.enabled) options.nodes.resize(1);
  return {options,
          config.gateway.thread_count,
          config.gateway.batch_us,
          config.datapath.busy_poll_us,
          config.datapath.steering,
          gateway_index};
}

port::GatewayOptions load_gateway_options(const config::Config& config, NodeIndex gateway_index) {
  return make_gateway_options(config, config::load_key_ring(config.replication), gateway_index);
}

port::TunnelOptions load_tunnel_options(const config::Config& config) {
  return load_gateway_options(config, 0).tunnel;
}

}  // namespace ftnat::gateway

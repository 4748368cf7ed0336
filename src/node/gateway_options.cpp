#include "node/gateway_options.h"

namespace ftnat {

TunnelOptions load_tunnel_options(const Config& config) {
  const auto [host, port] = parse_host_port(config.tunnel.gateway).value();
  TunnelOptions options{.gateway = {host, port},
                        .key = load_shared_key(config.replication.key_file),
                        .queue_count = config.datapath.worker_count,
                        .max_mtu = config.tunnel.max_mtu};
  for (const NodeConfig& node : config.nodes) options.nodes.push_back({node.host, node.port});
  if (!config.replication.enabled) options.nodes.resize(1);
  return options;
}

GatewayOptions load_gateway_options(const Config& config) {
  return {load_tunnel_options(config), config.gateway.thread_count, config.gateway.batch_us,
          config.datapath.busy_poll_us};
}

}  // namespace ftnat

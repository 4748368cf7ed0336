#include "gateway/gateway_options.h"

namespace ftnat::gateway {

port::GatewayOptions make_gateway_options(const config::Config& config, const peer::SharedKey& key) {
  const auto [host, port] = parse_host_port(config.tunnel.gateway).value();
  port::TunnelOptions options{.gateway = {host, port},
                              .key = key,
                              .queue_count = config.datapath.worker_count,
                              .max_mtu = config.tunnel.max_mtu,
                              .encrypt_frames = config.tunnel.encrypt_frames};
  options.silence_timeout_ms = std::max(options.silence_timeout_ms, 4 * config.replication.lease_ms);
  for (const config::NodeConfig& node : config.nodes) options.nodes.push_back({node.host, node.port});
  if (!config.replication.enabled) options.nodes.resize(1);
  return {options, config.gateway.thread_count, config.gateway.batch_us, config.datapath.busy_poll_us};
}

port::GatewayOptions load_gateway_options(const config::Config& config) {
  return make_gateway_options(config, peer::load_shared_key(config.replication.key_file));
}

port::TunnelOptions load_tunnel_options(const config::Config& config) {
  return load_gateway_options(config).tunnel;
}

}  // namespace ftnat::gateway

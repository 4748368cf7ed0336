// The tunnel's and the gateway's options for a configuration. Each load function reads the key file.
#pragma once

#include "config/config.h"
#include "port/tunnel/gateway.h"

namespace ftnat::gateway {

// The index of `address` in tunnel.gateway. An empty address selects the only gateway. Throws InputError.
NodeIndex find_gateway_index(const config::Config& config, const std::string& address);

port::TunnelOptions load_tunnel_options(const config::Config& config);
port::GatewayOptions load_gateway_options(const config::Config& config, NodeIndex gateway_index);
port::GatewayOptions make_gateway_options(const config::Config& config, const peer::KeyRing& key,
                                          NodeIndex gateway_index);

}  // namespace ftnat::gateway

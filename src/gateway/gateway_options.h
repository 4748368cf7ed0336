// The tunnel's and the gateway's options for a configuration. Each load function reads the key file.
#pragma once

#include "config/config.h"
#include "port/tunnel/gateway.h"

namespace ftnat::gateway {

port::TunnelOptions load_tunnel_options(const config::Config& config);
port::GatewayOptions load_gateway_options(const config::Config& config);
port::GatewayOptions make_gateway_options(const config::Config& config, const peer::SharedKey& key);

}  // namespace ftnat::gateway

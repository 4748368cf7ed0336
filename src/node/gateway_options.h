// The tunnel's and the gateway's options for a configuration. Each load function reads the key file.
#pragma once

#include "config/config.h"
#include "io/tunnel/gateway.h"

namespace ftnat {

TunnelOptions load_tunnel_options(const Config& config);
GatewayOptions load_gateway_options(const Config& config);
GatewayOptions make_gateway_options(const Config& config, const SharedKey& key);

}  // namespace ftnat

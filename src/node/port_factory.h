#pragma once

#include <memory>

#include "config/config.h"
#include "port/tunnel/gateway.h"

namespace ftnat::node {

// The traffic port that config.datapath.port names, with one queue for each worker.
port::TrafficPort create_traffic_port(const config::Config& config, NodeIndex self);

// The gateway's network side. Throws InputError if the group does not use the tunnel.
port::TrafficPort create_gateway_port(const config::Config& config, const port::GatewayOptions& options);

}  // namespace ftnat::node

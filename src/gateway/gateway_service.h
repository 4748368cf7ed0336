// What `ftnat gateway` and `ftnat fleet gateway` have in common.
#pragma once

#include "config/config.h"
#include "port/tunnel/gateway.h"

namespace ftnat::gateway {

// The gateway's network side. Throws InputError if the group does not use the tunnel.
port::TrafficPort create_gateway_port(const config::Config& config);

// Logs the counters every minute, and once more on SIGTERM or SIGINT.
void log_counters_until_stopped(const port::Gateway& gateway);

}  // namespace ftnat::gateway

// What `ftnat gateway` and `ftnat fleet gateway` have in common.
#pragma once

#include "config/config.h"
#include "io/tunnel/gateway.h"

namespace ftnat {

// The gateway's network side. Throws InputError if the group does not use the tunnel.
std::unique_ptr<TrafficPort> create_gateway_port(const Config& config);

// Logs the counters every minute, and once more on SIGTERM or SIGINT.
void log_counters_until_stopped(const Gateway& gateway);

}  // namespace ftnat

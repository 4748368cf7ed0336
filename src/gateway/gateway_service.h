// What `ftnat gateway` and `ftnat fleet gateway` have in common.
#pragma once

#include "port/tunnel/gateway.h"

namespace ftnat::gateway {

// Logs the counters every minute, and once more on SIGTERM or SIGINT.
void log_counters_until_stopped(const port::Gateway& gateway);

}  // namespace ftnat::gateway

// What `ftnat gateway` and `ftnat fleet gateway` have in common.
#pragma once

#include "port/tunnel/gateway.h"

namespace ftnat::gateway {

// Logs the counters every minute, and once more on SIGTERM or SIGINT, or when needs_restart() is true.
// After a signal, another gateway takes the traffic over. Returns whether a signal ended it. Throws if an
// interface has changed.
bool log_counters_until_stopped(
    port::Gateway& gateway, const std::function<bool()>& needs_restart = [] { return false; });

}  // namespace ftnat::gateway

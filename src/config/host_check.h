// Whether a valid configuration can run on this machine. Each function throws InputError if it cannot.
#pragma once

#include "config/config.h"

namespace ftnat::config {

// Returns the bytes of the tables and the log.
std::size_t check_memory(const Config& config);
// Without replication there is nothing to keep a second node from being a primary too.
void check_node_may_run(const Config& config, NodeIndex self);

}  // namespace ftnat::config

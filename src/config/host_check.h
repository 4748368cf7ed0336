// Whether a valid configuration can run on this machine. Each function throws InputError if it cannot.
#pragma once

#include "config/config.h"

namespace ftnat::config {

// Returns the bytes of the tables and the log.
std::size_t check_memory(const Config& config);
// The same for a pool of address_count addresses.
std::size_t check_memory(const Config& config, std::size_t address_count);
// Whether the node's Linux interface on `side`, if it has one, takes packets of `mtu` bytes.
void check_interface_mtu(const Config& config, NodeIndex self, Side side, std::uint32_t mtu);
// Without replication there is nothing to keep a second node from being a primary too.
void check_node_may_run(const Config& config, NodeIndex self);

}  // namespace ftnat::config

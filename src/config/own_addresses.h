#pragma once

#include "config/config.h"

namespace ftnat::config {

// The addresses that `config` gives to the group, its nodes and its gateway, sorted. Host names are not
// resolved.
std::vector<Ipv4Address> collect_own_addresses(const Config& config, std::span<const NodeConfig> nodes);

}  // namespace ftnat::config

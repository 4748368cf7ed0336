#pragma once

#include <memory>

#include "config/config.h"
#include "port/traffic_port.h"

namespace ftnat::node {

// The traffic port that config.datapath.port names, with one queue for each worker.
port::TrafficPort create_traffic_port(const config::Config& config, NodeIndex self);

}  // namespace ftnat::node

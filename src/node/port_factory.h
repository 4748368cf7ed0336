#pragma once

#include <memory>

#include "config/config.h"
#include "io/traffic_port.h"

namespace ftnat {

// The traffic port that config.datapath.port names, with one queue for each worker.
std::unique_ptr<TrafficPort> create_traffic_port(const Config& config, NodeIndex self);

}  // namespace ftnat

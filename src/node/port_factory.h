#pragma once

#include <memory>

#include "config/config.h"
#include "port/traffic_port.h"

namespace ftnat::node {

// The traffic port that config.datapath.port names, with one queue for each worker.
port::TrafficPort create_traffic_port(const config::Config& config, NodeIndex self);

// The gateway's network side. Throws InputError if the group does not use the tunnel.
port::TrafficPort create_gateway_port(const config::Config& config, NodeIndex gateway_index);

// AF_XDP queues on two Ethernet segments, with a thread for the ARP of each. `nat` supplies the MTUs and the
// external addresses. Throws InputError if an interface cannot work.
port::TrafficPort open_xdp_port(const port::XdpSettings& settings, const nat::NatSettings& nat,
                                std::uint32_t worker_count, NodeIndex self);

}  // namespace ftnat::node

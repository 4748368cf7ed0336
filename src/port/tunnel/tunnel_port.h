// A node's end of the UDP tunnel. The gateways at the other end steer and fence.
#pragma once

#include <memory>

#include "port/traffic_port.h"
#include "port/tunnel/protocol.h"

namespace ftnat::port {

// Frames of up to max_frame_bytes pass. Throws InputError if a gateway's host name does not resolve.
TrafficPort create_tunnel_port(const TunnelOptions& options, NodeIndex self,
                               std::size_t max_frame_bytes = 2048);

}  // namespace ftnat::port

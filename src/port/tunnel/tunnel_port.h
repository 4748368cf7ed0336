// A node's end of the UDP tunnel. The gateways at the other end steer and fence.
#pragma once

#include <memory>

#include "port/traffic_port.h"
#include "port/tunnel/protocol.h"
#include "port/xdp/steering.h"

namespace ftnat::port {

// Frames of up to max_frame_bytes pass. The default is the longest that a gateway's port receives.
TrafficPort create_tunnel_port(const TunnelOptions& options, NodeIndex self,
                               std::size_t max_frame_bytes = kMaxXdpFrameBytes);

}  // namespace ftnat::port

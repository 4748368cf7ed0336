#pragma once

#include "base/clock.h"
#include "port/traffic_port.h"

namespace ftnat::bench {

// Steers all traffic to `node`, as the primary of `epoch`, for longer than any test runs.
inline void attract_traffic(const port::TrafficPort& port, NodeIndex node = 0, Epoch epoch = 1) {
  SteeringHeartbeat heartbeat{.adopted_epoch = epoch, .timeout_ns = 3600 * kSecondNs};
  heartbeat.nodes[node] = {.health = Health::kHealthy, .primary_epoch = epoch};
  port.steering->send_heartbeat(heartbeat, get_monotonic_ns());
}

inline void transmit_frames(port::PortQueue& queue, std::span<const Frame> frames) {
  queue.transmit(frames, queue.take_fence_token(get_monotonic_ns()));
}

}  // namespace ftnat::bench

// The thread that tells a traffic port its pool. It does nothing that can block, so that its stall can count
// as an impairment: the port would not attract the traffic of an added address.
#pragma once

#include <thread>

#include "port/traffic_port.h"

namespace ftnat::port {

// Extends poll_pool, from whose first call on the port's steering reports that stall.
TrafficPort watch_pool_thread(TrafficPort port);
// Calls update_port every 10 ms, if the port is watched.
[[nodiscard]] std::jthread start_pool_thread(const TrafficPort& port, std::function<void()> update_port);

}  // namespace ftnat::port

// The traffic port on two Linux interfaces, over AF_XDP. docs/deployment.md describes the network around it.
#pragma once

#include <memory>

#include "io/traffic_port.h"
#include "io/xdp/xdp_settings.h"
#include "nat/settings.h"

namespace ftnat {

// Queue q of each interface belongs to worker q % worker_count. `nat` supplies the MTUs and the external
// addresses to answer ARP for. Throws InputError if an interface cannot work. The kernel detaches the port
// when the process ends, however it ends.
std::unique_ptr<TrafficPort> open_xdp_port(const XdpSettings& settings, const NatSettings& nat,
                                           std::uint32_t worker_count);

}  // namespace ftnat

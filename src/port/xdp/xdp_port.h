// The traffic port on two Linux interfaces, over AF_XDP. docs/deployment.md describes the network around it.
#pragma once

#include <memory>

#include "nat/policy/settings.h"
#include "port/traffic_port.h"
#include "port/xdp/xdp_settings.h"

namespace ftnat::port {

// Queue q of each interface belongs to worker q % worker_count. `nat` supplies the MTUs and the external
// addresses to answer ARP for. Throws InputError if an interface cannot work. The kernel detaches the port
// when the process ends, however it ends.
TrafficPort open_xdp_port(const XdpSettings& settings, const nat::NatSettings& nat,
                          std::uint32_t worker_count);

}  // namespace ftnat::port

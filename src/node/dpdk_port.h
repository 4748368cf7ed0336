// The traffic port on DPDK devices, with each kind of datapath.dpdk.control.
#pragma once

#include "node/xdp_port.h"

namespace ftnat::node {

// These two take a `datapath` with the node's own devices and interfaces, and the CPU of its first worker.
// They throw as port::open_dpdk_devices does.

// With DpdkControl::kTap: the source of frames for open_xdp_port(), whose interfaces are then TAP interfaces.
std::unique_ptr<FrameSource> open_dpdk_source(const config::DatapathConfig& datapath, int cpu);
// With the other kinds.
port::TrafficPort open_direct_port(const config::DatapathConfig& datapath, int cpu, NodeIndex self);

}  // namespace ftnat::node

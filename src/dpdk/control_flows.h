// The flow rules with which a NIC puts control frames into the control queue, so that they wait behind no NAT
// traffic. They cover only some control frames, and the Receiver separates the rest.
#pragma once

#include "dpdk/ethernet_device.h"

namespace ftnat::dpdk {

// Replaces the device's rules with ones for ARP, probes and the host addresses of `constants`. Returns the
// driver's reason, and leaves no rule, if it refuses one that names no transport protocol. Returns "" on
// success.
std::string install_control_flows(QueueAddress control_queue, const SteeringConstants& constants);

}  // namespace ftnat::dpdk

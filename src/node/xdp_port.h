// The traffic port on Linux interfaces: the devices, the attachment with its threads, and the workers'
// queues.
#pragma once

#include "config/config.h"
#include "peer/shared_key.h"
#include "port/traffic_port.h"

namespace ftnat::node {

// `nat` supplies the MTUs and the first external addresses. Throws as port::check_interface() does. The
// kernel detaches the port when the process ends, however it ends.
port::TrafficPort open_xdp_port(const config::DatapathConfig& datapath, const nat::NatLayout& layout,
                                const nat::NatSettings& nat, NodeIndex self, const peer::SharedKey& key);

}  // namespace ftnat::node

// A SwitchDevice on DPDK's vhost driver, for a node that runs virtio-user.
#pragma once

#include "bench/dpdk/switch_device.h"
#include "config/config.h"

namespace ftnat::bench {

// One device for each node of `config`, on the sockets of get_socket_path(). thread_count threads call them.
// It starts DPDK, so a process can call it once.
std::vector<std::unique_ptr<SwitchDevice>> create_vhost_devices(const config::Config& config,
                                                                std::size_t thread_count);

}  // namespace ftnat::bench

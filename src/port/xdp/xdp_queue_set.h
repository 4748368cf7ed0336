// The workers' queues on two Linux interfaces, over AF_XDP. docs/deployment.md describes the network around
// them.
#pragma once

#include <memory>

#include "port/port_queue.h"
#include "port/xdp/interface.h"
#include "port/xdp/next_hop.h"

namespace ftnat::port {

// Queue q of each interface belongs to worker q % worker_count. The arrays are indexed by Side, and the
// resolvers outlive the result. Throws InputError if an interface cannot work. The kernel detaches the queues
// when the process ends, however it ends.
std::unique_ptr<QueueSet> open_xdp_queues(const std::array<Interface, 2>& interfaces,
                                          const std::array<NextHopResolver*, 2>& resolvers,
                                          const XdpSettings& settings, std::uint32_t worker_count);

}  // namespace ftnat::port

// The node's end of the shared-memory ring port.
#pragma once

#include <filesystem>
#include <memory>

#include "port/traffic_port.h"

namespace ftnat::port {

// Claims a free lane of ring_file, which a RingNetwork has created with worker_count queues, and touches its
// memory. Throws InputError if the file is missing, has another format or queue count, or has no free lane.
TrafficPort create_ring_port(const std::filesystem::path& ring_file, std::size_t worker_count,
                             NodeIndex self);

}  // namespace ftnat::port

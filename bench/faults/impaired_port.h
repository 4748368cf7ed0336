// A decorator on one node's TrafficPort that stalls or slows workers, or stops the process at a StopPoint.
// It also records the NodeObservations.
#pragma once

#include "bench/faults/fault_control.h"
#include "port/traffic_port.h"

namespace ftnat::bench {

// `control` must outlive the result.
port::TrafficPort impair_port(port::TrafficPort port, NodeIndex self, std::size_t worker_count,
                              FaultControl& control);

}  // namespace ftnat::bench

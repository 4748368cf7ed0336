#pragma once

#include "bench/traffic/traffic_run.h"

namespace ftnat::bench {

// The connections of a synthetic workload's measured period, drawn from the generator's distributions. They
// have no extras and no bursts. Throws InputError if a trace cannot hold that many.
std::vector<TraceFlow> synthesize_trace(const Workload& workload);

}  // namespace ftnat::bench

// The faults of a workload, with [random_faults] drawn from its seed.
#pragma once

#include "bench/workload.h"

namespace ftnat::bench {

// The same workload always gives the same faults. Each heals by itself, and at_s is unused.
std::vector<Fault> draw_random_faults(const Workload& workload);

// The [[fault]] tables, then the random faults.
std::vector<Fault> list_all_faults(const Workload& workload);

}  // namespace ftnat::bench

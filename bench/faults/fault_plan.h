// The faults of a workload, with [random_faults] drawn from its seed.
#pragma once

#include "bench/workload.h"

namespace ftnat::bench {

// [[fault_sequence]], then the random faults. The same workload always gives the same ones.
std::vector<Fault> list_sequential_faults(const Workload& workload);

// The [[fault]] tables, then the sequential faults.
std::vector<Fault> list_all_faults(const Workload& workload);

}  // namespace ftnat::bench

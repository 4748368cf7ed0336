// The pools, classes, firewall rules and exempt prefixes that a workload can ask for. They cost the nodes
// their look-ups, but change no verdict, so the checker need not know them.
#pragma once

#include "bench/traffic/traffic_run.h"
#include "bench/workload.h"
#include "nat/policy/settings.h"

namespace ftnat::bench {

// `settings` is otherwise complete, since each class repeats its limits.
void add_large_policy(const Workload& workload, const AddressPlan& addresses, nat::NatSettings& settings);

}  // namespace ftnat::bench

// Reads the subscribers' counters from a local group whose traffic has ended.
#pragma once

#include "bench/group/local_group.h"
#include "bench/report/counter_check.h"

namespace ftnat::bench {

// A node that is beyond `allowance`, or refuses the request, is read again a few times, since its counters
// follow the log. Throws std::runtime_error if the last request fails.
CounterComparison compare_node_counters(const config::NodeConfig& node, const TrafficTotals& emitted,
                                        const CounterAllowance& allowance);

// By node name: the primary and, in a protected group with a hot standby, the replicas. Also throws if the
// group has no primary.
std::map<std::string, CounterComparison> compare_group_counters(LocalGroup& group,
                                                                const TrafficTotals& emitted,
                                                                const CounterAllowance& allowance);

}  // namespace ftnat::bench

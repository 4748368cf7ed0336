// Reads the subscribers' counters from a local group whose traffic has ended.
#pragma once

#include "bench/group/local_group.h"
#include "bench/report/counter_check.h"

namespace ftnat::bench {

// By node name: the primary and, in a protected group with a hot standby, the replicas. A node beyond
// `allowance` is read again a few times, since its counters follow the log. Throws std::runtime_error if the
// group has no primary or a node does not answer.
std::map<std::string, CounterComparison> compare_group_counters(LocalGroup& group,
                                                                const TrafficTotals& emitted,
                                                                const CounterAllowance& allowance);

}  // namespace ftnat::bench

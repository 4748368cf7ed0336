// Compares a node's subscriber counters with the packets of the whole run. traffic_totals.h defines a count.
#pragma once

#include "bench/report/report.h"

namespace ftnat::bench {

// The counts that a primary emits in this time before it crashes may be lost.
constexpr MonotonicNs kMaxCountLossNs = 10 * kMillisecondNs;

struct CounterAllowance {
  std::uint64_t missing_count = 0;  // Of emitted packets.
  std::uint64_t extra_count = 0;    // A packet is counted when it is translated, and may be lost after that.
};

// Each epoch but the last may lose the counts of its last kMaxCountLossNs, unless it ended in a planned
// handover. A primary that a fault has cut off from its peers has, for them, crashed at that time.
CounterAllowance compute_counter_allowance(const RunResult& totals, const std::vector<FaultRecord>& records,
                                           const std::vector<RefusalWindow>& refusals);

struct CounterComparison {
  TrafficCount missing;
  TrafficCount extra;

  CounterComparison(const TrafficTotals& counters, const TrafficTotals& emitted)
      : missing(emitted.get_excess(counters)), extra(counters.get_excess(emitted)) {}
  [[nodiscard]] bool is_within(const CounterAllowance& allowance) const;
};

// Sets "counters" to the largest differences of the nodes, and adds a failure for each node beyond
// `allowance`.
void check_counters(Report& report, const std::map<std::string, CounterComparison>& comparisons_by_node,
                    const CounterAllowance& allowance);

}  // namespace ftnat::bench

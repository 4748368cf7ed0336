// Compares a node's subscriber counters with the packets of the whole run. traffic_totals.h defines a count.
#pragma once

#include "bench/report/report.h"

namespace ftnat::bench {

// The counts that a node emits in this time before it crashes may be lost: it sends them once a millisecond,
// and they then have to commit.
constexpr MonotonicNs kMaxCountLossNs = 2 * kMillisecondNs;
// The same if its workers do not poll. One that has unsent counts sleeps for a millisecond.
constexpr MonotonicNs kMaxSleepingCountLossNs = kMaxCountLossNs + kMillisecondNs;
// The same if its link thread also has to wait for a CPU.
constexpr MonotonicNs kMaxUnpinnedCountLossNs = 10 * kMillisecondNs;

struct CounterAllowance {
  std::uint64_t missing_count = 0;   // Of emitted packets.
  std::uint64_t extra_count = 0;     // Of packets that the checker never received.
  std::uint64_t unpinned_count = 0;  // The part of missing_count that only a wait for a CPU explains.
};

// Only a crash loses counts, or a cut from the peers that never heals. A node that was cut off before its
// crash has, for them, crashed at that time. A count needs an emission, unless is_counted_first
// (output_commit = "all"), but the fence or a tunnel may drop what a node has emitted.
CounterAllowance compute_counter_allowance(const Measurement& measurement, const RunResult& totals,
                                           const std::vector<RefusalWindow>& refusals, bool is_counted_first);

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

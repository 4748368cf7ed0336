#include "bench/report/counter_check.h"

#include <fmt/format.h>

#include "bench/traffic/traffic_run.h"

namespace ftnat::bench {
namespace {

// The checker sees an emission up to this long after it happened.
constexpr MonotonicNs kMaxPollDelayNs = 50 * kMillisecondNs;

// From when the peers heard nothing of the nodes that `crash` stopped.
MonotonicNs find_isolation_start(const FaultRecord& crash, const std::vector<FaultRecord>& records) {
  MonotonicNs start_ns = crash.started_at;
  for (const FaultRecord& record : records) {
    const Fault& fault = record.fault;
    const bool is_in_force = record.started_at < crash.started_at &&
                             record.healed_at.value_or(crash.started_at) >= crash.started_at;
    if (!is_in_force || !is_failure(fault.action) || (record.node_mask & crash.node_mask).none()) continue;
    start_ns = std::min(start_ns, fault.action == FaultAction::kSlowLink
                                      ? crash.started_at - convert_s_to_ns(fault.delay_ms / 1000)
                                      : record.started_at);
  }
  return start_ns;
}

// Whether the fault's nodes still have counts that they cannot send when the counters are read.
bool is_lasting_cut(const FaultRecord& record) {
  using enum FaultAction;
  const FaultAction action = record.fault.action;
  return !record.healed_at && (action == kPause || action == kPartition || action == kPartitionOneWay ||
                               action == kPartitionInbound || action == kBlockedTcp);
}

std::uint64_t count_crash_losses(const Measurement& measurement, const FaultRecord& crash,
                                 MonotonicNs window_ns) {
  // Behind a gateway the survivors' counts are among them, so only the tunnel's own delay is added.
  constexpr MonotonicNs kMaxTunnelDelayNs = 5 * kMillisecondNs;
  const auto& emitted_counts = measurement.period.emitted_counts;
  const auto get_index = [&](MonotonicNs time_ns) {
    return std::min<std::size_t>(std::max<MonotonicNs>(time_ns - measurement.start_ns, 0) / kMillisecondNs,
                                 emitted_counts.size());
  };
  // A node that is cut off emits until its read lease ends.
  const MonotonicNs emission_ns = is_lasting_cut(crash) ? ForwardingLimits().read_lease_ns : kCrashWindowNs;
  const std::size_t end = get_index(crash.started_at + emission_ns +
                                    (measurement.identifies_nodes ? kMaxPollDelayNs : kMaxTunnelDelayNs));
  const MonotonicNs start_ns = find_isolation_start(crash, measurement.faults) - window_ns;
  std::uint64_t loss_count = 0;
  for (std::size_t index = get_index(start_ns); index < end; ++index) {
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      if (crash.node_mask[node] || !measurement.identifies_nodes) loss_count += emitted_counts[index][node];
    }
  }
  return loss_count;
}

bool is_at_most(const TrafficCount& difference, std::uint64_t packet_count) {
  return difference.packet_count <= packet_count && difference.byte_count <= packet_count * kMaxFrameBytes;
}

}  // namespace

CounterAllowance compute_counter_allowance(const Measurement& measurement, const RunResult& totals,
                                           const std::vector<RefusalWindow>& refusals,
                                           bool is_counted_first) {
  CounterAllowance allowance{.extra_count = totals.unemitted_count};
  for (const RefusalWindow& window : refusals)
    allowance.extra_count -= std::min(allowance.extra_count, window.count.value_or(0));
  // A hairpin packet is two counts.
  if (measurement.identifies_nodes && !is_counted_first) allowance.extra_count = 2 * totals.fenced_packets;
  for (const FaultRecord& record : measurement.faults) {
    const Fault& fault = record.fault;
    const bool loses_counts =
        (is_restart(fault) && fault.action != FaultAction::kStop) || is_lasting_cut(record);
    if (!loses_counts || record.node_mask.none() || (is_counted_first && !is_multiple_failure(fault)))
      continue;
    const std::uint64_t loss_count = count_crash_losses(
        measurement, record, measurement.is_pinned ? kMaxCountLossNs : kMaxUnpinnedCountLossNs);
    allowance.missing_count += loss_count;
    if (!measurement.is_pinned && !is_multiple_failure(fault))
      allowance.unpinned_count +=
          loss_count - count_crash_losses(measurement, record, kMaxSleepingCountLossNs);
  }
  return allowance;
}

bool CounterComparison::is_within(const CounterAllowance& allowance) const {
  return is_at_most(missing, allowance.missing_count) && is_at_most(extra, allowance.extra_count);
}

void check_counters(Report& report, const std::map<std::string, CounterComparison>& comparisons_by_node,
                    const CounterAllowance& allowance) {
  std::uint64_t missing_count = 0;
  std::uint64_t extra_count = 0;
  for (const auto& [node, comparison] : comparisons_by_node) {
    const auto& [missing, extra] = comparison;
    missing_count = std::max(missing_count, missing.packet_count);
    extra_count = std::max(extra_count, extra.packet_count);
    if (comparison.is_within(allowance)) continue;
    add_failure(
        report, "counters",
        fmt::format("the subscribers' counters on node {} lack {} packets and {} bytes, and have {} "
                    "packets and {} bytes too many, where crashes and losses explain {} and {} packets",
                    node, missing.packet_count, missing.byte_count, extra.packet_count, extra.byte_count,
                    allowance.missing_count, allowance.extra_count));
  }
  report["counters"] = {{"checked_nodes", comparisons_by_node.size()},
                        {"missing_packets", missing_count},
                        {"allowed_missing_packets", allowance.missing_count},
                        {"unpinned_allowance_packets", allowance.unpinned_count},
                        {"extra_packets", extra_count},
                        {"allowed_extra_packets", allowance.extra_count}};
}

}  // namespace ftnat::bench

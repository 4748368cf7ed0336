// What the checker measures, all of it from packets. bench/traffic/README.md has the exact definitions.
#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "bench/traffic/latency_histogram.h"
#include "bench/traffic/traffic_totals.h"

namespace ftnat::bench {

enum class Violation : std::uint8_t {
  kBrokenConnections,
  kChangedTranslations,
  kWrongVerdicts,
  kDoubleBoundPorts,
  kDuplicatePackets,
  kStaleEpochPackets,  // P6: from a node that cannot have a read lease.
  kCorruptPackets,
  kQuotaOverruns,
  kLatePackets,
  kMisorderedPackets
};

// The report's keys, indexed by Violation.
constexpr std::array kViolationNames = {"broken_connections", "changed_translations", "wrong_verdicts",
                                        "double_bound_ports", "duplicate_packets",    "stale_epoch_packets",
                                        "corrupt_packets",    "quota_overruns",       "late_packets",
                                        "misordered_packets"};

using ViolationCounts = std::array<std::uint64_t, kViolationNames.size()>;

// One interval of the time series.
struct TimeSample {
  std::uint64_t offered_packets = 0;    // Scheduled in this interval.
  std::uint64_t delivered_packets = 0;  // Emitted by the NAT in this interval.
  std::uint64_t lost_packets = 0;       // Valid, scheduled in this interval and never emitted.
  float mean_latency_us = 0;            // Of the delivered packets.
  float max_latency_us = 0;
};

struct MarkedFault {
  using NodeMask = std::bitset<kGroupSize + 1>;  // The last bit is for packets that were steered to no node.

  MonotonicNs time_ns = 0;
  double added_latency_ms =
      0;  // Latency up to this far above the usual, as a slow link causes, is no outage.
  // If the fault causes no outage, the packets lost just before it count for it only at these nodes.
  NodeMask loss_nodes = NodeMask().set();
};

// An interval without full service. A marked fault that disturbed no packet has outage_ms = 0.
struct Outage {
  double start_s = 0;  // From the start of the period.
  double outage_ms = 0;
  std::uint64_t lost_packets = 0;
  bool has_ended = true;  // False: service had not resumed at the end of the period.
  double loss_ms = 0;     // From start_s to the scheduled time of the last lost packet, or 0.
  std::uint64_t lost_established_packets = 0;
  // By the node that they were steered to.
  std::array<std::uint64_t, kGroupSize> lost_packets_by_node{};
};

// An interval outside the marked faults' outages in which packets took over 1 ms.
struct Delay {
  double start_s = 0;  // From the start of the period.
  double duration_ms = 0;
  std::uint32_t max_latency_us = 0;
  std::uint32_t max_steady_latency_us = 0;  // Without first packets, handshakes and closes.
};

// An interval in which the NAT refused first packets because of a quota or the pool.
struct RefusalWindow {
  MonotonicNs start_ns = 0;
  MonotonicNs end_ns{INT64_MAX};
  // As the nodes counted them. Empty: unknown, so the NAT's ICMP answers must show when it refused any.
  std::optional<std::uint64_t> count;
};

// `subscriber` sent a packet that the NAT emitted from `external` at wall_time_ms.
struct PortSample {
  Endpoint external;
  WallTimeMs wall_time_ms = 0;
  std::string subscriber;  // As the NAT's commands name it.
};

struct PeriodResult {
  double duration_s = 0;
  double offered_pps = 0;  // Includes the packets that the NAT must drop.
  double delivered_pps = 0;
  double delivered_gbps = 0;
  double connections_per_second = 0;           // Connections whose first packet was emitted.
  std::uint64_t live_connections = 0;          // At the end of the period.
  std::uint64_t valid_packets = 0;             // Offered packets that the NAT should emit.
  std::uint64_t lost_packets = 0;              // Outside marked faults' outages, and not refusals.
  std::uint64_t lost_first_packets = 0;        // Of lost_packets.
  std::uint64_t lost_established_packets = 0;  // Of lost_packets.
  std::uint64_t outage_lost_packets = 0;       // The sum over `faults`.
  std::uint64_t refusal_packets = 0;           // First packets that a quota or the pool refused.
  std::uint64_t full_queue_packets = 0;        // Offered packets for which the NAT's queue had no room.
  double slow_threshold_us = 0;                // A higher latency counts toward an outage.
  bool is_generator_behind = false;            // The generator could not offer the load. It fails the run.
  double max_generator_lag_ms = 0;
  LatencyHistogram latency_all;
  LatencyHistogram latency_first_packet;
  LatencyHistogram latency_established;  // Outages included.
  std::uint64_t reordered_packets = 0;   // Between nodes.
  std::array<std::uint64_t, kGroupSize> emitted_packets_by_node{};
  // The counts (traffic_totals.h) that each node emitted, by the millisecond in which they were observed.
  std::vector<std::array<std::uint32_t, kGroupSize>> emitted_counts;
  std::vector<Outage> faults;            // One for each call of mark_fault, in order.
  std::vector<Outage> unmarked_outages;  // No marked fault is behind them. Part of lost_packets.
  double sample_interval_ms = 0;
  std::vector<TimeSample> time_series;
  std::vector<Delay> delays;
};

// Totals of the whole run: the warm-up, every period and the final probe.
struct RunResult {
  ViolationCounts violations{};
  std::vector<std::string> violation_examples;  // The first few of each kind, one line each.
  std::uint64_t checked_packets = 0;
  std::uint64_t probed_connections = 0;
  bool is_probe_complete = true;  // False: the NAT took no packets, so the final probe was abandoned.
  std::uint64_t refused_connections = 0;
  // Of refused_connections: the NAT sent their thread no ICMP host unreachable during their attempts.
  std::uint64_t silent_warm_up_refusals = 0;
  std::uint64_t silent_period_refusals = 0;
  std::vector<PortSample> port_samples;
  std::vector<Ipv4Address> external_addresses;  // Those that were seen in a binding, in order.
  TrafficTotals emitted_traffic;
  std::uint64_t unemitted_count = 0;  // The counts of valid packets that were sent and never emitted.
  std::uint64_t fenced_packets = 0;   // Transmitted by a node, and dropped by the fence.
};

}  // namespace ftnat::bench

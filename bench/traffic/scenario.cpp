#include "bench/traffic/scenario.h"

#include <bit>

#include "bench/traffic/tuple_plan.h"

namespace ftnat::bench {
namespace {

// The NAT expires an entry up to an eighth of its timeout and about a second late.
double get_latest_expiry_s(double timeout_s) { return timeout_s * 1.125 + 2; }

std::vector<std::uint32_t> divide_subscribers(const Workload& workload, const TrafficOptions& options) {
  std::vector<std::uint32_t> counts(options.thread_count, workload.subscriber_count / options.thread_count);
  for (std::size_t index = 0; index < workload.subscriber_count % options.thread_count; ++index)
    ++counts[index];
  return counts;
}

std::vector<std::uint32_t> divide_slots(const Workload& workload, const TrafficOptions& options) {
  std::vector<std::uint32_t> counts(options.thread_count);
  for (const TraceFlow& flow : options.trace) ++counts[flow.subscriber_index % options.thread_count];
  if (!options.trace.empty()) return counts;
  const std::vector<std::uint32_t> subscriber_counts = divide_subscribers(workload, options);
  std::uint64_t subscriber_sum = 0;
  std::uint32_t slot_sum = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    subscriber_sum += subscriber_counts[index];
    counts[index] = workload.live_connections * subscriber_sum / workload.subscriber_count - slot_sum;
    slot_sum += counts[index];
  }
  return counts;
}

}  // namespace

std::array<WaitingClass, 5> get_waiting_classes(const Workload& workload) {
  const double rate = workload.connections_per_second;
  const ProtocolMix& mix = workload.mix;
  const WorkloadTimeouts& timeouts = workload.nat.timeouts;
  const double silent_share = workload.tcp_close.silent;
  return {{{WaitingKind::kSilentTcp, rate * mix.tcp * silent_share, timeouts.tcp_established},
           {WaitingKind::kUdp, rate * mix.udp, timeouts.udp},
           {WaitingKind::kEcho, rate * mix.icmp_echo, timeouts.icmp},
           {WaitingKind::kClosedTcp, rate * mix.tcp * (1 - silent_share), timeouts.tcp_closed},
           {WaitingKind::kDns, rate * mix.dns, timeouts.dns}}};
}

// The prefilled entries all start their timeouts during the warm-up, so for a while they add to those that
// the run itself leaves.
std::uint64_t estimate_table_entries(const Workload& workload, const TrafficOptions& options) {
  constexpr double kMargin = 1.03;
  constexpr double kMinSpareCount = 4096;
  auto count = static_cast<double>(options.trace.size());
  if (options.trace.empty()) {
    count = workload.live_connections + workload.connections_per_second * (1 + workload.round_trip_ms / 250);
    for (const auto& [kind, rate, timeout_s] : get_waiting_classes(workload)) {
      const double prefill_s = workload.prefill_waiting_entries ? timeout_s : 0;
      count += rate * (prefill_s + std::min(get_latest_expiry_s(timeout_s), workload.duration_s));
    }
  }
  for (const Burst& burst : workload.bursts) {
    if (burst.kind != BurstKind::kConnections && burst.kind != BurstKind::kSynFlood) continue;
    const double subscriber_count = burst.subscriber_count.value_or(workload.subscriber_count);
    // Each time that a subscriber's source ports wrap, its mappings take one more connection each.
    const double opened_count = burst.rate * burst.duration_s;
    const double round_count = 2 * subscriber_count + opened_count / kSourcePortCount;
    count += std::min(opened_count, round_count * workload.nat.max_ports_per_subscriber);
  }
  // A hairpin connection has two entries.
  return static_cast<std::uint64_t>(count * (kMargin + workload.connection_extras.hairpin) + kMinSpareCount);
}

double estimate_peak_packet_rate(const Workload& workload, const TrafficOptions& options) {
  constexpr double kPacketsPerConnection = 4;
  double base_rate =
      std::max(workload.packets_per_second, workload.connections_per_second * kPacketsPerConnection);
  if (!options.trace.empty()) {
    double packet_count = 0;
    double end_s = 1;
    for (const TraceFlow& flow : options.trace) {
      packet_count += static_cast<double>(flow.outbound_packets) + flow.inbound_packets;
      end_s = std::max(end_s, flow.start_s + flow.duration_s);
    }
    base_rate = packet_count / end_s;
  }
  double burst_rate = 0;
  for (const Burst& burst : workload.bursts) {
    burst_rate = std::max(burst_rate,
                          burst.rate * (burst.kind == BurstKind::kConnections ? kPacketsPerConnection : 1));
  }
  return base_rate + burst_rate;
}

double estimate_peak_connection_rate(const Workload& workload) {
  double burst_rate = 0;
  for (const Burst& burst : workload.bursts) {
    if (burst.kind == BurstKind::kConnections) burst_rate = std::max(burst_rate, burst.rate);
  }
  return workload.connections_per_second + burst_rate;
}

// A refused connection is retried for four seconds, and at twice the capacity half of them are.
std::size_t estimate_transient_count(const Workload& workload) {
  constexpr double kMaxCount = 2e7;
  const double duration_s = 3 * workload.round_trip_ms / 1000 + (workload.is_overload ? 3 : 0.05);
  return static_cast<std::size_t>(std::min(estimate_peak_connection_rate(workload) * duration_s, kMaxCount));
}

port::RingLayout plan_ring_layout(const Workload& workload, const TrafficOptions& options) {
  constexpr double kBufferedS = 0.04;
  constexpr double kMaxBufferCount = 786'432;
  constexpr double kMinBufferCount = 8192;
  constexpr std::uint32_t kMinBuffersPerChannel = 128;
  const std::uint32_t queue_count = workload.nat.worker_count;
  const auto buffer_count = static_cast<std::uint32_t>(std::clamp(
      estimate_peak_packet_rate(workload, options) * kBufferedS, kMinBufferCount, kMaxBufferCount));
  return {.queue_count = queue_count,
          .link_count = options.thread_count,
          .buffer_count = std::max(buffer_count, kMinBuffersPerChannel * queue_count * options.thread_count),
          .node_buffer_count = 256};
}

std::size_t get_packet_record_count(const Workload& workload, const TrafficOptions& options) {
  constexpr double kTrackedS = 8;  // Leaves room for a search for the highest rate.
  const double count = estimate_peak_packet_rate(workload, options) / options.thread_count * kTrackedS;
  return std::bit_ceil(static_cast<std::size_t>(std::clamp(count, 0x1p18, 0x1p20)));
}

std::uint64_t estimate_memory_bytes(const Workload& workload, const TrafficOptions& options) {
  constexpr std::uint64_t kLaneSlackBytes = 8 << 20;
  const std::uint64_t entry_count = estimate_table_entries(workload, options);
  const std::uint64_t slot_count = options.trace.empty() ? workload.live_connections : options.trace.size();
  const port::RingLayout ring = plan_ring_layout(workload, options);
  return BindingTable::estimate_memory_bytes(entry_count) + entry_count * 8 +
         workload.subscriber_count * 16ULL +
         (slot_count + estimate_transient_count(workload) +
          options.thread_count * get_packet_record_count(workload, options) * 4 / 3) *
             kCacheLineBytes +
         ring.lane_count *
             (ring.buffer_count * (port::kNetworkBufferBytes + 2 * kCacheLineBytes) + kLaneSlackBytes);
}

double get_weight_share(const std::vector<RangeSampler>& samplers, std::size_t index) {
  double total_weight = 0;
  for (const RangeSampler& sampler : samplers) total_weight += sampler.get_total_weight();
  return total_weight == 0 ? 0 : samplers[index].get_total_weight() / total_weight;
}

Scenario::Scenario(const Workload& workload_in, TrafficOptions options_in, const port::NetworkEnd& network_in)
    : workload(workload_in),
      options(std::move(options_in)),
      network(network_in),
      queue_count(network.get_queue_count()),
      subscriber_counts(divide_subscribers(workload, options)),
      slot_counts(divide_slots(workload, options)),
      subscriber_samplers(partition_zipf(subscriber_counts, workload.subscriber_skew)),
      slot_samplers(partition_zipf(slot_counts, workload.flow_skew)),
      inboxes(options.thread_count),
      server_sampler(partition_zipf({workload.server_count}, workload.server_skew).front()),
      bindings(estimate_table_entries(workload, options)) {}

}  // namespace ftnat::bench

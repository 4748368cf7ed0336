#include "bench/trace/synthetic_trace.h"

#include <fmt/format.h>

#include <cmath>

#include "base/errors.h"
#include "bench/trace/trace_file.h"
#include "bench/traffic/slot_table.h"

namespace ftnat::bench {
namespace {

constexpr double kWarmUpStartS = -0.001;
constexpr std::uint16_t kServerPort = 443;
constexpr std::uint16_t kDnsPort = 53;
constexpr std::uint32_t kEthernetHeaderBytes = 14;
constexpr std::uint64_t kControlPacketBytes = 46;  // The least that an Ethernet frame carries.
constexpr int kMaxSubscriberAttemptCount = 32;

std::vector<RangeSampler::Range> list_packet_sizes(const Workload& workload) {
  std::vector<RangeSampler::Range> sizes;
  for (const auto& [bytes, weight] : workload.frame_sizes) {
    if (weight > 0) sizes.push_back({weight, bytes - kEthernetHeaderBytes});
  }
  return sizes;
}

// A slot's Connection::id is 1 plus the index of its flow.
class TraceSynthesizer {
 public:
  explicit TraceSynthesizer(const Workload& workload) : workload_(workload) {}

  std::vector<TraceFlow> synthesize_flows() && {
    const ProtocolMix& mix = workload_.mix;
    const auto kinds = RangeSampler::create_from_weights({mix.tcp, mix.udp, mix.dns, mix.icmp_echo});
    const auto live_kinds = RangeSampler::create_from_weights({mix.tcp, mix.udp, 0, mix.icmp_echo});
    for (std::uint32_t index = 0; index < slots_.size() && live_kinds.get_total_weight() > 0; ++index) {
      open_flow(live_kinds, kWarmUpStartS);
    }
    packet_count_ = 0;
    const double connection_count = workload_.connections_per_second * workload_.duration_s;
    for (std::uint64_t index = 0; static_cast<double>(index) < connection_count; ++index) {
      const double time_s = static_cast<double>(index) / workload_.connections_per_second;
      add_data_packets(time_s);
      open_flow(kinds, time_s);
    }
    add_data_packets(workload_.duration_s);
    for (const Connection& slot : slots_.get_all()) {
      if (!slot.is_vacant()) extend_flow(flows_[slot.id - 1]);
    }
    return std::move(flows_);
  }

 private:
  std::uint32_t draw_subscriber() {
    // Where the likely subscribers are all at their limit, any other will do.
    for (int attempt = 0;; ++attempt) {
      const std::uint32_t index = attempt < kMaxSubscriberAttemptCount
                                      ? subscriber_order_.apply(subscribers_.draw(random_))
                                      : random_.draw_below(workload_.subscriber_count);
      const bool is_below_limit = live_counts_[index] < workload_.max_connections_per_subscriber;
      if (is_below_limit || attempt == 2 * kMaxSubscriberAttemptCount) return index;
    }
  }

  void open_flow(const RangeSampler& kinds, double time_s) {
    const auto kind = static_cast<ConnectionKind>(kinds.draw(random_));
    const bool is_tcp = kind == ConnectionKind::kTcp;
    const bool is_dns = kind == ConnectionKind::kDns;
    const bool is_echo = kind == ConnectionKind::kEcho;
    const std::uint32_t outbound_count = is_tcp ? 4 : 1;
    const std::uint32_t inbound_count = is_tcp ? 2 : is_dns ? 1 : 0;
    flows_.push_back({.start_s = time_s,
                      .duration_s = workload_.round_trip_ms / 1000,
                      .protocol = is_tcp    ? FlowProtocol::kTcp
                                  : is_echo ? FlowProtocol::kIcmpEcho
                                            : FlowProtocol::kUdp,
                      .subscriber_index = draw_subscriber(),
                      .server_index = servers_.draw(random_),
                      .server_port = is_echo  ? std::uint16_t{0}
                                     : is_dns ? kDnsPort
                                              : kServerPort,
                      .outbound_packets = outbound_count,
                      .inbound_packets = inbound_count,
                      .outbound_bytes = outbound_count * kControlPacketBytes,
                      .inbound_bytes = inbound_count * kControlPacketBytes});
    packet_count_ += outbound_count + inbound_count;
    if (is_dns || slots_.size() == 0) return;
    Connection& slot = slots_.choose_slot();
    if (!slot.is_vacant()) {
      TraceFlow& replaced = flows_[slot.id - 1];
      replaced.duration_s = time_s - replaced.start_s;
      --live_counts_[replaced.subscriber_index];
    }
    slot.id = flows_.size();
    ++live_counts_[flows_.back().subscriber_index];
  }

  void add_data_packets(double until_s) {
    for (; packet_count_ < until_s * workload_.packets_per_second && slots_.size() > 0; ++packet_count_) {
      const Connection& slot = slots_[senders_.draw(random_)];
      if (slot.is_vacant()) continue;
      TraceFlow& flow = flows_[slot.id - 1];
      const bool is_inbound = random_.draw_chance(workload_.inbound_share);
      ++(is_inbound ? flow.inbound_packets : flow.outbound_packets);
      (is_inbound ? flow.inbound_bytes : flow.outbound_bytes) += packet_sizes_.draw(random_);
    }
  }

  // A connection that outlasts the period continues at its rate for as long again.
  void extend_flow(TraceFlow& flow) const {
    flow.duration_s = 2 * (workload_.duration_s - flow.start_s);
    const bool is_tcp = flow.protocol == FlowProtocol::kTcp;
    const auto double_data = [](std::uint32_t& count, std::uint64_t& bytes, std::uint32_t control_count) {
      count += count - control_count;
      bytes += bytes - control_count * kControlPacketBytes;
    };
    double_data(flow.outbound_packets, flow.outbound_bytes, is_tcp ? 4 : 1);
    double_data(flow.inbound_packets, flow.inbound_bytes, is_tcp ? 2 : 0);
  }

  const Workload& workload_;
  Random random_{workload_.seed, 0};
  SlotTable slots_{workload_.live_connections, random_};
  RangeSampler subscribers_ = partition_zipf({workload_.subscriber_count}, workload_.subscriber_skew).front();
  RangeSampler servers_ = partition_zipf({workload_.server_count}, workload_.server_skew).front();
  RangeSampler senders_ = partition_zipf({workload_.live_connections}, workload_.flow_skew).front();
  RangeSampler packet_sizes_{list_packet_sizes(workload_)};
  Permutation subscriber_order_{workload_.subscriber_count, random_};
  std::vector<std::uint32_t> live_counts_ = std::vector<std::uint32_t>(workload_.subscriber_count);
  std::vector<TraceFlow> flows_;
  double packet_count_ = 0;  // Of the period so far.
};

}  // namespace

std::vector<TraceFlow> synthesize_trace(const Workload& workload) {
  const double flow_count = workload.live_connections + workload.connections_per_second * workload.duration_s;
  if (flow_count > kMaxTraceFlowCount) {
    throw InputError(
        fmt::format("the trace would have {:.0f} flows; the limit is {}; lower --scale or --duration",
                    flow_count, kMaxTraceFlowCount));
  }
  return TraceSynthesizer(workload).synthesize_flows();
}

}  // namespace ftnat::bench

#include "bench/traffic/trace_replay.h"

namespace ftnat::bench {
namespace {

// The flow's packet counts by direction, less those that open and close it.
std::array<std::uint64_t, 2> count_data_packets(const TraceFlow& flow) {
  const bool is_tcp = flow.protocol == FlowProtocol::kTcp;
  return {flow.outbound_packets - std::min(flow.outbound_packets, is_tcp ? 4U : 1U),
          flow.inbound_packets - std::min(flow.inbound_packets, is_tcp ? 2U : 0U)};
}

// The size that gives the flow its byte count, if every other packet is a bare TCP header.
std::uint16_t get_data_frame_bytes(const TraceFlow& flow, std::uint8_t direction) {
  constexpr double kEthernetBytes = 14;
  const double packet_count = direction == kOutbound ? flow.outbound_packets : flow.inbound_packets;
  const auto ip_bytes =
      static_cast<double>(direction == kOutbound ? flow.outbound_bytes : flow.inbound_bytes);
  const auto data_count = static_cast<double>(count_data_packets(flow)[direction]);
  const double data_bytes = ip_bytes - (packet_count - data_count) * (kTcpHeadersBytes - kEthernetBytes);
  return static_cast<std::uint16_t>(
      std::clamp<double>(data_bytes / data_count + kEthernetBytes, kMinFrameBytes, kMaxFrameBytes));
}

ConnectionKind get_kind(const TraceFlow& flow) {
  if (flow.protocol == FlowProtocol::kTcp) return ConnectionKind::kTcp;
  if (flow.protocol == FlowProtocol::kIcmpEcho) return ConnectionKind::kEcho;
  return flow.server_port == 53 ? ConnectionKind::kDns : ConnectionKind::kUdp;
}

}  // namespace

TraceReplay::TraceReplay(const Scenario& scenario, std::size_t thread_index, Endpoints& endpoints)
    : endpoints_(endpoints),
      thread_count_(scenario.options.thread_count),
      is_headers_only_(scenario.options.is_headers_only),
      round_trip_ns_(convert_s_to_ns(scenario.workload.round_trip_ms / 1000)) {
  for (const TraceFlow& flow : scenario.options.trace) {
    if (flow.subscriber_index % thread_count_ != thread_index) continue;
    flows_.push_back(&flow);
    early_flow_count_ += flow.start_s < 0;
  }
  std::ranges::stable_sort(flows_, {}, &TraceFlow::start_s);
}

MonotonicNs TraceReplay::get_packet_ns(const TraceFlow& flow, std::uint64_t packet_index) const {
  const auto [outbound_count, inbound_count] = count_data_packets(flow);
  const MonotonicNs first_ns =
      convert_s_to_ns(flow.start_s) + (flow.protocol == FlowProtocol::kTcp ? 2 : 1) * round_trip_ns_;
  const MonotonicNs span_ns =
      std::max<MonotonicNs>(convert_s_to_ns(flow.start_s + flow.duration_s) - first_ns, 0);
  const double progress =
      static_cast<double>(packet_index + 1) / static_cast<double>(outbound_count + inbound_count + 1);
  return first_ns + static_cast<MonotonicNs>(progress * static_cast<double>(span_ns.get_value()));
}

void TraceReplay::open_next_flow(MonotonicNs time_ns) {
  const std::uint32_t flow_index = opened_count_++;
  const TraceFlow& flow = *flows_[flow_index];
  Connection connection = endpoints_.create_connection(flow.subscriber_index / thread_count_, get_kind(flow),
                                                       flow.server_index, flow.server_port);
  if (flow.protocol == FlowProtocol::kTcp && flow.server_port == kDeniedTcpPort) {
    return endpoints_.send_denied(connection, time_ns);
  }
  connection.target_slot = flow_index;
  if (connection.kind == ConnectionKind::kDns) connection.step = Step::kFirstDatagram;
  endpoints_.open(connection, time_ns);
  // An early flow skips the packets that it sent before the period.
  const auto [outbound_count, inbound_count] = count_data_packets(flow);
  const double skipped_share = flow.start_s >= 0 ? 0 : std::min(-flow.start_s / flow.duration_s, 1.0);
  const auto packet_index =
      static_cast<std::uint64_t>(skipped_share * static_cast<double>(outbound_count + inbound_count));
  events_.push({std::max<MonotonicNs>(get_packet_ns(flow, packet_index), 0), flow_index, 0, packet_index});
}

MonotonicNs TraceReplay::get_next_open_ns() const {
  return opened_count_ == flows_.size() ? MonotonicNs{INT64_MAX}
                                        : origin_ns_ + convert_s_to_ns(flows_[opened_count_]->start_s);
}

MonotonicNs TraceReplay::get_next_ns() const {
  return std::min(get_next_open_ns(),
                  events_.empty() ? MonotonicNs{INT64_MAX} : origin_ns_ + events_.top().due_ns);
}

bool TraceReplay::run_next_event() {
  // With doubling delays from 1 ms, this outlasts a connection's retries.
  constexpr std::uint32_t kMaxDeferralCount = 13;
  const MonotonicNs time_ns = get_next_ns();
  if (time_ns == get_next_open_ns()) {
    open_next_flow(time_ns);
    return false;
  }
  Event event = events_.top();
  events_.pop();
  const TraceFlow& flow = *flows_[event.flow_index];
  Connection& slot = endpoints_.get_slots()[event.flow_index];
  const auto [outbound_count, inbound_count] = count_data_packets(flow);
  const std::uint64_t packet_count = outbound_count + inbound_count;
  const bool is_close = event.packet_index == packet_count;
  // It waits for the handshake, and for the last packets. One that never passes stays for the final probe.
  if (!endpoints_.is_usable(slot, time_ns) || (is_close && slot.unconfirmed_directions != 0)) {
    event.due_ns += kMillisecondNs.get_value() << event.deferral_count;
    if (++event.deferral_count <= kMaxDeferralCount) events_.push(event);
    return false;
  }
  if (is_close) {
    endpoints_.close(slot, time_ns);
    return false;
  }
  // Interleaves the directions evenly.
  const std::uint8_t direction =
      event.packet_index * inbound_count % packet_count < inbound_count ? kInbound : kOutbound;
  endpoints_.send_data(slot, direction,
                       is_headers_only_ ? kMinFrameBytes : get_data_frame_bytes(flow, direction), time_ns);
  const std::uint64_t next_index = event.packet_index + 1;
  events_.push({std::max(get_packet_ns(flow, next_index), event.due_ns), event.flow_index, 0, next_index});
  return true;
}

}  // namespace ftnat::bench

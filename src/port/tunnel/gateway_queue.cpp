#include "port/tunnel/gateway_queue.h"

#include <netinet/ip.h>

#include "base/clock.h"
#include "port/ethernet/ethernet.h"

namespace ftnat::port {
namespace {

std::uint32_t compute_flow_hash(const Frame& frame) {
  const std::optional<EthernetFrame> parsed = parse_ethernet({frame.data, frame.length});
  if (!parsed || parsed->payload.size() < sizeof(iphdr)) return 0;
  const auto header = load_unaligned<iphdr>(parsed->payload.data());
  return hash_addresses(ntohl(header.saddr), ntohl(header.daddr));
}

}  // namespace

GatewayQueue::GatewayQueue(const GatewayOptions& options, PortQueue& network)
    : network_(network),
      batch_ns_(convert_us_to_ns(options.batch_us)),
      read_lease_ns_(options.limits.read_lease_ns),
      encrypt_frames_(options.tunnel.encrypt_frames),
      steering_(options.steering),
      socket_(options.get_address(), network, std::bind_front(&GatewayQueue::accept_datagram, this)),
      stale_detector_(network, options.limits.get_usable_hold_ns(), get_monotonic_ns()) {}

void GatewayQueue::set_paths(const NodePaths& paths) {
  flush_frames(get_monotonic_ns());
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const std::optional<DataPath>& path = paths[node];
    if (!path) {
      channels_[node].reset();
    } else if (!channels_[node] || channels_[node]->path.keys != path->keys) {
      channels_[node] = std::make_unique<DataChannel>(*path, encrypt_frames_);
      received_sequences_[node] = 0;
    }
  }
}

bool GatewayQueue::forward_to_nodes(ForwarderSet forwarders, MonotonicNs now_ns) {
  pause_counter_.count_pauses(now_ns);
  if (drop_monitor_.is_sample_due(now_ns)) sample_drops(now_ns);
  const std::span<const Frame> frames(frames_.data(), network_.receive(frames_));
  const bool is_stale = stale_detector_.check_burst(frames.size(), frames_.size(), now_ns,
                                                    frames.empty() ? now_ns : get_monotonic_ns());
  if (!frames.empty()) {
    if (is_stale) {
      counters_.expired_frames.add(frames.size());
    } else if (forwarders.is_empty()) {
      counters_.frames_without_node.add(frames.size());
    } else if (steering_ == SteeringMode::kPrimary) {
      send_frames(frames, forwarders.select_node(0), now_ns);
    } else {
      for (const Frame& frame : frames) prefetch_for_read(frame.data);
      for (const Frame& frame : frames)
        send_frames({&frame, 1}, forwarders.select_node(compute_flow_hash(frame)), now_ns);
    }
    network_.release(frames);
  }
  if (frames.size() < frames_.size() && now_ns >= next_flush_ns_) flush_frames(now_ns);
  return frames.size() == frames_.size();
}

void GatewayQueue::send_frames(std::span<const Frame> frames, NodeIndex node, MonotonicNs now_ns) {
  if (!channels_[node]) return counters_.frames_without_node.add(frames.size());
  DataChannel& channel = *channels_[node];
  MonotonicNs& train_start_ns = train_start_times_ns_[node];
  if (!channel.has_pending_frames()) train_start_ns = now_ns;
  socket_.send_frames(frames, channel, create_header(node, train_start_ns));
  if (channel.pending_frame_count <= frames.size()) train_start_ns = now_ns;  // The earlier frames have left.
  counters_.frames_to_nodes.add(frames.size());
}

void GatewayQueue::flush_frames(MonotonicNs now_ns) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (!channels_[node] || !channels_[node]->has_pending_frames()) continue;
    counters_.frames_refused_by_socket.add(
        socket_.flush_frames(*channels_[node], create_header(node, train_start_times_ns_[node])));
    next_flush_ns_ = now_ns + batch_ns_;
  }
}

void GatewayQueue::sample_drops(MonotonicNs now_ns) {
  drop_monitor_.add_sample({.overflow_count = network_.count_overflow_frames() + socket_.count_drops(),
                            .fenced_count = counters_.fenced_datagrams.get(),
                            .host_fault_count = socket_.count_host_faults()},
                           now_ns);
  is_overloaded_.set(drop_monitor_.is_overloaded());
}

DataHeader GatewayQueue::create_header(NodeIndex node, MonotonicNs now_ns) const {
  return {.time_ns = now_ns,
          .acknowledged_sequence = received_sequences_[node],
          .node = static_cast<std::uint16_t>(node)};
}

std::size_t GatewayQueue::forward_to_network() {
  if (!socket_.has_buffered_input()) oldest_token_ns_ = std::numeric_limits<MonotonicNs>::max();
  const std::span<const Frame> frames(frames_.data(), socket_.receive_frames(frames_));
  counters_.incomplete_frames.set(socket_.get_incomplete_frame_count());
  if (frames.empty()) return 0;
  // The nodes' tokens are passed on, since this thread too may be paused after its check.
  const std::size_t emitted_count = network_.transmit(frames, network_.take_fence_token(oldest_token_ns_));
  counters_.frames_from_nodes.add(emitted_count);
  counters_.frames_refused_by_network.add(frames.size() - emitted_count);
  return frames.size();
}

bool GatewayQueue::accept_datagram(const DataHeader& header, MutableBytes datagram) {
  const NodeIndex node = header.node;
  if (node >= kGroupSize || !channels_[node] || !channels_[node]->cipher.open_datagram(datagram)) {
    counters_.unauthenticated_datagrams.add();
    return false;
  }
  received_sequences_[node] = static_cast<std::uint32_t>(header.sequence);
  const MonotonicNs now_ns = get_monotonic_ns();
  if (const std::optional<DataProbe> probe = parse_data_probe(header, datagram)) {
    DataChannel& channel = *channels_[node];
    if (const bool is_minimal = header.requests_min_mtu != 0; is_minimal != channel.uses_min_mtu) {
      flush_frames(now_ns);
      channel.select_mtu(is_minimal);
    }
    socket_.send_probe(channel, create_header(node, now_ns),
                       {probe->sequence, probe->sent_ns, pause_counter_.count_pauses(now_ns)});
    return false;
  }
  // The fence (P6).
  if (header.time_ns < now_ns - read_lease_ns_) {
    counters_.fenced_datagrams.add();
    return false;
  }
  oldest_token_ns_ = std::min({oldest_token_ns_, header.time_ns, now_ns});
  return true;
}

}  // namespace ftnat::port

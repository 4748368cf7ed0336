#include "port/tunnel/gateway_queue.h"

#include "base/clock.h"

namespace ftnat::port {

GatewayQueue::GatewayQueue(const TunnelOptions& options, PortQueue& network, MonotonicNs batch_ns)
    : network_(network),
      batch_ns_(batch_ns),
      encrypt_frames_(options.encrypt_frames),
      socket_(options, network, std::bind_front(&GatewayQueue::accept_datagram, this)) {}

void GatewayQueue::set_routing(const QueueRouting& routing) {
  constexpr MonotonicNs kMaxDrainNs = 5 * kMillisecondNs;
  flush_frames();
  if (routing.steering.forwarded_epoch != steering_.forwarded_epoch) {
    const MonotonicNs deadline_ns = get_monotonic_ns() + kMaxDrainNs;
    while (forward_to_network() && get_monotonic_ns() < deadline_ns) continue;
    socket_.discard_accepted_input();
  }
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const std::optional<DataPath>& path = routing.paths[node];
    if (!path) {
      channels_[node].reset();
    } else if (!channels_[node] || channels_[node]->path.keys != path->keys) {
      channels_[node] = std::make_unique<DataChannel>(*path, encrypt_frames_);
    }
  }
  steering_ = routing.steering;
  header_.node = routing.steering.steered_node;
}

bool GatewayQueue::forward_to_node(MonotonicNs now_ns) {
  const std::span<const Frame> frames(frames_.data(), network_.receive(frames_));
  if (!frames.empty() && steering_.steered_node == kNoNode) {
    counters_.frames_without_primary.add(frames.size());
  } else if (!frames.empty()) {
    header_.time_ms = convert_to_whole_ms(now_ns);
    socket_.send_frames(frames, *channels_[header_.node], header_);
    counters_.frames_to_nodes.add(frames.size());
  }
  if (!frames.empty()) network_.release(frames);
  if (socket_.has_pending_frames() && frames.size() < frames_.size() && now_ns >= next_flush_ns_) {
    flush_frames();
    next_flush_ns_ = now_ns + batch_ns_;
  }
  return frames.size() == frames_.size();
}

void GatewayQueue::flush_frames() {
  if (!socket_.has_pending_frames()) return;
  counters_.frames_refused_by_socket.add(socket_.flush_frames(*channels_[header_.node], header_));
}

bool GatewayQueue::forward_to_network() {
  const std::span<const Frame> frames(frames_.data(), socket_.receive_frames(frames_));
  counters_.incomplete_frames.set(socket_.get_incomplete_frame_count());
  if (frames.empty()) return socket_.has_buffered_input();
  const std::size_t emitted_count = network_.transmit(frames, steering_.forwarded_epoch);
  counters_.frames_from_nodes.add(emitted_count);
  counters_.frames_refused_by_network.add(frames.size() - emitted_count);
  return true;
}

bool GatewayQueue::accept_datagram(const DataHeader& header, MutableBytes datagram) {
  if (header.node >= kGroupSize || !channels_[header.node] ||
      !channels_[header.node]->cipher.open_datagram(datagram)) {
    counters_.unauthenticated_datagrams.add();
    return false;
  }
  // The egress fence (P6).
  if (header.epoch == 0 || header.epoch != steering_.forwarded_epoch) {
    counters_.fenced_datagrams.add();
    return false;
  }
  return true;
}

}  // namespace ftnat::port

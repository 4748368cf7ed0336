#include "bench/dpdk/switch_link.h"

#include <numeric>

#include "base/clock.h"
#include "bench/dpdk/wire_frame.h"

namespace ftnat::bench {
namespace {

// From one node in one poll. It exceeds what a thread sends in one, so that the nodes' transmit rings drain.
constexpr std::size_t kMaxCollectedCount = 1024;
constexpr std::uint32_t kIdleNodePollInterval = 16;  // In calls of receive().
constexpr MonotonicNs kSteeringPeriodNs = 20 * kMicrosecondNs;
// As a switch limits the time for which a frame blocks a queue. It exceeds the longest false alarm.
constexpr MonotonicNs kFrameLifetimeNs = 300 * kMillisecondNs;
// For a sender that can wait.
constexpr std::size_t kShortQueueLength = 256;

// A buffer has a cache line for the VLAN tag before its frame. An odd number of lines spreads over cache
// sets.
constexpr std::size_t kBufferStrideBytes = port::kNetworkBufferBytes + 2 * kCacheLineBytes;

std::size_t get_burst_size(const port::RingLayout& layout) {
  return std::max<std::size_t>(kMaxCollectedCount / layout.queue_count, 64);
}

// A node that has failed keeps its frames for a while, beside those of its successor.
std::size_t count_egress_buffers(const port::RingLayout& layout) {
  return std::size_t{layout.get_link_buffer_count()} * 3 / 2;
}

}  // namespace

SwitchLink::SwitchLink(SwitchState& state, const port::RingLayout& layout, std::size_t link_index,
                       SteeringMode steering)
    : state_(state),
      layout_(layout),
      first_queue_index_(link_index * layout.queue_count),
      device_lock_(state.device_locks.get_lock(link_index)),
      router_(steering),
      ports_(state.devices.size(), {.queues = std::vector<EgressQueue>(layout.queue_count)}),
      buffers_(count_egress_buffers(layout) * kBufferStrideBytes),
      free_buffers_(count_egress_buffers(layout)),
      copies_(ports_.size() * layout.queue_count * get_burst_size(layout)) {
  buffers_.prefault();
  std::fill_n(buffers_.data(), buffers_.size(), port::kBufferFillByte);
  std::iota(free_buffers_.rbegin(), free_buffers_.rend(), 0);
}

void SwitchLink::acquire(std::span<port::OfferedFrame> frames) {
  const port::ForwarderSet forwarders = update_steering(get_monotonic_ns());
  for (port::OfferedFrame& offered : frames) {
    offered.frame.data = nullptr;
    if (!offered.is_pinned)
      offered.node = forwarders.is_empty() ? port::kNoForwarder : forwarders.select_node(offered.flow_hash);
    if (offered.node >= ports_.size() || free_buffers_.empty()) continue;
    const NodePort& port = ports_[offered.node];
    if (port.waiting_count >= layout_.get_link_buffer_count() ||
        port.queues[offered.queue_index].get_waiting_frames().size() >=
            (offered.can_wait ? kShortQueueLength : layout_.get_channel_limit()))
      continue;
    offered.frame.handle = free_buffers_.back();
    free_buffers_.pop_back();
    offered.frame.data = &buffers_[offered.frame.handle * kBufferStrideBytes + kCacheLineBytes];
  }
}

void SwitchLink::send(std::span<const port::OfferedFrame> frames) {
  const MonotonicNs now_ns = get_monotonic_ns();
  for (const port::OfferedFrame& offered : frames) {
    if (offered.frame.data == nullptr) continue;
    NodePort& port = ports_[offered.node];
    EgressQueue& queue = port.queues[offered.queue_index];
    convert_to_wire(queue.frames.emplace_back(offered.frame));
    queue.expiry_times_ns.push_back(now_ns + kFrameLifetimeNs);
    port.waiting_mask |= std::uint64_t{1} << offered.queue_index;
    ++port.waiting_count;
  }
  const std::scoped_lock lock(device_lock_);
  flush_queues(now_ns);
}

void SwitchLink::flush_queues(MonotonicNs now_ns) {
  for (NodeIndex node = 0; node < ports_.size(); ++node) {
    NodePort& port = ports_[node];
    if (port.waiting_mask == 0) continue;
    bursts_.clear();
    for (std::uint64_t mask = port.waiting_mask; mask != 0; mask &= mask - 1) {
      const int worker_index = std::countr_zero(mask);
      bursts_.push_back({first_queue_index_ + worker_index, port.queues[worker_index].get_waiting_frames()});
    }
    const bool is_connected = state_.is_connected[node];
    if (is_connected) state_.devices[node]->transmit(bursts_);
    for (const SwitchDevice::Burst& burst : bursts_) {
      remove_frames(port, burst.queue_index - first_queue_index_,
                    is_connected ? burst.sent_count : burst.frames.size(), now_ns);
    }
  }
}

void SwitchLink::remove_frames(NodePort& port, std::size_t worker_index, std::size_t count,
                               MonotonicNs now_ns) {
  EgressQueue& queue = port.queues[worker_index];
  const std::span<const Frame> frames = queue.get_waiting_frames();
  while (count < frames.size() && queue.expiry_times_ns[queue.first_index + count] <= now_ns) ++count;
  for (const Frame& frame : frames.first(count)) {
    restore_fill(frame);
    free_buffers_.push_back(frame.handle);
  }
  port.waiting_count -= count;
  queue.first_index += count;
  if (count == frames.size()) port.waiting_mask &= ~(std::uint64_t{1} << worker_index);
  if (queue.first_index < frames.size() - count) return;  // So each frame moves a bounded number of times.
  const auto removed_count = static_cast<std::ptrdiff_t>(std::exchange(queue.first_index, 0));
  queue.frames.erase(queue.frames.begin(), queue.frames.begin() + removed_count);
  queue.expiry_times_ns.erase(queue.expiry_times_ns.begin(), queue.expiry_times_ns.begin() + removed_count);
}

std::span<const port::EmittedFrame> SwitchLink::receive() {
  copies_.clear();
  received_.clear();
  const MonotonicNs now_ns = get_monotonic_ns();
  const port::ForwarderSet forwarders = update_steering(now_ns);
  const bool polls_idle_nodes = ++poll_count_ % kIdleNodePollInterval == 0;
  const std::scoped_lock lock(device_lock_);
  flush_queues(now_ns);
  for (NodeIndex node = 0; node < ports_.size(); ++node) {
    if (state_.is_connected[node] &&
        (polls_idle_nodes || forwarders.contains(node) || ports_[node].has_emitted))
      collect_frames(node);
  }
  return received_;
}

void SwitchLink::collect_frames(NodeIndex node) {
  const std::size_t first_index = copies_.get_frames().size();
  state_.devices[node]->receive(first_queue_index_, layout_.queue_count, get_burst_size(layout_), copies_);
  const std::span<const Frame> frames = copies_.get_frames().subspan(first_index);
  ports_[node].has_emitted = !frames.empty();
  if (frames.empty()) return;
  // Read last, so that no token is later.
  const std::uint32_t now_ticks = convert_to_ticks(get_monotonic_ns());
  for (Frame frame : frames) {
    if (convert_from_wire(frame, node, now_ticks)) {
      received_.push_back({frame, node});
    } else {
      ++state_.fenced_frame_count;
    }
  }
}

bool SwitchLink::is_backlogged() {
  for (NodeIndex node = 0; node < ports_.size(); ++node) {
    if (ports_[node].waiting_count != 0 && router_.get_forwarders().contains(node)) return true;
  }
  return false;
}

// Each link has its own Router, so that a descheduled link delays no other.
port::ForwarderSet SwitchLink::update_steering(MonotonicNs now_ns) {
  if (now_ns < next_steering_ns_) return router_.get_forwarders();
  next_steering_ns_ = now_ns + kSteeringPeriodNs;
  state_.answer_heartbeats(now_ns);
  for (NodeIndex node = 0; node < ports_.size(); ++node) {
    const port::ReceivedHeartbeat heartbeat = state_.heartbeats[node].load();
    if (std::exchange(ports_[node].heartbeat_ns, heartbeat.arrival_ns) == heartbeat.arrival_ns) continue;
    router_.handle_heartbeat(node, {.health = heartbeat.health, .primary_epoch = heartbeat.primary_epoch},
                             heartbeat.timeout_ns, heartbeat.arrival_ns);
  }
  return router_.update_forwarders(now_ns);
}

}  // namespace ftnat::bench

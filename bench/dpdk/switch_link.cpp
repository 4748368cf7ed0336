#include "bench/dpdk/switch_link.h"

#include "base/clock.h"
#include "bench/dpdk/wire_frame.h"

namespace ftnat::bench {
namespace {

// From one node in one poll. It exceeds what a thread sends in one, so that the nodes' transmit rings drain.
constexpr std::size_t kMaxCollectedCount = 512;
constexpr std::uint32_t kIdleNodePollInterval = 16;  // In calls of receive().
constexpr MonotonicNs kSteeringPeriodNs = 20 * kMicrosecondNs;
// As a switch limits the time for which a frame blocks a queue. It exceeds the longest false alarm.
constexpr MonotonicNs kFrameLifetimeNs = 300 * kMillisecondNs;
// For a sender that can wait.
constexpr std::size_t kShortQueueLength = 256;

// Where the buffer's last trailer replaced the fill bytes. No driver changes this field.
std::uint32_t& get_trailer_offset(rte_mbuf* mbuf) { return mbuf->dynfield1[0]; }

std::size_t get_burst_size(const port::RingLayout& layout) {
  return std::max<std::size_t>(kMaxCollectedCount / layout.queue_count, 64);
}

}  // namespace

// A node that has failed keeps its frames for a while, beside those of its successor.
dpdk::PoolShape SwitchLink::plan_transmit_pool(const port::RingLayout& layout) {
  return {.buffer_count = std::size_t{layout.get_link_buffer_count()} * 3 / 2,
          .frame_bytes = port::kNetworkBufferBytes};
}

dpdk::PoolShape SwitchLink::plan_receive_pool(const port::RingLayout& layout) {
  return {.buffer_count = kGroupSize * layout.queue_count * get_burst_size(layout),
          .frame_bytes = port::kNetworkBufferBytes};
}

SwitchLink::SwitchLink(SwitchState& state, const port::RingLayout& layout, std::size_t link_index,
                       SteeringMode steering)
    : state_(state),
      layout_(layout),
      link_index_(link_index),
      device_lock_(state.device_locks[link_index]),
      pool_(dpdk::create_pool(plan_transmit_pool(layout), port::kBufferFillByte)),
      router_(steering),
      ports_(state.devices.size()) {
  for (NodeIndex node = 0; node < ports_.size(); ++node) {
    for (std::size_t worker = 0; worker < layout.queue_count; ++worker)
      ports_[node].queues.emplace_back(get_queue(node, worker), /*erases_late_frames=*/false);
  }
}

void SwitchLink::acquire(std::span<port::OfferedFrame> frames) {
  dpdk::register_thread();
  const port::ForwarderSet forwarders = update_steering(get_monotonic_ns());
  acquired_mbufs_.clear();
  for (port::OfferedFrame& offered : frames) {
    offered.frame.data = nullptr;
    if (!offered.is_pinned)
      offered.node = forwarders.is_empty() ? port::kNoForwarder : forwarders.select_node(offered.flow_hash);
    if (offered.node >= ports_.size()) continue;
    const NodePort& port = ports_[offered.node];
    if (port.waiting_count >= layout_.get_link_buffer_count() ||
        port.queues[offered.queue_index].get_waiting_count() >=
            (offered.can_wait ? kShortQueueLength : layout_.get_channel_limit()))
      continue;
    rte_mbuf* mbuf = rte_pktmbuf_alloc(pool_);
    if (mbuf == nullptr) continue;
    offered.frame.data = rte_pktmbuf_mtod(mbuf, std::uint8_t*);
    offered.frame.handle = acquired_mbufs_.size();
    std::memset(offered.frame.data + get_trailer_offset(mbuf), port::kBufferFillByte, kTrailerBytes);
    acquired_mbufs_.push_back(mbuf);
  }
}

void SwitchLink::send(std::span<const port::OfferedFrame> frames) {
  const MonotonicNs now_ns = get_monotonic_ns();
  for (const port::OfferedFrame& offered : frames) {
    Frame frame = offered.frame;
    if (frame.data == nullptr) continue;
    rte_mbuf* mbuf = acquired_mbufs_[frame.handle];
    get_trailer_offset(mbuf) = frame.length;
    convert_to_wire(frame);
    mbuf->data_off = frame.data - static_cast<std::uint8_t*>(mbuf->buf_addr);
    mbuf->pkt_len = mbuf->data_len = frame.length;
    NodePort& port = ports_[offered.node];
    port.queues[offered.queue_index].push_frame(mbuf, now_ns + kFrameLifetimeNs);
    port.waiting_mask |= std::uint64_t{1} << offered.queue_index;
    ++port.waiting_count;
  }
  const std::scoped_lock lock(device_lock_);
  flush_queues(now_ns);
}

void SwitchLink::flush_queues(MonotonicNs now_ns) {
  for (NodeIndex node = 0; node < ports_.size(); ++node) {
    NodePort& port = ports_[node];
    for (std::uint64_t mask = port.waiting_mask; mask != 0; mask &= mask - 1) {
      const int worker = std::countr_zero(mask);
      dpdk::TransmitQueue& queue = port.queues[worker];
      port.waiting_count -= queue.get_waiting_count();
      if (state_.is_connected[node]) {
        queue.flush(now_ns);
      } else {
        queue.drop_waiting_frames();
      }
      port.waiting_count += queue.get_waiting_count();
      if (queue.is_idle()) port.waiting_mask &= ~(std::uint64_t{1} << worker);
    }
  }
}

std::span<const port::EmittedFrame> SwitchLink::receive() {
  dpdk::register_thread();
  rte_pktmbuf_free_bulk(received_mbufs_.data(), received_mbufs_.size());
  received_mbufs_.clear();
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
  const std::size_t first_index = received_mbufs_.size();
  std::array<rte_mbuf*, kMaxCollectedCount> mbufs;
  const std::size_t burst_size = get_burst_size(layout_);
  for (std::size_t worker = 0; worker < layout_.queue_count; ++worker) {
    const dpdk::QueueAddress queue = get_queue(node, worker);
    const std::uint16_t count = rte_eth_rx_burst(queue.port_id, queue.queue_id, mbufs.data(), burst_size);
    received_mbufs_.insert(received_mbufs_.end(), mbufs.begin(), mbufs.begin() + count);
  }
  ports_[node].has_emitted = received_mbufs_.size() != first_index;
  if (!ports_[node].has_emitted) return;
  const std::uint32_t now_ticks =
      convert_to_ticks(get_monotonic_ns());  // Read last, so that no token is later.
  for (rte_mbuf* mbuf : std::span(received_mbufs_).subspan(first_index)) {
    Frame frame{rte_pktmbuf_mtod(mbuf, std::uint8_t*), 0, mbuf->data_len};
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
  state_.answer_heartbeats();
  for (NodeIndex node = 0; node < ports_.size(); ++node) {
    const port::ReceivedHeartbeat heartbeat = state_.heartbeats[node].load();
    if (std::exchange(ports_[node].heartbeat_ns, heartbeat.arrival_ns) == heartbeat.arrival_ns) continue;
    router_.handle_heartbeat(node, {.health = heartbeat.health, .primary_epoch = heartbeat.primary_epoch},
                             heartbeat.timeout_ns, heartbeat.arrival_ns);
  }
  return router_.update_forwarders(now_ns);
}

}  // namespace ftnat::bench

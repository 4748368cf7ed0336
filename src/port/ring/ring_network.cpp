#include "port/ring/ring_network.h"

#include <algorithm>
#include <bit>

#include "base/clock.h"
#include "base/memory.h"
#include "port/router.h"

namespace ftnat::port {
namespace {

// From one lane, and from each of its channels. The first exceeds what a generator thread sends between two
// polls, so that one that is late does not fill the lane with completions.
constexpr std::uint32_t kLaneCompletionsPerPoll = 1024;
constexpr std::uint32_t kMinChannelCompletionsPerPoll = 128;
constexpr std::uint32_t kIdleLanePollInterval = 16;  // In calls of receive().
constexpr MonotonicNs kSteeringIntervalNs = 20 * kMicrosecondNs;

// With more buffers than this in use, a backlogged worker misses the caches and the TLB on every frame, slows
// down and stays backlogged (journal/traffic-generator.md).
std::uint32_t count_cached_buffers(const RingLayout& layout) {
  return std::min(layout.buffer_count, std::clamp(2048 * layout.queue_count, 8192U, 16'384U));
}

// Each link has its own Router, so that a descheduled link delays no other.
class alignas(2 * kCacheLineBytes) RingLink final : public NetworkLink {
 public:
  RingLink(const RingFile& file, std::uint32_t link_index, SteeringMode steering,
           const ForwardingLimits& limits, std::atomic<std::uint64_t>& fenced_frame_count)
      : header_(file.get_header()),
        layout_(file.get_layout()),
        capacity_(file.get_ring_capacity()),
        channel_limit_(layout_.get_channel_limit()),
        low_buffer_count_(layout_.get_link_buffer_count() / 4),
        cold_buffer_count_((layout_.buffer_count - count_cached_buffers(layout_)) / layout_.link_count),
        link_index_(link_index),
        max_token_age_(RingDescriptor::convert_to_stamp(limits.read_lease_ns)),
        fenced_frame_count_(fenced_frame_count),
        router_(steering, limits),
        lanes_(layout_.lane_count) {
    for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
      lanes_[lane].buffers = file.get_buffers(lane);
      lanes_[lane].free_buffers.resize(layout_.get_link_buffer_count());  // No page faults at a takeover.
      for (std::size_t queue = 0; queue < layout_.queue_count; ++queue) {
        lanes_[lane].channels.push_back(
            {file.get_channel(lane, queue, link_index), &file.get_sleep_flag(lane, queue)});
      }
    }
  }

  void acquire(std::span<OfferedFrame> frames) override {
    recycle_received_frames();
    const ForwarderSet forwarders = update_steering();
    for (OfferedFrame& offered : frames) {
      Frame& frame = offered.frame;
      frame.data = nullptr;
      if (!offered.is_pinned)
        offered.node = forwarders.is_empty() ? kNoForwarder : forwarders.select_node(offered.flow_hash);
      Lane* lane = node_lanes_[offered.node];
      if (lane == nullptr || lane->free_buffers.size() <= (offered.can_wait ? cold_buffer_count_ : 0))
        continue;
      Channel& channel = lane->channels[offered.queue_index];
      if (channel.lent_count >= channel_limit_) continue;
      ++channel.lent_count;
      frame.handle = lane->free_buffers.back();
      lane->free_buffers.pop_back();
      frame.data = lane->buffers + frame.handle * kNetworkBufferBytes;
      prefetch_for_write(frame.data);
    }
  }

  void send(std::span<const OfferedFrame> frames) override {
    std::array<std::uint64_t, kGroupSize> queue_masks{};
    for (const OfferedFrame& offered : frames) {
      if (offered.frame.data == nullptr) continue;
      const Channel& channel = node_lanes_[offered.node]->channels[offered.queue_index];
      prefetch_for_write(&channel.shared.receive_ring[channel.sent_count & (capacity_ - 1)]);
      queue_masks[offered.node] |= std::uint64_t{1} << offered.queue_index;
    }
    for (const OfferedFrame& offered : frames) {
      const Frame& frame = offered.frame;
      if (frame.data == nullptr) continue;
      Lane& lane = *node_lanes_[offered.node];
      Channel& channel = lane.channels[offered.queue_index];
      const RingDescriptor descriptor{
          frame.handle,
          RingDescriptor::encode_offset(lane.buffers + frame.handle * kNetworkBufferBytes, frame.data),
          frame.length,
          static_cast<std::uint64_t>(frame.side),
          (channel.sent_count & capacity_) != 0,
          lane.generation,
          lane.free_buffers.size() < low_buffer_count_};
      // Release: the frame's bytes.
      channel.shared.receive_ring[channel.sent_count++ & (capacity_ - 1)].store(descriptor,
                                                                                std::memory_order_release);
    }
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      for (std::uint64_t mask = queue_masks[node]; mask != 0; mask &= mask - 1)
        wake_worker(*node_lanes_[node]->channels[std::countr_zero(mask)].sleep_flag);
    }
  }

  std::span<const EmittedFrame> receive() override {
    recycle_received_frames();
    const bool polls_idle_lanes = ++poll_count_ % kIdleLanePollInterval == 0;
    if (polls_idle_lanes) update_steering();  // The router measures silence only while it runs.
    for (Lane& lane : lanes_) {
      if (lane.free_buffers.size() != link_buffer_count_ || polls_idle_lanes) collect_lane(lane);
    }
    return received_;
  }

  [[nodiscard]] bool is_backlogged() override {
    const std::uint32_t limit = layout_.get_channel_share() / 4;
    const auto is_above_limit = [&](const Channel& channel) { return channel.lent_count > limit; };
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      const Lane* lane = node_lanes_[node];
      // A waiting sender does not call acquire(), and a dead node's backlog must not stop it forever.
      if (lane != nullptr && router_.get_forwarders().contains(node) &&
          std::ranges::any_of(lane->channels, is_above_limit) && update_steering().contains(node)) {
        return true;
      }
    }
    return false;
  }

 private:
  struct Channel {
    RingChannel shared;
    std::atomic<std::uint32_t>* sleep_flag;
    std::uint32_t sent_count = 0;
    std::uint32_t completion_count = 0;
    std::uint32_t lent_count = 0;
  };

  struct Lane {
    std::uint8_t* buffers = nullptr;
    std::uint32_t generation = 0;
    MonotonicNs heartbeat_ns = 0;  // The arrival of the last heartbeat that router_ has handled.
    std::vector<Channel> channels;
    std::vector<std::uint32_t> free_buffers;  // A stack: the buffer used last is still in the cache.
  };

  ForwarderSet update_steering() {
    const MonotonicNs now_ns = get_monotonic_ns();
    for (std::size_t lane_index = 0; lane_index < lanes_.size(); ++lane_index) read_heartbeat(lane_index);
    if (now_ns < next_steering_ns_) return router_.get_forwarders();
    next_steering_ns_ = now_ns + kSteeringIntervalNs;
    return router_.update_forwarders(now_ns);
  }

  void read_heartbeat(std::size_t lane_index) {
    Lane& lane = lanes_[lane_index];
    const ReceivedHeartbeat heartbeat = header_.heartbeats[lane_index].load();
    if (heartbeat.arrival_ns == lane.heartbeat_ns) return;
    const std::uint32_t generation = header_.generations[lane_index].load();
    if (generation != lane.generation && !reset_lane(lane, generation)) return;
    lane.heartbeat_ns = heartbeat.arrival_ns;
    std::ranges::replace(node_lanes_, &lane, nullptr);
    Lane*& node_lane = node_lanes_.at(heartbeat.node);
    // An earlier incarnation of the node may have left a heartbeat in another lane.
    if (node_lane != nullptr && node_lane->heartbeat_ns > heartbeat.arrival_ns) return;
    node_lane = &lane;
    router_.handle_heartbeat(heartbeat.node,
                             {.health = heartbeat.health, .primary_epoch = heartbeat.primary_epoch},
                             heartbeat.timeout_ns, heartbeat.arrival_ns);
    next_steering_ns_ = 0;
  }

  // Takes back the buffers that the lane's previous incarnation held. False until its completions are read.
  bool reset_lane(Lane& lane, std::uint32_t generation) const {
    const bool has_completions = std::ranges::any_of(lane.channels, [](const Channel& channel) {
      return channel.shared.publication->load() != channel.completion_count;
    });
    if (has_completions) return false;
    lane.generation = generation;
    for (Channel& channel : lane.channels) channel.sent_count = channel.lent_count = 0;
    lane.free_buffers.resize(link_buffer_count_);
    for (std::uint32_t index = 0; index < link_buffer_count_; ++index) {
      lane.free_buffers[index] = (link_index_ + 1) * link_buffer_count_ - 1 - index;
    }
    return true;
  }

  void collect_lane(Lane& lane) {
    for (const Channel& channel : lane.channels) prefetch_for_read(channel.shared.publication);
    std::array<std::uint32_t, kMaxRingQueueCount> counts;
    std::uint32_t total_count = 0;
    for (std::size_t queue = 0; queue < layout_.queue_count; ++queue) {
      const Channel& channel = lane.channels[queue];
      counts[queue] =
          std::min(channel.shared.publication->load() - channel.completion_count, max_completion_count_);
      total_count += counts[queue];
      for (std::uint32_t offset = 0; offset < counts[queue]; offset += kRingDescriptorsPerLine)
        prefetch_for_read(&get_completion(channel, offset));
      if (counts[queue] != 0) prefetch_for_read(&get_completion(channel, counts[queue] - 1));
    }
    if (total_count == 0) return;
    // Read after the publications, so that no token is later.
    const std::uint32_t now_stamp = RingDescriptor::convert_to_stamp(get_monotonic_ns());
    for (std::size_t queue = 0; queue < layout_.queue_count; ++queue) {
      if (counts[queue] != 0) collect_channel(lane, lane.channels[queue], counts[queue], now_stamp);
    }
  }

  [[nodiscard]] const RingDescriptor& get_completion(const Channel& channel, std::uint32_t offset = 0) const {
    return channel.shared.completion_ring[(channel.completion_count + offset) & (capacity_ - 1)];
  }

  void collect_channel(Lane& lane, Channel& channel, std::uint32_t count, std::uint32_t now_stamp) {
    for (; count != 0; --count, ++channel.completion_count) {
      const RingDescriptor descriptor = get_completion(channel);
      const auto handle = static_cast<std::uint32_t>(descriptor.handle);
      std::uint8_t* buffer = lane.buffers + handle * kNetworkBufferBytes;
      if (handle < layout_.buffer_count) {
        --channel.lent_count;
        lane.free_buffers.push_back(handle);
      } else {
        received_node_buffers_.push_back(buffer);
      }
      if (descriptor.flag == 0) continue;
      // The fence (P6).
      const std::uint32_t token_age = (now_stamp - descriptor.stamp) & RingDescriptor::kStampMask;
      if (token_age >= max_token_age_) {
        ++fenced_frame_count_;
        continue;
      }
      const auto length =
          static_cast<std::uint16_t>(std::min<std::size_t>(descriptor.length, kNetworkBufferBytes));
      received_.push_back(
          {{descriptor.find_frame(buffer), handle, length, static_cast<Side>(descriptor.side)},
           static_cast<NodeIndex>(descriptor.sender_state)});
    }
  }

  void recycle_received_frames() {
    // Release: this thread has finished reading the frame.
    for (std::uint8_t* buffer : received_node_buffers_)
      get_metadata(buffer).is_in_use.store(0, std::memory_order_release);
    received_node_buffers_.clear();
    received_.clear();
  }

  const RingHeader& header_;
  const RingLayout layout_;
  const std::uint32_t capacity_;
  const std::uint32_t channel_limit_;
  const std::uint32_t low_buffer_count_;
  const std::uint32_t cold_buffer_count_;  // The bottom of the stack.
  const std::uint32_t link_index_;
  const std::uint32_t link_buffer_count_ = layout_.get_link_buffer_count();
  const std::uint32_t max_completion_count_ =
      std::max(kLaneCompletionsPerPoll / layout_.queue_count, kMinChannelCompletionsPerPoll);
  const std::uint32_t max_token_age_;
  std::atomic<std::uint64_t>& fenced_frame_count_;
  Router router_;
  MonotonicNs next_steering_ns_ = 0;
  std::vector<Lane> lanes_;
  // The lane of each node's latest heartbeat, or null. The element for kNoForwarder is always null.
  std::array<Lane*, kGroupSize + 1> node_lanes_{};
  std::uint32_t poll_count_ = 0;
  std::vector<EmittedFrame> received_;
  std::vector<std::uint8_t*> received_node_buffers_;
};

}  // namespace

RingNetwork::RingNetwork(std::filesystem::path path, const RingLayout& layout, SteeringMode steering,
                         const ForwardingLimits& limits)
    : path_(std::move(path)), file_(path_, layout) {
  for (std::uint32_t link = 0; link < layout.link_count; ++link) {
    links_.push_back(std::make_unique<RingLink>(file_, link, steering, limits, fenced_frame_count_));
  }
}

RingNetwork::~RingNetwork() { ::unlink(path_.c_str()); }

std::optional<ReceivedHeartbeat> RingNetwork::get_last_heartbeat(NodeIndex node) const {
  ReceivedHeartbeat latest;
  for (const RingHeartbeat& lane_heartbeat : file_.get_header().heartbeats) {
    const ReceivedHeartbeat heartbeat = lane_heartbeat.load();
    if (heartbeat.node == node && heartbeat.arrival_ns > latest.arrival_ns) latest = heartbeat;
  }
  return latest.arrival_ns == 0 ? std::nullopt : std::optional(latest);
}

}  // namespace ftnat::port

#include "port/ring/ring_network.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>

#include "base/memory.h"

namespace ftnat::port {
namespace {

constexpr std::uint32_t kMaxCompletionsPerPoll = 128;  // For each channel.
constexpr std::uint32_t kIdleLanePollInterval = 16;    // In calls of receive().
// With more buffers than this in use, a backlogged worker misses the caches and the TLB on every frame, slows
// down and stays backlogged (journal/traffic-generator.md).
constexpr std::uint32_t kCachedBufferCount = 16'384;
constexpr std::uint32_t kNoEpoch = UINT32_MAX;

class alignas(2 * kCacheLineBytes) RingLink final : public NetworkLink {
 public:
  RingLink(const RingFile& file, std::uint32_t link_index)
      : header_(file.get_header()),
        layout_(file.get_layout()),
        capacity_(file.get_ring_capacity()),
        channel_limit_(layout_.get_channel_limit()),
        low_buffer_count_(layout_.get_link_buffer_count() / 4),
        cold_buffer_count_((layout_.buffer_count - std::min(layout_.buffer_count, kCachedBufferCount)) /
                           layout_.link_count),
        link_index_(link_index),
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
    select_steered_lane();
    for (auto& [frame, queue_index, can_wait] : frames) {
      frame.data = nullptr;
      if (steered_lane_ == nullptr ||
          steered_lane_->free_buffers.size() <= (can_wait ? cold_buffer_count_ : 0))
        continue;
      Channel& channel = steered_lane_->channels[queue_index];
      if (channel.lent_count >= channel_limit_) continue;
      ++channel.lent_count;
      frame.handle = steered_lane_->free_buffers.back();
      steered_lane_->free_buffers.pop_back();
      frame.data = steered_lane_->buffers + frame.handle * kNetworkBufferBytes;
      prefetch_for_write(frame.data);
    }
  }

  void send(std::span<const OfferedFrame> frames) override {
    std::uint64_t queue_mask = 0;
    for (const auto& [frame, queue_index, can_wait] : frames) {
      if (frame.data == nullptr) continue;
      const Channel& channel = steered_lane_->channels[queue_index];
      prefetch_for_write(&channel.shared.receive_ring[channel.sent_count & (capacity_ - 1)]);
      queue_mask |= std::uint64_t{1} << queue_index;
    }
    for (const auto& [frame, queue_index, can_wait] : frames) {
      if (frame.data == nullptr) continue;
      Channel& channel = steered_lane_->channels[queue_index];
      const RingDescriptor descriptor{frame.handle,
                                      frame.length,
                                      static_cast<std::uint64_t>(frame.side),
                                      (channel.sent_count & capacity_) != 0,
                                      steered_lane_->generation,
                                      steered_lane_->free_buffers.size() < low_buffer_count_};
      // Release: the frame's bytes.
      channel.shared.receive_ring[channel.sent_count++ & (capacity_ - 1)].store(descriptor,
                                                                                std::memory_order_release);
    }
    for (; queue_mask != 0; queue_mask &= queue_mask - 1) {
      std::atomic<std::uint32_t>& flag = *steered_lane_->channels[std::countr_zero(queue_mask)].sleep_flag;
      if (flag.load() != 0 && flag.exchange(0) != 0) syscall(SYS_futex, &flag, FUTEX_WAKE, 1);
    }
  }

  std::span<const EmittedFrame> receive() override {
    recycle_received_frames();
    const bool polls_idle_lanes = ++poll_count_ % kIdleLanePollInterval == 0;
    for (Lane& lane : lanes_) {
      if (&lane == steered_lane_ || polls_idle_lanes) collect_lane(lane, kMaxCompletionsPerPoll);
    }
    // Whoever published the newer epoch had fenced every channel, so all older frames are visible by now.
    while (next_epoch_ != kNoEpoch) {
      for (Lane& lane : lanes_) collect_lane(lane, capacity_);
      epoch_ = std::exchange(next_epoch_, kNoEpoch);
      for (Lane& lane : lanes_) collect_lane(lane, kMaxCompletionsPerPoll);
    }
    return received_;
  }

  [[nodiscard]] bool is_backlogged() const override {
    const std::uint32_t limit = layout_.get_channel_share() / 4;
    return steered_lane_ != nullptr &&
           std::ranges::any_of(steered_lane_->channels,
                               [&](const Channel& channel) { return channel.lent_count > limit; });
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
    std::vector<Channel> channels;
    std::vector<std::uint32_t> free_buffers;  // A stack: the buffer used last is still in the cache.
  };

  void select_steered_lane() {
    const std::uint32_t lane_number = header_.steering.load().value;
    if (lane_number == 0) return;
    Lane& lane = lanes_.at(lane_number - 1);
    steered_lane_ = &lane;
    const std::uint32_t generation = header_.generations[lane_number - 1].load();
    if (generation == lane.generation) return;
    // A new incarnation has the lane. Take back what the old one held, once its completions are read.
    const bool has_completions = std::ranges::any_of(lane.channels, [](const Channel& channel) {
      return channel.shared.publication->load().value != channel.completion_count;
    });
    if (has_completions) {
      steered_lane_ = nullptr;
      return;
    }
    lane.generation = generation;
    for (Channel& channel : lane.channels) channel.sent_count = channel.lent_count = 0;
    const std::uint32_t buffer_count = layout_.get_link_buffer_count();
    lane.free_buffers.resize(buffer_count);
    for (std::uint32_t index = 0; index < buffer_count; ++index) {
      lane.free_buffers[index] = (link_index_ + 1) * buffer_count - 1 - index;
    }
  }

  void collect_lane(Lane& lane, std::uint32_t max_count) {
    for (const Channel& channel : lane.channels) prefetch_for_read(channel.shared.publication);
    std::array<std::uint32_t, kMaxRingQueueCount> counts;
    for (std::size_t queue = 0; queue < layout_.queue_count; ++queue) {
      const Channel& channel = lane.channels[queue];
      counts[queue] =
          std::min(channel.shared.publication->load().value - channel.completion_count, max_count);
      if (counts[queue] != 0) prefetch_for_read(&get_completion(channel));
    }
    for (std::size_t queue = 0; queue < layout_.queue_count; ++queue) {
      if (counts[queue] != 0) collect_channel(lane, lane.channels[queue], counts[queue]);
    }
  }

  [[nodiscard]] const RingDescriptor& get_completion(const Channel& channel) const {
    return channel.shared.completion_ring[channel.completion_count & (capacity_ - 1)];
  }

  // Stops at the first frame of an epoch above epoch_.
  void collect_channel(Lane& lane, Channel& channel, std::uint32_t count) {
    for (; count != 0; --count, ++channel.completion_count) {
      const RingDescriptor descriptor = get_completion(channel);
      if (descriptor.flag != 0 && descriptor.stamp > epoch_) {
        next_epoch_ = std::min<std::uint32_t>(next_epoch_, descriptor.stamp);
        return;
      }
      const auto handle = static_cast<std::uint32_t>(descriptor.handle);
      std::uint8_t* data = lane.buffers + handle * kNetworkBufferBytes;
      if (handle < layout_.buffer_count) {
        --channel.lent_count;
        lane.free_buffers.push_back(handle);
      } else {
        received_node_buffers_.push_back(data);
      }
      if (descriptor.flag == 0) continue;
      const auto length =
          static_cast<std::uint16_t>(std::min<std::size_t>(descriptor.length, kNetworkBufferBytes));
      received_.push_back(
          {{data, handle, length, static_cast<Side>(descriptor.side)}, Epoch{descriptor.stamp}});
    }
  }

  void recycle_received_frames() {
    // Release: this thread has finished reading the frame.
    for (std::uint8_t* data : received_node_buffers_)
      get_in_use_flag(data).store(0, std::memory_order_release);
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
  std::vector<Lane> lanes_;
  Lane* steered_lane_ = nullptr;
  std::uint32_t poll_count_ = 0;
  std::uint32_t epoch_ = 0;              // Frames up to this epoch are returned as they are found.
  std::uint32_t next_epoch_ = kNoEpoch;  // The lowest epoch above epoch_ that a waiting frame has.
  std::vector<EmittedFrame> received_;
  std::vector<std::uint8_t*> received_node_buffers_;
};

}  // namespace

RingNetwork::RingNetwork(std::filesystem::path path, const RingLayout& layout)
    : path_(std::move(path)), file_(path_, layout) {
  for (std::uint32_t link = 0; link < layout.link_count; ++link) {
    links_.push_back(std::make_unique<RingLink>(file_, link));
  }
}

RingNetwork::~RingNetwork() { ::unlink(path_.c_str()); }

}  // namespace ftnat::port

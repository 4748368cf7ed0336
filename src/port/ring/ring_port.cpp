#include "port/ring/ring_port.h"

#include <fmt/format.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <bit>
#include <vector>

#include "base/clock.h"
#include "base/errors.h"
#include "base/memory.h"
#include "base/threads.h"
#include "port/ring/ring_file.h"

namespace ftnat::port {
namespace {

// Frame::handle is the index of the link that gets the completion, above the buffer's index.
constexpr unsigned kLinkShift = 24;
constexpr std::uint32_t kBufferIndexMask = (1U << kLinkShift) - 1;
// Longer than a store stays invisible to other cores. See wait_for_frames.
constexpr MonotonicNs kSleepAnnouncementNs = 3 * kMicrosecondNs;

class alignas(2 * kCacheLineBytes) RingQueue final : public PortQueue {
 public:
  RingQueue(const RingFile& file, std::size_t lane, std::size_t queue, std::uint32_t generation,
            NodeIndex self)
      : self_(self),
        layout_(file.get_layout()),
        capacity_(file.get_ring_capacity()),
        generation_(generation),
        buffers_(file.get_buffers(lane)),
        sleep_flag_(file.get_sleep_flag(lane, queue)),
        first_own_buffer_(layout_.buffer_count + queue * layout_.node_buffer_count),
        is_allocated_(layout_.node_buffer_count) {
    for (std::size_t link = 0; link < layout_.link_count; ++link) {
      Channel& channel = channels_[link];
      channel.shared = file.get_channel(lane, queue, link);
      channel.completion_count = channel.shared.publication->load();
    }
    reclaim_unpublished_buffers();
  }

  // Takes as much as it can from one link before the next, so that a burst needs few publications.
  std::size_t receive(std::span<Frame> frames) override {
    for (std::uint32_t link = 0; link < layout_.link_count; ++link) {
      prefetch_for_read(get_receive_slot(channels_[link], 0));
    }
    std::size_t count = 0;
    for (std::uint32_t visited = 0; visited < layout_.link_count && count < frames.size(); ++visited) {
      count += receive_from_link(next_link_, frames.subspan(count));
      if (++next_link_ == layout_.link_count) next_link_ = 0;
    }
    has_filled_burst_ = count == frames.size();
    return count;
  }

  // Both ends are on one host, so now_ns is also a time of the network end's clock.
  FenceToken take_fence_token(MonotonicNs now_ns) override {
    return FenceToken{RingDescriptor::convert_to_stamp(now_ns)};
  }

  std::size_t transmit(std::span<const Frame> frames, FenceToken token) override {
    complete_frames(frames, true, token);
    return frames.size();
  }

  void release(std::span<const Frame> frames) override { complete_frames(frames, false, {}); }

  std::optional<Frame> allocate() override {
    for (std::uint32_t attempt = 0; attempt < layout_.node_buffer_count; ++attempt) {
      const std::uint32_t index = next_own_buffer_;
      if (++next_own_buffer_ == layout_.node_buffer_count) next_own_buffer_ = 0;
      std::uint8_t* data = buffers_ + (first_own_buffer_ + index) * kNetworkBufferBytes;
      // Acquire: the network end has finished reading the previous frame.
      if (is_allocated_[index] || get_metadata(data).is_in_use.load(std::memory_order_acquire) != 0) continue;
      is_allocated_[index] = true;
      const std::uint32_t link = index % layout_.link_count;
      return Frame{data, link << kLinkShift | (first_own_buffer_ + index), kRingFrameBytes};
    }
    return std::nullopt;
  }

  // Each completion ring has room for all of this queue's own buffers.
  void inherit_path(Frame& buffer, std::uint32_t received_handle) override {
    buffer.handle = (received_handle & ~kBufferIndexMask) | (buffer.handle & kBufferIndexMask);
  }

  // A link reads the flag after its descriptor stores with no fence between them, which would stall it on
  // every burst. Polling after the announcement sees those stores; timeout_us bounds a missed wake-up.
  void wait_for_frames(std::uint32_t timeout_us) override {
    sleep_flag_.store(1);
    const MonotonicNs deadline_ns = get_monotonic_ns() + kSleepAnnouncementNs;
    const auto should_sleep = [this] { return !is_woken_ && !has_frames(); };
    while (should_sleep() && get_monotonic_ns() < deadline_ns) _mm_pause();
    if (should_sleep()) {
      const timespec timeout{timeout_us / 1'000'000, timeout_us % 1'000'000 * 1000L};
      syscall(SYS_futex, &sleep_flag_, FUTEX_WAIT, 1, &timeout);
    }
    sleep_flag_.store(0);
    is_woken_.exchange(false);
  }

  void wake() override {
    is_woken_ = true;
    wake_worker(sleep_flag_);
  }

  [[nodiscard]] double measure_backlog() const override {
    if (!has_filled_burst_) return 0;
    std::size_t frame_count = 0;
    for (const Channel& channel : std::span(channels_).first(layout_.link_count))
      frame_count += count_waiting_frames(channel);
    return static_cast<double>(frame_count) / static_cast<double>(get_buffer_count());
  }

  [[nodiscard]] std::size_t get_buffer_count() const override {
    return layout_.buffer_count / layout_.queue_count;
  }

  [[nodiscard]] std::size_t get_error_buffer_count() const override {
    return std::min<std::size_t>(kErrorBufferCount, layout_.node_buffer_count / 4);
  }

 private:
  struct Channel {
    RingChannel shared{};
    std::uint32_t receive_count = 0;
    std::uint32_t completion_count = 0;
    mutable std::uint32_t counted_count = 0;  // The descriptors that count_waiting_frames() last saw.
  };

  // The lane's previous process may have ended between marking a buffer and publishing it.
  void reclaim_unpublished_buffers() const {
    for (std::uint32_t index = 0; index < layout_.node_buffer_count; ++index) {
      RingBufferMetadata& metadata =
          get_metadata(buffers_ + (first_own_buffer_ + index) * kNetworkBufferBytes);
      const Channel& channel = channels_[metadata.completion_link % layout_.link_count];
      if (metadata.completion_position - channel.completion_count < capacity_) metadata.is_in_use.store(0);
    }
  }

  [[nodiscard]] std::atomic<RingDescriptor>* get_receive_slot(const Channel& channel,
                                                              std::uint32_t offset) const {
    return &channel.shared.receive_ring[(channel.receive_count + offset) & (capacity_ - 1)];
  }

  // Whether `descriptor` is the one for `position`, not one of an earlier lap or incarnation.
  static bool is_current(RingDescriptor descriptor, std::uint32_t position, std::uint32_t capacity,
                         std::uint32_t generation) {
    return descriptor.stamp == generation && descriptor.flag == ((position & capacity) != 0);
  }

  // Whether more than `count` frames are waiting.
  [[nodiscard]] bool has_more_than(const Channel& channel, std::uint32_t count) const {
    return is_current(get_receive_slot(channel, count)->load(), channel.receive_count + count, capacity_,
                      generation_);
  }

  // It searches on from its last result in growing steps, so it reads few lines that receive() would not.
  [[nodiscard]] std::uint32_t count_waiting_frames(const Channel& channel) const {
    std::uint32_t count = channel.counted_count - channel.receive_count;
    if (count == 0 || count > capacity_ || !has_more_than(channel, count - 1)) count = 0;
    std::uint32_t step = 1;
    for (; count + step <= capacity_ && has_more_than(channel, count + step - 1); step *= 2) count += step;
    for (step /= 2; step > 0; step /= 2) count += has_more_than(channel, count + step - 1) ? step : 0;
    channel.counted_count = channel.receive_count + count;
    return count;
  }

  [[nodiscard]] bool has_frames() const {
    return std::any_of(channels_.begin(), channels_.begin() + layout_.link_count,
                       [this](const Channel& channel) { return has_more_than(channel, 0); });
  }

  // The loop works on local copies, which the stores to `frames` cannot alias.
  std::size_t receive_from_link(std::uint32_t link, std::span<Frame> frames) {
    Channel& channel = channels_[link];
    const std::atomic<RingDescriptor>* ring = channel.shared.receive_ring;
    const std::uint32_t first = channel.receive_count;
    const std::uint32_t capacity = capacity_;
    const std::uint32_t generation = generation_;
    std::uint8_t* buffers = buffers_;
    std::uint32_t prefetched_count = kRingDescriptorsPerLine;
    std::uint32_t count = 0;
    for (; count < frames.size(); ++count) {
      // The backlog is unknown, and a prefetch beyond it takes a line from the producer.
      if (count == prefetched_count) prefetch_receive_ring(channel, count, prefetched_count *= 4);
      // Acquire: the frame's bytes.
      const RingDescriptor descriptor =
          ring[(first + count) & (capacity - 1)].load(std::memory_order_acquire);
      if (!is_current(descriptor, first + count, capacity, generation)) break;
      frames[count] = {descriptor.find_frame(buffers + descriptor.handle * kNetworkBufferBytes),
                       static_cast<std::uint32_t>(link << kLinkShift | descriptor.handle),
                       static_cast<std::uint16_t>(descriptor.length), static_cast<Side>(descriptor.side)};
    }
    channel.receive_count += count;
    // These frames will complete on this channel.
    for (std::uint32_t offset = 0; offset < count; offset += kRingDescriptorsPerLine) {
      prefetch_for_write(
          &channel.shared.completion_ring[(channel.completion_count + offset) & (capacity - 1)]);
    }
    return count;
  }

  void prefetch_receive_ring(const Channel& channel, std::uint32_t first, std::uint32_t end) const {
    for (std::uint32_t offset = first; offset < end; offset += kRingDescriptorsPerLine) {
      prefetch_for_read(get_receive_slot(channel, offset));
    }
  }

  void complete_frames(std::span<const Frame> frames, bool is_emitted, FenceToken token) {
    const std::uint32_t index_mask = capacity_ - 1;
    const std::uint32_t link_buffer_count = layout_.buffer_count;
    std::uint8_t* const buffers = buffers_;
    std::uint64_t link_mask = 0;
    // Each iteration takes a run of frames of one link.
    for (auto frame = frames.begin(); frame != frames.end();) {
      const std::uint32_t link = frame->handle >> kLinkShift;
      Channel& channel = channels_[link];
      RingDescriptor* ring = channel.shared.completion_ring;
      std::uint32_t count = channel.completion_count;
      prefetch_for_write(channel.shared.publication);
      link_mask |= std::uint64_t{1} << link;
      for (; frame != frames.end() && frame->handle >> kLinkShift == link; ++frame) {
        const std::uint32_t index = frame->handle & kBufferIndexMask;
        std::uint8_t* const buffer = buffers + index * kNetworkBufferBytes;
        if (index >= link_buffer_count) {
          is_allocated_[index - first_own_buffer_] = false;
          RingBufferMetadata& metadata = get_metadata(buffer);
          metadata.completion_position = count;
          metadata.completion_link = link;
          // Release: the position and the link, for the lane's next process.
          metadata.is_in_use.store(1, std::memory_order_release);
        }
        ring[count++ & index_mask] = {index,         RingDescriptor::encode_offset(buffer, frame->data),
                                      frame->length, static_cast<std::uint64_t>(frame->side),
                                      is_emitted,    static_cast<std::uint64_t>(token),
                                      self_};
      }
      channel.completion_count = count;
    }
    for (; link_mask != 0; link_mask &= link_mask - 1) {
      const Channel& channel = channels_[std::countr_zero(link_mask)];
      // Release: the descriptors and the frames' bytes.
      channel.shared.publication->store(channel.completion_count, std::memory_order_release);
    }
  }

  const NodeIndex self_;
  const RingLayout layout_;
  const std::uint32_t capacity_;
  const std::uint32_t generation_;
  std::uint8_t* const buffers_;
  std::atomic<std::uint32_t>& sleep_flag_;
  const std::uint32_t first_own_buffer_;
  std::uint32_t next_own_buffer_ = 0;
  std::uint32_t next_link_ = 0;
  bool has_filled_burst_ = false;
  std::vector<bool> is_allocated_;
  std::array<Channel, kMaxRingLinkCount> channels_;
  // Sequentially consistent, like sleep_flag_: either the worker sees this, or wake() sees the flag.
  alignas(kCacheLineBytes) std::atomic<bool> is_woken_{false};
};

void raise_epoch(std::atomic<Epoch>& highest_epoch, Epoch epoch) {
  Epoch current = highest_epoch.load();
  while (current < epoch && !highest_epoch.compare_exchange_weak(current, epoch)) continue;
}

class RingPort final : public QueueSet, public Steering {
 public:
  RingPort(const std::filesystem::path& path, std::size_t worker_count, NodeIndex self)
      : self_(self), file_(path) {
    FTNAT_ASSERT(self < kGroupSize);
    const RingLayout& layout = file_.get_layout();
    if (layout.queue_count != worker_count) {
      throw InputError(fmt::format("ring_file {} has {} queues, but worker_count is {}", path.string(),
                                   layout.queue_count, worker_count));
    }
    while (lane_ < layout.lane_count && !file_.try_lock_lane(lane_)) ++lane_;
    if (lane_ == layout.lane_count) {
      throw InputError(fmt::format("all {} lanes of ring_file {} are in use", lane_, path.string()));
    }
    file_.prefault_lane(lane_);
    const std::uint32_t generation = ++file_.get_header().generations[lane_];
    for (std::size_t queue = 0; queue < worker_count; ++queue) {
      queues_.push_back(std::make_unique<RingQueue>(file_, lane_, queue, generation, self));
    }
  }

  PortQueue& get_queue(std::size_t worker_index) override { return *queues_.at(worker_index); }

  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override {
    const ForwarderState& state = heartbeat.nodes[self_];
    RingHeader& header = file_.get_header();
    raise_epoch(header.highest_epoch, state.primary_epoch);
    raise_epoch(header.durable_epoch, heartbeat.durable_epoch);
    header.heartbeats[lane_].store({self_, state.health, state.primary_epoch, heartbeat.timeout_ns, now_ns});
  }

  // Shared memory has no path that could fail.
  std::string_view get_path_fault(MonotonicNs /*now_ns*/) override { return {}; }
  Epoch get_fence_epoch() override { return file_.get_header().highest_epoch.load(); }
  Epoch get_durable_fence_epoch() override { return file_.get_header().durable_epoch.load(); }

 private:
  const NodeIndex self_;
  RingFile file_;
  std::uint32_t lane_ = 0;
  std::vector<std::unique_ptr<RingQueue>> queues_;
};

}  // namespace

TrafficPort create_ring_port(const std::filesystem::path& ring_file, std::size_t worker_count,
                             NodeIndex self) {
  const auto port = std::make_shared<RingPort>(ring_file, worker_count, self);
  return {port, port};
}

}  // namespace ftnat::port

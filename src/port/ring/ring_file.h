// The format of the ring file, and its mapping. src/port/ring/README.md describes the protocol.
//
// A *lane* is one node incarnation's private set of queues and buffers. A *link* is one thread of the network
// end. A *channel* joins one link to one queue of one lane: a receive ring toward the node and a completion
// ring back, each with one producer and one consumer. A link lends a buffer through the receive ring and gets
// it back through the completion ring, emitted or freed, so neither ring can overflow.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <filesystem>

#include "base/file_descriptor.h"
#include "base/threads.h"
#include "port/network_end.h"

namespace ftnat::port {

constexpr std::uint32_t kMaxRingLaneCount = 8;
constexpr std::uint32_t kMaxRingLinkCount = 64;
constexpr std::uint32_t kMaxRingQueueCount = 64;
constexpr std::uint32_t kMaxRingBufferCount = 1U << 20;

// A buffer's first cache line has 16 bytes of metadata and then the headroom. A *buffer pointer* is behind
// it.
constexpr std::size_t kRingPrefixBytes = kCacheLineBytes;
constexpr std::size_t kRingFrameBytes = kNetworkBufferBytes - kRingPrefixBytes;
struct RingBufferMetadata {
  // These three are for a node's own buffers. is_in_use is 1 from just before its publication until the
  // network end has read the frame. The others locate its descriptor meanwhile.
  std::uint32_t completion_position;
  std::uint8_t completion_link;
  std::atomic<std::uint8_t> is_in_use;
  std::int16_t frame_offset;  // For RingDescriptor::kStatedOffset.
};
static_assert(sizeof(RingBufferMetadata) + kFrameHeadroomBytes <= kRingPrefixBytes);

inline RingBufferMetadata& get_metadata(std::uint8_t* buffer) {
  return *reinterpret_cast<RingBufferMetadata*>(buffer - kRingPrefixBytes);
}

struct RingLayout {
  std::uint32_t queue_count = 1;  // The nodes' worker_count.
  std::uint32_t link_count = 1;
  std::uint32_t buffer_count = 1024;      // In each lane, shared equally by the links.
  std::uint32_t node_buffer_count = 128;  // For each queue's allocate().
  std::uint32_t lane_count = 4;

  [[nodiscard]] std::uint32_t get_link_buffer_count() const { return buffer_count / link_count; }
  // A channel's equal share of its link's buffers.
  [[nodiscard]] std::uint32_t get_channel_share() const { return get_link_buffer_count() / queue_count; }
  // The most buffers that a link lends to one queue, so that a stalled worker leaves some for the others.
  [[nodiscard]] std::uint32_t get_channel_limit() const {
    return std::min(get_link_buffer_count(), 4 * get_channel_share());
  }
};

// An element of a receive ring or of a completion ring.
struct RingDescriptor {
  static constexpr unsigned kStampBits = 26;
  static constexpr std::uint32_t kStampMask = (1U << kStampBits) - 1;

  // A fence token counts units of 2^20 ns on the host's monotonic clock, and wraps after 19 hours.
  static constexpr std::uint32_t convert_to_stamp(MonotonicNs time_ns) {
    return static_cast<std::uint32_t>(time_ns.get_value() >> 20) & kStampMask;
  }

  // An offset code says where a frame starts: 0 at its buffer pointer, 1 where NAT64 puts an IPv6 frame, and
  // kStatedOffset at the metadata's offset. The first two alternate at random, so they take no branch.
  static constexpr std::ptrdiff_t kIpv6Offset = -20;
  static constexpr std::uint64_t kStatedOffset = 2;

  static std::uint64_t encode_offset(std::uint8_t* buffer, const std::uint8_t* data) {
    const std::ptrdiff_t offset = data - buffer;
    if (offset * (offset - kIpv6Offset) == 0) [[likely]]
      return offset != 0 ? 1 : 0;
    get_metadata(buffer).frame_offset = static_cast<std::int16_t>(offset);
    return kStatedOffset;
  }
  [[nodiscard]] std::uint8_t* find_frame(std::uint8_t* buffer) const {
    if (offset_code >= kStatedOffset) [[unlikely]]
      return buffer + get_metadata(buffer).frame_offset;
    return buffer + static_cast<std::ptrdiff_t>(offset_code) * kIpv6Offset;
  }

  std::uint64_t handle : 21;  // The buffer's index in its lane.
  std::uint64_t offset_code : 2;
  std::uint64_t length : 11;
  std::uint64_t side : 1;
  std::uint64_t flag : 1;            // Receive: the parity of the ring's lap. Completion: emitted, not freed.
  std::uint64_t stamp : kStampBits;  // Receive: the lane's generation. Completion: the fence token.
  // Receive: 1 if the link had lent three quarters of its buffers. Completion: the node's index.
  std::uint64_t sender_state : 2;
};
static_assert(sizeof(RingDescriptor) == 8 && kNetworkBufferBytes < 1U << 11);
constexpr std::uint32_t kRingDescriptorsPerLine = kCacheLineBytes / sizeof(RingDescriptor);

// The latest heartbeat in a lane. A reader may combine the fields of two consecutive heartbeats, so a node
// that stops in store() blocks nobody.
class alignas(2 * kCacheLineBytes) RingHeartbeat {
 public:
  void store(const ReceivedHeartbeat& heartbeat) {
    health_.set(heartbeat.health);
    primary_epoch_.set(heartbeat.primary_epoch);
    timeout_ns_.set(heartbeat.timeout_ns);
    node_.set(heartbeat.node);
    arrival_ns_.store(heartbeat.arrival_ns, std::memory_order_release);  // Release: the other fields.
  }
  // arrival_ns is 0 before the first store().
  [[nodiscard]] ReceivedHeartbeat load() const {
    const MonotonicNs arrival_ns = arrival_ns_.load(std::memory_order_acquire);  // Acquire: the other fields.
    return {node_.get(), health_.get(), primary_epoch_.get(), timeout_ns_.get(), arrival_ns};
  }

 private:
  std::atomic<MonotonicNs> arrival_ns_;
  Relaxed<NodeIndex> node_;
  Relaxed<Health> health_;
  Relaxed<Epoch> primary_epoch_;
  Relaxed<MonotonicNs> timeout_ns_;
};

// Keeps a shared word out of the pair of cache lines that the hardware prefetches together with another.
template <class Value>
struct alignas(2 * kCacheLineBytes) SharedWord : std::atomic<Value> {};

struct RingHeader {
  std::array<char, 16> format;
  RingLayout layout;
  std::atomic<Epoch> durable_epoch;  // The highest of any heartbeat.
  SharedWord<Epoch> highest_epoch;   // The highest primary_epoch of any heartbeat.
  std::array<RingHeartbeat, kMaxRingLaneCount> heartbeats;
  // How many incarnations have claimed each lane.
  std::array<std::atomic<std::uint32_t>, kMaxRingLaneCount> generations;
};

// The shared memory of one channel.
struct RingChannel {
  std::atomic<std::uint32_t>* publication;  // The count of published completions.
  std::atomic<RingDescriptor>* receive_ring;
  RingDescriptor* completion_ring;
};

// An open and mapped ring file.
class RingFile {
 public:
  // Replaces `path` with a new file whose buffers are filled. Throws InputError if `layout` is out of range.
  RingFile(const std::filesystem::path& path, const RingLayout& layout);
  // Opens `path`. Throws InputError if it is not a ring file of this format.
  explicit RingFile(const std::filesystem::path& path);
  RingFile(const RingFile&) = delete;
  RingFile& operator=(const RingFile&) = delete;
  ~RingFile();

  // Locks `lane` until this object is destroyed or its process is gone. False if another has the lock.
  [[nodiscard]] bool try_lock_lane(std::size_t lane) const;
  // Maps every page of `lane`, as huge pages where the kernel can.
  void prefault_lane(std::size_t lane) const;

  [[nodiscard]] const RingLayout& get_layout() const { return layout_; }
  [[nodiscard]] RingHeader& get_header() const { return *reinterpret_cast<RingHeader*>(data_); }
  // The number of descriptors in each ring, a power of two.
  [[nodiscard]] std::uint32_t get_ring_capacity() const { return ring_capacity_; }
  [[nodiscard]] RingChannel get_channel(std::size_t lane, std::size_t queue, std::size_t link) const;
  // A futex: 1 while the queue's worker is blocked or about to block.
  [[nodiscard]] std::atomic<std::uint32_t>& get_sleep_flag(std::size_t lane, std::size_t queue) const;
  // The pointer of buffer 0 of `lane`. The links' buffers come first, then node_buffer_count for each queue.
  [[nodiscard]] std::uint8_t* get_buffers(std::size_t lane) const {
    return get_lane(lane) + kRingPrefixBytes;
  }

 private:
  void set_layout(const RingLayout& layout);
  void map_file();
  [[nodiscard]] std::uint8_t* get_lane(std::size_t lane) const;
  [[nodiscard]] std::size_t get_file_bytes() const {
    return control_bytes_ + layout_.lane_count * lane_bytes_;
  }

  FileDescriptor file_;
  RingLayout layout_;
  std::uint32_t ring_capacity_ = 0;
  std::size_t control_bytes_ = 0;
  std::size_t ring_bytes_ = 0;
  std::size_t buffer_bytes_ = 0;
  std::size_t lane_bytes_ = 0;
  std::uint8_t* data_ = nullptr;
};

// Ends the wait of the worker that owns sleep_flag, if it is waiting.
inline void wake_worker(std::atomic<std::uint32_t>& sleep_flag) {
  if (sleep_flag.load() != 0 && sleep_flag.exchange(0) != 0) syscall(SYS_futex, &sleep_flag, FUTEX_WAKE, 1);
}

}  // namespace ftnat::port

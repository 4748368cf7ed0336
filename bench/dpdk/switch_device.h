// The switch's end of one node's device. It copies each frame into the node's memory, and out of it.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/frame.h"
#include "base/memory.h"
#include "base/threads.h"
#include "port/network_end.h"

namespace ftnat::bench {

// A thread calls a device only while it holds one of these locks.
class DeviceLocks {
 public:
  explicit DeviceLocks(std::size_t count) : locks_(count) {}

  SpinLock& get_lock(std::size_t index) { return locks_[index]; }
  // Returns once every call that had begun has ended.
  void wait_for_calls() {
    for (SpinLock& lock : locks_) const std::scoped_lock barrier(lock);
  }

 private:
  struct alignas(2 * kCacheLineBytes) Lock : SpinLock {};
  std::deque<Lock> locks_;
};

// Copies of received frames, packed so that they take few cache lines. The copy of a frame with a VLAN tag
// starts at a cache line once the tag is removed.
class ReceivedCopies {
 public:
  static constexpr std::size_t kMaxFrameBytes = port::kNetworkBufferBytes;  // A longer frame is cut.

  explicit ReceivedCopies(std::size_t max_count)
      : bytes_((max_count + 1) * (kMaxFrameBytes + kCacheLineBytes)) {
    bytes_.prefault();
    frames_.reserve(max_count);
  }

  void add_copy(Bytes frame) {
    constexpr std::size_t kTagBytes = 4;
    const std::size_t length = std::min(frame.size(), kMaxFrameBytes);
    const std::size_t offset = ((end_offset_ + kTagBytes - 1) | (kCacheLineBytes - 1)) + 1 - kTagBytes;
    std::memcpy(&bytes_[offset], frame.data(), length);
    frames_.push_back({&bytes_[offset], 0, static_cast<std::uint16_t>(length)});
    end_offset_ = offset + length;
  }
  [[nodiscard]] std::span<const Frame> get_frames() const { return frames_; }
  void clear() {
    frames_.clear();
    end_offset_ = 0;
  }

 private:
  LargeArray<std::uint8_t> bytes_;
  std::vector<Frame> frames_;
  std::size_t end_offset_ = 0;
};

// Each queue has one calling thread at a time.
class SwitchDevice {
 public:
  struct Burst {
    std::size_t queue_index = 0;
    std::span<const Frame> frames;
    std::size_t sent_count = 0;  // transmit() sets it.
  };

  virtual ~SwitchDevice() = default;

  // Sends as many frames of each burst, from its first on, as its queue has room for.
  virtual void transmit(std::span<Burst> bursts) = 0;
  // Adds up to max_count frames from each of queue_count queues to `copies`.
  virtual void receive(std::size_t first_queue_index, std::size_t queue_count, std::size_t max_count,
                       ReceivedCopies& copies) = 0;
  // Whether a node's process has the device. Needs no lock.
  [[nodiscard]] virtual bool is_link_up() const = 0;
};

}  // namespace ftnat::bench

// One client's memory and rings, as a memif server sees them.
#pragma once

#include "base/file_descriptor.h"
#include "bench/dpdk/memif_protocol.h"
#include "bench/dpdk/switch_device.h"

namespace ftnat::bench {

class MemifConnection {
 public:
  explicit MemifConnection(std::size_t queue_count) : queues_(queue_count) {}
  MemifConnection(const MemifConnection&) = delete;
  MemifConnection& operator=(const MemifConnection&) = delete;
  ~MemifConnection();

  // These three throw std::runtime_error. add_region() maps every page, so that no frame waits for one.
  void add_region(const memif::AddRegion& region, const FileDescriptor& file);
  void add_ring(const memif::AddRing& ring);
  void check_rings() const;

  // See SwitchDevice.
  void transmit(std::span<SwitchDevice::Burst> bursts);
  void receive(std::size_t first_queue_index, std::size_t queue_count, std::size_t max_count,
               ReceivedCopies& copies);

 private:
  struct RingView {
    memif::Ring* ring = nullptr;
    std::uint16_t index_mask = 0;
    std::uint16_t tail = 0;
    std::uint16_t head = 0;  // When it was last read.

    // `offset` counts from `tail`.
    [[nodiscard]] memif::Descriptor& get_descriptor(std::size_t offset) const {
      return reinterpret_cast<memif::Descriptor*>(ring + 1)[(tail + offset) & index_mask];
    }
    [[nodiscard]] std::size_t count_descriptors() const { return static_cast<std::uint16_t>(head - tail); }
    void read_head() { head = ring->head.load(std::memory_order_acquire); }  // Acquire: the descriptors.
    // Release: the descriptors, and the access to their buffers.
    void advance_tail(std::size_t count) { ring->tail.store(tail += count, std::memory_order_release); }
  };

  struct alignas(kCacheLineBytes) Queue {
    RingView to_client;
    RingView from_client;
  };

  // Empty if the descriptor lies outside of its region.
  [[nodiscard]] MutableBytes get_buffer(const memif::Descriptor& descriptor) const;

  std::vector<MutableBytes> regions_;
  std::vector<Queue> queues_;
};

}  // namespace ftnat::bench

#include "bench/dpdk/memif_connection.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include "base/errors.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kDescriptorsPerLine = kCacheLineBytes / sizeof(memif::Descriptor);

// Copies frames a few steps after it has prefetched their buffers in the client's memory, which are in no
// cache of this core.
template <class CopyFrame>
class CopyPipeline {
 public:
  explicit CopyPipeline(const CopyFrame& copy_frame) : copy_frame_(copy_frame) {}

  void add_copy(MutableBytes buffer, const std::uint8_t* source) {
    if (added_count_ - copied_count_ == copies_.size()) copy_next_frame();
    copies_[added_count_++ % copies_.size()] = {buffer, source};
  }
  void finish_copies() {
    while (copied_count_ != added_count_) copy_next_frame();
  }

 private:
  void copy_next_frame() { std::apply(copy_frame_, copies_[copied_count_++ % copies_.size()]); }

  const CopyFrame& copy_frame_;
  std::array<std::pair<MutableBytes, const std::uint8_t*>, 4> copies_;
  std::size_t added_count_ = 0;
  std::size_t copied_count_ = 0;
};

template <void kPrefetch(const void*)>
void prefetch_lines(Bytes bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) kPrefetch(&bytes[offset]);
}

}  // namespace

MemifConnection::~MemifConnection() {
  for (const MutableBytes region : regions_) ::munmap(region.data(), region.size());
}

void MemifConnection::add_region(const memif::AddRegion& region, const FileDescriptor& file) {
  if (region.index != regions_.size())
    throw std::runtime_error(fmt::format("region index is {}, expected {}", +region.index, regions_.size()));
  void* data =
      ::mmap(nullptr, region.size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  check_system_call(data == MAP_FAILED ? -1 : 0, fmt::format("mapping region {}", +region.index));
  regions_.emplace_back(static_cast<std::uint8_t*>(data), +region.size_bytes);
}

void MemifConnection::add_ring(const memif::AddRing& ring) {
  constexpr unsigned kMaxSizeShift = 15;
  const std::uint32_t size = 1U << std::min<unsigned>(ring.size_shift, kMaxSizeShift);
  const MutableBytes bytes = get_buffer(
      {.region_index = ring.region_index,
       .length = static_cast<std::uint32_t>(sizeof(memif::Ring) + size * sizeof(memif::Descriptor)),
       .offset = ring.offset});
  auto* shared = reinterpret_cast<memif::Ring*>(bytes.data());
  if (ring.index >= queues_.size() || bytes.empty() || shared->cookie != memif::kRingCookie)
    throw std::runtime_error(fmt::format("ring {} of {} is invalid", +ring.index, queues_.size()));
  const bool is_from_client = (ring.flags & memif::kFromClientFlag) != 0;
  if (is_from_client) shared->flags = memif::kNoInterruptFlag;
  Queue& queue = queues_[ring.index];
  (is_from_client ? queue.from_client : queue.to_client) = {shared, static_cast<std::uint16_t>(size - 1)};
}

void MemifConnection::check_rings() const {
  for (const Queue& queue : queues_) {
    if (queue.from_client.ring == nullptr || queue.to_client.ring == nullptr) {
      throw std::runtime_error(
          fmt::format("queue {} of {} lacks a ring", &queue - queues_.data(), queues_.size()));
    }
  }
}

MutableBytes MemifConnection::get_buffer(const memif::Descriptor& descriptor) const {
  if (descriptor.region_index >= regions_.size()) return {};
  const MutableBytes region = regions_[descriptor.region_index];
  const bool is_inside = std::uint64_t{descriptor.offset} + descriptor.length <= region.size();
  return is_inside ? region.subspan(descriptor.offset, descriptor.length) : MutableBytes();
}

// Each stage covers all queues, so that their cache misses overlap.
void MemifConnection::transmit(std::span<SwitchDevice::Burst> bursts) {
  // The client stores `head` in each of its polls, so reading it is a miss.
  for (const SwitchDevice::Burst& burst : bursts) {
    const RingView& view = queues_[burst.queue_index].to_client;
    if (view.count_descriptors() < burst.frames.size()) prefetch_for_read(&view.ring->head);
  }
  for (SwitchDevice::Burst& burst : bursts) {
    RingView& view = queues_[burst.queue_index].to_client;
    if (view.count_descriptors() < burst.frames.size()) view.read_head();
    burst.sent_count = std::min(view.count_descriptors(), burst.frames.size());
    for (std::size_t offset = 0; offset < burst.sent_count; offset += kDescriptorsPerLine)
      prefetch_for_write(&view.get_descriptor(offset));
    if (burst.sent_count != 0) prefetch_for_write(&view.get_descriptor(burst.sent_count - 1));
  }
  const auto copy_frame = [](MutableBytes buffer, const std::uint8_t* source) {
    std::copy_n(source, buffer.size(), buffer.data());
  };
  CopyPipeline pipeline(copy_frame);
  for (const SwitchDevice::Burst& burst : bursts) {
    const RingView& view = queues_[burst.queue_index].to_client;
    for (std::size_t offset = 0; offset < burst.sent_count; ++offset) {
      const Frame& frame = burst.frames[offset];
      memif::Descriptor& descriptor = view.get_descriptor(offset);
      descriptor.flags = 0;
      descriptor.length = std::min<std::uint32_t>(descriptor.length, frame.length);
      const MutableBytes buffer = get_buffer(descriptor);
      prefetch_lines<prefetch_for_write>(buffer);
      pipeline.add_copy(buffer, frame.data);
    }
  }
  for (const SwitchDevice::Burst& burst : bursts) {
    if (burst.sent_count != 0) prefetch_for_write(&queues_[burst.queue_index].to_client.ring->tail);
  }
  pipeline.finish_copies();
  for (const SwitchDevice::Burst& burst : bursts) {
    if (burst.sent_count != 0) queues_[burst.queue_index].to_client.advance_tail(burst.sent_count);
  }
}

void MemifConnection::receive(std::size_t first_queue_index, std::size_t queue_count, std::size_t max_count,
                              ReceivedCopies& copies) {
  const std::span queues = std::span(queues_).subspan(first_queue_index, queue_count);
  const auto count_frames = [&](const RingView& view) {
    return std::min(view.count_descriptors(), max_count);
  };
  for (const Queue& queue : queues) prefetch_for_read(&queue.from_client.ring->head);
  for (Queue& queue : queues) {
    RingView& view = queue.from_client;
    view.read_head();
    const std::size_t count = count_frames(view);
    if (count == 0) continue;
    for (std::size_t offset = 0; offset < count; offset += kDescriptorsPerLine)
      prefetch_for_read(&view.get_descriptor(offset));
    prefetch_for_read(&view.get_descriptor(count - 1));
    prefetch_for_write(&view.ring->tail);
  }
  const auto copy_frame = [&](MutableBytes buffer, const std::uint8_t* /*source*/) {
    copies.add_copy(buffer);
  };
  CopyPipeline pipeline(copy_frame);
  for (const Queue& queue : queues) {
    for (std::size_t offset = 0; offset < count_frames(queue.from_client); ++offset) {
      const MutableBytes buffer = get_buffer(queue.from_client.get_descriptor(offset));
      prefetch_lines<prefetch_for_read>(buffer);
      pipeline.add_copy(buffer, nullptr);
    }
  }
  pipeline.finish_copies();
  for (Queue& queue : queues) {
    if (const std::size_t count = count_frames(queue.from_client)) queue.from_client.advance_tail(count);
  }
}

}  // namespace ftnat::bench

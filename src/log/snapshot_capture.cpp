#include "log/snapshot_capture.h"

#include <algorithm>

#include "base/copy_bytes.h"

namespace ftnat::log {

SnapshotCapture::SnapshotCapture(std::size_t writer_count, std::size_t max_pre_image_count)
    : queues_(writer_count),
      free_blocks_(max_pre_image_count / kBlockSize + writer_count),
      pre_images_(free_blocks_.size() * kBlockSize) {
  for (Queue& queue : queues_) queue.blocks.resize(free_blocks_.size() + 1);
  for (std::uint32_t block = 0; block < free_blocks_.size(); ++block) release_block(block);
}

// Sequentially consistent: free_end_ publishes an element, and the scan's reads of the block.
std::optional<std::uint32_t> SnapshotCapture::claim_block() {
  for (std::uint64_t begin = free_begin_; begin != free_end_;) {
    // The element is overwritten only after another writer has taken it, and then the exchange fails.
    const std::uint32_t block = free_blocks_[begin % free_blocks_.size()].get();
    if (free_begin_.compare_exchange_weak(begin, begin + 1)) return block;
  }
  return std::nullopt;
}

void SnapshotCapture::release_block(std::uint32_t block) {
  free_blocks_[free_end_ % free_blocks_.size()].set(block);
  ++free_end_;
}

void SnapshotCapture::arm(BatchIndex base, BatchIndex cut) {
  base_.set(base);
  scan_position_ = 0;
  overflowed_cut_ = 0;
  cut_ = cut;
}

void SnapshotCapture::save_pre_image(std::size_t writer, RowAddress address, Bytes row, BatchIndex cut) {
  Queue& queue = queues_[writer];
  const std::uint64_t head = queue.head.load(std::memory_order_relaxed);  // Relaxed: written only here.
  if (head % kBlockSize == 0) {
    const auto block = claim_block();
    if (!block) {
      overflowed_cut_ = cut;
      return;
    }
    get_block(queue, head) = *block;
  }
  PreImage& pre_image = get_element(queue, head);
  pre_image.cut = cut;
  pre_image.address = address;
  copy_bytes(row, pre_image.row.data());
  queue.head.store(head + 1, std::memory_order_release);  // Release: the element.
  if (head % kBlockSize + 2 < kBlockSize) prefetch_for_write(&pre_image + 2);
}

void SnapshotCapture::disarm() {
  cut_ = 0;
  drain_pre_images(SIZE_MAX, [](const PreImage&) {});
}

}  // namespace ftnat::log

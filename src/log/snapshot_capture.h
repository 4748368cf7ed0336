// The copy-on-write half of a snapshot that does not stop the writers. A capture is armed with a cut (a batch
// index). A writer that is about to overwrite a row's value as of the cut first saves that pre-image, unless
// the scan has already passed the row. The scan copies the rows that have not changed since the cut.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "base/memory.h"
#include "base/threads.h"

namespace ftnat::log {

constexpr std::size_t kMaxRowBytes = 56;

// A row's table in the high half and its slot in the low half. A scan visits rows in this order.
using RowAddress = std::uint64_t;
constexpr RowAddress make_row_address(std::uint32_t table, std::uint32_t slot) {
  return RowAddress{table} << 32 | slot;
}

struct PreImage {
  BatchIndex cut = 0;  // Identifies the pre-image of an abandoned snapshot that a delayed writer saved.
  RowAddress address = 0;
  std::array<std::uint8_t, kMaxRowBytes> row{};
};

// One snapshot at a time: one scanning thread, and a queue of pre-images from each writer. The queues take
// blocks from one bounded pool without a lock, since one writer may have all of the load.
class SnapshotCapture {
 public:
  SnapshotCapture(std::size_t writer_count, std::size_t max_pre_image_count);
  void prefault() const { pre_images_.prefault(); }

  // Captures the rows that changed in (base, cut]. Must happen before any write in a batch after `cut`.
  void arm(BatchIndex base, BatchIndex cut);
  void disarm();
  [[nodiscard]] bool is_armed() const { return cut_.load() != 0; }
  // Rows before `address` need no pre-image. Release: the scan has read them.
  void set_scan_position(RowAddress address) { scan_position_.store(address, std::memory_order_release); }
  // Whether a pre-image was lost, which makes the snapshot unusable.
  [[nodiscard]] bool has_overflowed() const { return overflowed_cut_ == cut_; }
  // Calls visit(const PreImage&) for up to max_count waiting pre-images. Returns whether none is left.
  template <class Visitor>
  bool drain_pre_images(std::size_t max_count, Visitor visit) {
    const BatchIndex cut = cut_;
    for (std::size_t step = 0; step < queues_.size(); ++step) {
      drain_writer_ = (drain_writer_ + 1) % queues_.size();
      Queue& queue = queues_[drain_writer_];
      const std::uint64_t head = queue.head.load(std::memory_order_acquire);  // Acquire: the elements.
      for (; queue.tail < head; --max_count) {
        if (max_count == 0) return false;
        const PreImage& pre_image = get_element(queue, queue.tail);
        if (pre_image.cut == cut) visit(pre_image);
        if (++queue.tail % kBlockSize == 0) release_block(get_block(queue, queue.tail - 1));
      }
    }
    return true;
  }

  // Writers call this before `row`, which last changed in old_batch, is changed in new_batch.
  void preserve_row(std::size_t writer, RowAddress address, Bytes row, BatchIndex old_batch,
                    BatchIndex new_batch) {
    const BatchIndex cut = cut_.load(std::memory_order_acquire);  // Acquire: base_ and scan_position_.
    if (cut != 0 && new_batch > cut && old_batch <= cut && old_batch > base_.get() &&
        address >= scan_position_.load(std::memory_order_acquire)) {  // Acquire: see set_scan_position().
      save_pre_image(writer, address, row, cut);
    }
  }

 private:
  static constexpr std::size_t kBlockSize = 128;

  struct Queue {
    alignas(kCacheLineBytes) std::atomic<std::uint64_t> head{0};
    std::vector<std::uint32_t> blocks;  // A ring with room for the whole pool and one more.
    alignas(kCacheLineBytes) std::uint64_t tail = 0;
  };

  std::optional<std::uint32_t> claim_block();
  void release_block(std::uint32_t block);
  static std::uint32_t& get_block(Queue& queue, std::uint64_t index) {
    return queue.blocks[index / kBlockSize % queue.blocks.size()];
  }
  void save_pre_image(std::size_t writer, RowAddress address, Bytes row, BatchIndex cut);
  [[nodiscard]] PreImage& get_element(Queue& queue, std::uint64_t index) const {
    return pre_images_[get_block(queue, index) * kBlockSize + index % kBlockSize];
  }

  alignas(kCacheLineBytes) std::atomic<BatchIndex> cut_{0};  // 0: not armed.
  Relaxed<BatchIndex> base_;
  std::atomic<RowAddress> scan_position_{0};
  std::atomic<BatchIndex> overflowed_cut_{0};
  std::vector<Queue> queues_;
  // A ring with room for every block. Writers take from it, and the scanning thread returns to it.
  std::vector<Relaxed<std::uint32_t>> free_blocks_;
  LargeArray<PreImage> pre_images_;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> free_begin_{0};
  std::atomic<std::uint64_t> free_end_{0};
  alignas(kCacheLineBytes) std::size_t drain_writer_ = 0;
};

}  // namespace ftnat::log

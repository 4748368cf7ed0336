#include "log/snapshot_capture.h"

#include <algorithm>

#include "base/clock.h"

namespace ftnat {

SnapshotCapture::SnapshotCapture(std::size_t writer_count, std::size_t pre_images_per_writer)
    : queue_capacity_(pre_images_per_writer),
      queues_(writer_count),
      pre_images_(writer_count * pre_images_per_writer) {}

void SnapshotCapture::arm(BatchIndex base, BatchIndex cut) {
  for (Queue& queue : queues_) queue.tail = queue.head.load();
  base_.set(base);
  scan_position_ = 0;
  overflowed_cut_ = 0;
  cut_ = cut;
}

void SnapshotCapture::save_pre_image(std::size_t writer, RowAddress address, Bytes row, BatchIndex cut) {
  const MonotonicNs start_ns = get_monotonic_ns();
  Queue& queue = queues_[writer];
  const std::uint64_t head = queue.head.load(std::memory_order_relaxed);       // Relaxed: written only here.
  if (head - queue.tail.load(std::memory_order_acquire) == queue_capacity_) {  // Acquire: see the drain.
    overflowed_cut_ = cut;
    return;
  }
  PreImage& pre_image = get_element(writer, head);
  pre_image.cut = cut;
  pre_image.address = address;
  std::ranges::copy(row, pre_image.row.begin());
  queue.head.store(head + 1, std::memory_order_release);  // Release: the element.
  prefetch_for_write(&get_element(writer, head + 2));
  queue.max_stall_ns.set(std::max(queue.max_stall_ns.get(), get_monotonic_ns() - start_ns));
}

MonotonicNs SnapshotCapture::get_max_stall_ns() const {
  MonotonicNs maximum = 0;
  for (const Queue& queue : queues_) maximum = std::max(maximum, queue.max_stall_ns.get());
  return maximum;
}

}  // namespace ftnat

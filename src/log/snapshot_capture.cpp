#include "log/snapshot_capture.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/clock.h"
#include "base/experiment.h"
#include "log/stall_timer.h"

namespace ftnat {
namespace {

const bool kTracesStalls = get_experiment_value("FTNAT_TRACE_STALLS") != 0;

MonotonicNs get_thread_cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Logs the totals of a kind of timed section, and the kernel's account of each one that is slow.
struct StallTrace {
  template <class Function>
  void time_section(Function function) {
    rusage before{};
    rusage after{};
    getrusage(RUSAGE_THREAD, &before);
    const MonotonicNs start_cpu_ns = get_thread_cpu_ns();
    const MonotonicNs start_ns = get_monotonic_ns();
    function();
    const MonotonicNs wall_ns = get_monotonic_ns() - start_ns;
    getrusage(RUSAGE_THREAD, &after);
    const long new_fault_count = after.ru_minflt - before.ru_minflt;
    fault_count += new_fault_count;
    total_ns += wall_ns;
    if (wall_ns >= 20'000) {
      const MonotonicNs cpu_ns = get_thread_cpu_ns() - start_cpu_ns;
      spdlog::info("stall {} {} {} {} {} {} {}", get_thread_kind(), kind, wall_ns, cpu_ns, new_fault_count,
                   after.ru_nvcsw - before.ru_nvcsw, after.ru_nivcsw - before.ru_nivcsw);
    }
    if (++count % 4096 == 0)
      spdlog::info("total {} {} 4096 {} {}", get_thread_kind(), kind, std::exchange(total_ns, 0),
                   std::exchange(fault_count, 0));
  }
  static const char* get_thread_kind() {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    return name[0] == 'w' ? "worker" : "replay";
  }
  const char* kind;
  std::uint64_t count = 0;
  long fault_count = 0;
  MonotonicNs total_ns = 0;
};

}  // namespace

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
  if (!kTracesStalls) return copy_pre_image(writer, address, row, cut);
  thread_local StallTrace copy_trace{"copy"};
  thread_local StallTrace control_trace{"control"};
  // The control does no work, for about as long as a copy takes.
  control_trace.time_section([] {
    for (int count = 0; count < 4; ++count) get_monotonic_ns();
  });
  copy_trace.time_section([&] { copy_pre_image(writer, address, row, cut); });
}

void SnapshotCapture::copy_pre_image(std::size_t writer, RowAddress address, Bytes row, BatchIndex cut) {
  const StallTimer timer;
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
  std::ranges::copy(row, pre_image.row.begin());
  queue.head.store(head + 1, std::memory_order_release);  // Release: the element.
  if (head % kBlockSize + 2 < kBlockSize) prefetch_for_write(&pre_image + 2);
}

void SnapshotCapture::disarm() {
  cut_ = 0;
  drain_pre_images(SIZE_MAX, [](const PreImage&) {});
}

}  // namespace ftnat

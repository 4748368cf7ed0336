#include "base/memory.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/background_yield.h"
#include "base/errors.h"
#include "base/threads.h"

namespace ftnat {
namespace {

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;
constexpr std::size_t kSliceBytes = 4 * kHugePageBytes;
constexpr std::size_t kYieldIntervalBytes = 32 * kPageBytes;
constexpr std::size_t kMinSlicesPerThread = 2;
constexpr std::size_t kMaxThreadCount = 8;

std::size_t round_up_to_huge_page(std::size_t size_bytes) {
  return (size_bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

// Calls function(offset, length) for slices that cover size_bytes.
void process_slices(std::size_t size_bytes, const std::function<void(std::size_t, std::size_t)>& function) {
  const std::size_t slice_count = (size_bytes + kSliceBytes - 1) / kSliceBytes;
  std::atomic<std::size_t> next_slice = 0;
  run_on_threads(std::min(slice_count / kMinSlicesPerThread, kMaxThreadCount), [&](std::size_t) {
    for (std::size_t slice = 0; (slice = next_slice++) < slice_count;) {
      const std::size_t end = std::min((slice + 1) * kSliceBytes, size_bytes);
      for (std::size_t offset = slice * kSliceBytes; offset < end; offset += kYieldIntervalBytes) {
        if (slice_count > 2 * kMinSlicesPerThread) yield_to_foreground();
        function(offset, std::min(kYieldIntervalBytes, end - offset));
      }
    }
  });
}

}  // namespace

MemoryRegion::MemoryRegion(std::size_t size_bytes) : size_bytes_(std::max<std::size_t>(size_bytes, 1)) {
  // The kernel aligns a mapping to the huge page size only if its length is a multiple of it.
  if (size_bytes_ >= kHugePageBytes) size_bytes_ = round_up_to_huge_page(size_bytes_);
  void* address =
      mmap(nullptr, size_bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) check_system_call(-1, fmt::format("mmap of {} bytes", size_bytes_));
  data_ = static_cast<std::uint8_t*>(address);
}

MemoryRegion::~MemoryRegion() { munmap(data_, size_bytes_); }

void MemoryRegion::prefault(std::size_t size_bytes, std::size_t offset) const {
  if (size_bytes >= kHugePageBytes) madvise(data_, round_up_to_huge_page(size_bytes), MADV_HUGEPAGE);
  const std::size_t start = offset / kPageBytes * kPageBytes;
  // Not MADV_POPULATE_WRITE: it holds the process's mmap lock throughout, and so stalls any worker or link
  // thread that allocates. The locked write keeps what other threads write to the page meanwhile.
  process_slices(std::min(size_bytes, size_bytes_) - start,
                 [&](std::size_t slice_offset, std::size_t length) {
                   for (std::size_t position = start + slice_offset; position < start + slice_offset + length;
                        position += kPageBytes) {
                     asm volatile("lock orb $0, %0" : "+m"(data_[position]));
                   }
                 });
}

void MemoryRegion::clear(std::size_t size_bytes) const {
  process_slices(size_bytes, [this](std::size_t offset, std::size_t length) {
    static constexpr std::array<std::uint8_t, kPageBytes> kZeroPage{};
    for (std::size_t position = offset; position < offset + length; position += kPageBytes) {
      const std::size_t count = std::min(kPageBytes, offset + length - position);
      if (std::memcmp(data_ + position, kZeroPage.data(), count) != 0)
        std::memset(data_ + position, 0, count);
    }
  });
}

}  // namespace ftnat

// Resident free memory in the calling thread's malloc arena, for a thread that must not stall.
//
// An arena grows with mprotect() and shrinks with madvise(), under the process's mmap lock, and each new page
// faults. When a node takes over, the queues of all its workers grow at once, and they would wait for each
// other for milliseconds.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace ftnat {

// Of each worker and of the link thread.
constexpr std::size_t kHeapReserveBytes = std::size_t{2} << 20;

class HeapReserve {
 public:
  explicit HeapReserve(std::size_t size_bytes);

 private:
  // It follows the free memory, which malloc would otherwise return to the kernel.
  std::vector<std::uint8_t> last_block_;
};

}  // namespace ftnat

#include "base/heap_reserve.h"

#include <utility>

namespace ftnat {

HeapReserve::HeapReserve(std::size_t size_bytes) {
  constexpr std::size_t kBlockBytes = std::size_t{120} << 10;  // Below malloc's threshold for mmap().
  constexpr std::size_t kPageBytes = 4096;
  std::vector<std::vector<std::uint8_t>> blocks(size_bytes / kBlockBytes + 2);
  for (std::vector<std::uint8_t>& block : blocks) {
    block.resize(kBlockBytes);
    // The compiler may turn the zeroing into calloc(), which does not touch new pages.
    volatile std::uint8_t* const bytes = block.data();
    for (std::size_t offset = 0; offset < kBlockBytes; offset += kPageBytes) bytes[offset] = 1;
  }
  last_block_ = std::move(blocks.back());
}

}  // namespace ftnat

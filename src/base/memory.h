// Large zero-filled arrays on transparent huge pages.
#pragma once

#include <utility>

#include "base/types.h"

namespace ftnat {

// An anonymous mapping. Pages are committed on first touch or by prefault().
class MemoryRegion {
 public:
  explicit MemoryRegion(std::size_t size_bytes);
  MemoryRegion(const MemoryRegion&) = delete;
  MemoryRegion& operator=(const MemoryRegion&) = delete;
  ~MemoryRegion();

  [[nodiscard]] std::uint8_t* data() const { return data_; }
  [[nodiscard]] std::size_t size() const { return size_bytes_; }
  // Commits [offset, size_bytes), on huge pages if the kernel has them, without changing their contents.
  // Uses several threads on a large range.
  void prefault(std::size_t size_bytes, std::size_t offset = 0) const;
  // Zeroes the first size_bytes, and commits no page. Uses several threads on a large range.
  void clear(std::size_t size_bytes) const;
  void swap(MemoryRegion& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_bytes_, other.size_bytes_);
  }

 private:
  std::uint8_t* data_;
  std::size_t size_bytes_;
};

// A fixed-size array of a type for which all-zero bytes are a valid value.
template <class Element>
class LargeArray {
 public:
  explicit LargeArray(std::size_t count) : region_(count * sizeof(Element)), count_(count) {}

  Element& operator[](std::size_t index) const { return data()[index]; }
  [[nodiscard]] Element* data() const { return reinterpret_cast<Element*>(region_.data()); }
  [[nodiscard]] std::size_t size() const { return count_; }
  void prefault(std::size_t end, std::size_t begin = 0) const {
    region_.prefault(end * sizeof(Element), begin * sizeof(Element));
  }
  void prefault() const { prefault(count_); }
  void clear(std::size_t count) const { region_.clear(count * sizeof(Element)); }
  void clear() const { clear(count_); }
  void swap(LargeArray& other) noexcept {
    region_.swap(other.region_);
    std::swap(count_, other.count_);
  }

 private:
  MemoryRegion region_;
  std::size_t count_;
};

// The assembly keeps the compiler from deleting a loop that only prefetches. Every x86-64 processor either
// executes PREFETCHW or treats it as a no-op.
inline void prefetch_for_read(const void* address) { asm volatile("prefetcht0 (%0)" : : "r"(address)); }
inline void prefetch_to_second_level(const void* address) {
  asm volatile("prefetcht1 (%0)" : : "r"(address));
}
inline void prefetch_for_write(const void* address) { asm volatile("prefetchw (%0)" : : "r"(address)); }

}  // namespace ftnat

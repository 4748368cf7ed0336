// Numbers the port blocks, and their groups of up to 64 ports, in the order of the address indexes. An index
// keeps its block size for ever, so a policy only appends to the layout of the one before.
//
// Example: indexes 0 and 1 have blocks of 64 ports, and index 2 blocks of 256. Blocks and groups 0 to 2015
// are those of the first two. Index 2 has the blocks from 2016 to 2267, each with four groups.
#pragma once

#include <span>
#include <vector>

#include "base/divisor.h"
#include "nat/policy/settings.h"

namespace ftnat::nat {

constexpr std::uint32_t kNoIndex = UINT32_MAX;
constexpr std::uint32_t kBlockIndexBitCount = 28;
constexpr std::uint32_t kMaxBlockCount = 1U << kBlockIndexBitCount;
constexpr std::uint32_t kGroupPortCount = 64;
// An address with blocks of over 64 ports has under 2048 groups.
constexpr std::uint32_t kMaxGroupCount = 2 * kMaxBlockCount;

// The block size of consecutive address indexes, which continue those of the range before it.
struct BlockRange {
  std::uint32_t address_count = 0;
  std::uint32_t block_size = 0;
  bool operator==(const BlockRange&) const = default;
};

// The blocks from `first` to before `end`.
struct BlockSpan {
  std::uint32_t first = 0;
  std::uint32_t end = 0;
};

// The last range has no end, so every look-up has a result. With one block size, none takes a search.
class BlockLayout {
 public:
  // A BlockRange with its first indexes.
  struct Range {
    std::uint32_t first_address = 0;
    std::uint32_t first_block = 0;
    std::uint32_t first_group = 0;
    std::uint32_t first_word = 0;  // Each address has a bitmap of its blocks, in whole 64-bit words.
    std::uint32_t block_size = kGroupPortCount;
    std::uint32_t blocks_per_address = kDynamicPortCount / kGroupPortCount;
    std::uint32_t groups_per_block = 1;
    std::uint32_t words_per_address = (blocks_per_address + 63) / 64;
    // A connection needs about twenty of these divisions.
    Divisor by_block_size{block_size};
    Divisor by_blocks_per_address{blocks_per_address};
    Divisor by_groups_per_block{groups_per_block};
  };

  BlockLayout() = default;
  // Throws InputError if there are more addresses, blocks or groups than the tables can number.
  explicit BlockLayout(std::span<const BlockRange> ranges);

  [[nodiscard]] std::uint32_t get_address_count() const { return address_count_; }
  [[nodiscard]] std::uint32_t get_block_count() const { return get_first_block(address_count_); }
  [[nodiscard]] std::uint32_t get_group_count() const { return get_first_group(get_block_count()); }

  [[nodiscard, gnu::always_inline]] const Range& find_address_range(std::uint32_t address_index) const {
    return find_range<&Range::first_address>(address_index);
  }
  [[nodiscard, gnu::always_inline]] const Range& find_block_range(std::uint32_t block) const {
    return find_range<&Range::first_block>(block);
  }
  [[nodiscard, gnu::always_inline]] const Range& find_group_range(std::uint32_t group) const {
    return find_range<&Range::first_group>(group);
  }

  [[nodiscard]] std::uint32_t get_blocks_per_address(std::uint32_t address_index) const {
    return find_address_range(address_index).blocks_per_address;
  }
  // The blocks of the address's lower half.
  [[nodiscard]] std::uint32_t get_lower_block_count(std::uint32_t address_index) const {
    return (get_blocks_per_address(address_index) + 1) / 2;
  }
  [[nodiscard]] std::uint32_t get_first_block(std::uint32_t address_index) const {
    const Range& range = find_address_range(address_index);
    return range.first_block + (address_index - range.first_address) * range.blocks_per_address;
  }
  [[nodiscard]] std::uint32_t get_first_word(std::uint32_t address_index) const {
    const Range& range = find_address_range(address_index);
    return range.first_word + (address_index - range.first_address) * range.words_per_address;
  }
  // The block of the address that contains `port`, or kNoIndex.
  [[nodiscard, gnu::always_inline]] std::uint32_t find_port_block(std::uint32_t address_index,
                                                                  std::uint16_t port) const {
    const Range& range = find_address_range(address_index);
    // A port below kFirstDynamicPort wraps to a large offset.
    const std::uint32_t offset = range.by_block_size.divide(port - kFirstDynamicPort);
    return offset < range.blocks_per_address
               ? range.first_block + (address_index - range.first_address) * range.blocks_per_address + offset
               : kNoIndex;
  }

  [[nodiscard]] std::uint32_t get_block_size(std::uint32_t block) const {
    return find_block_range(block).block_size;
  }
  [[nodiscard]] std::uint32_t get_address_index(std::uint32_t block) const {
    const Range& range = find_block_range(block);
    return range.first_address + range.by_blocks_per_address.divide(block - range.first_block);
  }
  // Among the blocks of its address.
  [[nodiscard]] std::uint32_t get_block_offset(std::uint32_t block) const {
    const Range& range = find_block_range(block);
    const std::uint32_t offset = block - range.first_block;
    return offset - range.by_blocks_per_address.divide(offset) * range.blocks_per_address;
  }
  [[nodiscard]] std::uint16_t get_first_port(std::uint32_t block) const {
    return kFirstDynamicPort + get_block_offset(block) * get_block_size(block);
  }
  [[nodiscard]] std::uint16_t get_last_port(std::uint32_t block) const {
    return get_first_port(block) + get_block_size(block) - 1;
  }
  [[nodiscard]] std::uint32_t get_groups_per_block(std::uint32_t block) const {
    return find_block_range(block).groups_per_block;
  }
  [[nodiscard]] std::uint32_t get_first_group(std::uint32_t block) const {
    const Range& range = find_block_range(block);
    return range.first_group + (block - range.first_block) * range.groups_per_block;
  }

  [[nodiscard]] std::uint32_t get_block(std::uint32_t group) const {
    const Range& range = find_group_range(group);
    return range.first_block + range.by_groups_per_block.divide(group - range.first_group);
  }
  [[nodiscard]] std::uint16_t get_port(std::uint32_t group, std::uint32_t bit) const {
    const std::uint32_t block = get_block(group);
    return get_first_port(block) + (group - get_first_group(block)) * kGroupPortCount + bit;
  }

 private:
  template <std::uint32_t Range::*kFirst>
  [[nodiscard, gnu::always_inline]] const Range& find_range(std::uint32_t index) const {
    if (index >= last_range_.*kFirst) [[likely]]
      return last_range_;
    const Range* first = earlier_ranges_.data();
    for (std::size_t count = earlier_ranges_.size(); count > 1; count -= count / 2)
      first += first[count / 2].*kFirst <= index ? count / 2 : 0;
    return *first;
  }

  Range last_range_;
  std::uint32_t address_count_ = 0;
  std::vector<Range> earlier_ranges_;
};

}  // namespace ftnat::nat

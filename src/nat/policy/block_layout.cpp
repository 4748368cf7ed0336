#include "nat/policy/block_layout.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::nat {

BlockLayout::BlockLayout(std::span<const BlockRange> ranges) {
  std::uint64_t total_address_count = 0;
  std::uint64_t block_count = 0;
  std::uint64_t group_count = 0;
  for (const auto& [address_count, block_size] : ranges) {
    FTNAT_ASSERT(block_size >= 1 && block_size <= kDynamicPortCount);
    const Range range{.first_address = address_count_,
                      .first_block = get_block_count(),
                      .first_group = get_group_count(),
                      .first_word = get_first_word(address_count_),
                      .block_size = block_size,
                      .blocks_per_address = kDynamicPortCount / block_size,
                      .groups_per_block = (block_size + kGroupPortCount - 1) / kGroupPortCount};
    total_address_count += address_count;
    block_count += std::uint64_t{address_count} * range.blocks_per_address;
    group_count += std::uint64_t{address_count} * range.blocks_per_address * range.groups_per_block;
    if (address_count_ != last_range_.first_address) earlier_ranges_.push_back(last_range_);
    last_range_ = range;
    address_count_ += address_count;
  }
  if (total_address_count <= kMaxExternalAddressCount && block_count <= kMaxBlockCount &&
      group_count <= kMaxGroupCount)
    return;
  throw InputError(fmt::format(
      "nat.external_prefixes: the pools can have at most {} addresses and {} port blocks, and would have {} "
      "and {}, including those that are draining and removed ones with another port_block_size",
      kMaxExternalAddressCount, kMaxBlockCount, total_address_count, block_count));
}

}  // namespace ftnat::nat

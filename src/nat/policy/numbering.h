// Gives indexes to the external addresses, subscribers and classes of new settings. Whatever has an index
// in the previous policy keeps it while any row can refer to it. In each function, `previous` may be null.
#pragma once

#include <functional>

#include "nat/policy/policy.h"

namespace ftnat::nat {

struct NumberedAddresses {
  std::vector<PoolRange> ranges;
  std::vector<BlockRange> block_ranges;
};

// An address that `settings` lacks drains, and is retired if is_drained(its index). An added address takes a
// retired index with the block size of its pool, or else a new one.
NumberedAddresses number_addresses(const Policy* previous, const NatSettings& settings,
                                   const std::function<bool(std::uint32_t)>& is_drained);

// The same for subscribers, with is_drained(first index, count) of a draining range. An index never passes
// to another address, so a retired subscriber keeps its counters, and continues them if it is added again.
// The indexes for IPv6 subscribers grow to the highest nat64.max_subscribers so far.
std::vector<PoolRange> number_subscribers(
    const Policy* previous, const NatSettings& settings,
    const std::function<bool(std::uint32_t, std::uint32_t)>& is_drained);

// PolicyData::class_names. Only if all indexes have been given out, it calls find_used_classes(), and reuses
// those of removed classes that no connection has. Throws InputError if they do not suffice.
using ClassSet = std::array<bool, kMaxClassCount>;  // By index.
std::vector<std::string> number_classes(const Policy* previous, const NatSettings& settings,
                                        const std::function<ClassSet()>& find_used_classes);

}  // namespace ftnat::nat

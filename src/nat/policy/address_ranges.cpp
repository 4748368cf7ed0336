#include "nat/policy/address_ranges.h"

#include <algorithm>

namespace ftnat::nat {

AddressSet collect_addresses(std::vector<PoolRange> ranges, AddressState first_state,
                             AddressState last_state) {
  std::ranges::sort(ranges, {}, &PoolRange::first);
  AddressSet addresses;
  for (const PoolRange& range : ranges) {
    if (range.state >= first_state && range.state <= last_state)
      addresses.append_range(range.first, range.count);
  }
  return addresses;
}

void AddressRanges::add_range(const PoolRange& range) {
  const auto append_to = [&](std::vector<Range>& ranges) {
    if (ranges.empty() || ranges.back().first_index + ranges.back().count != count_ ||
        std::uint64_t{ranges.back().first_address} + ranges.back().count != range.first.value)
      ranges.push_back({range.first.value, 0, count_});
    ranges.back().count += range.count;
  };
  append_to(by_index_);
  if (range.state < AddressState::kRetired) append_to(by_address_);
  count_ += range.count;
}

bool AddressRanges::finish_ranges() {
  if (by_index_.empty()) by_index_.emplace_back();
  if (by_address_.empty()) by_address_.emplace_back();
  std::ranges::sort(by_address_, {}, &Range::first_address);
  return std::ranges::adjacent_find(by_address_, [](const Range& range, const Range& next) {
           return next.first_address - range.first_address < range.count;
         }) == by_address_.end();
}

AddressNumbering::AddressNumbering(std::vector<Ipv4Prefix> prefixes) {
  std::ranges::sort(prefixes);
  for (const Ipv4Prefix& prefix : prefixes)
    add_range({prefix.address, static_cast<std::uint32_t>(prefix.get_address_count())});
  finish_ranges();
}

}  // namespace ftnat::nat

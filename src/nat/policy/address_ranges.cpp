#include "nat/policy/address_ranges.h"

#include <algorithm>

namespace ftnat::nat {

void AddressRanges::add_range(Ipv4Address first, std::uint32_t count) {
  if (by_index_.empty() || by_index_.back().first_address + by_index_.back().count != first.value ||
      first.value == 0)
    by_index_.push_back({first.value, 0, count_});
  by_index_.back().count += count;
  count_ += count;
}

bool AddressRanges::finish_ranges() {
  if (by_index_.empty()) by_index_.emplace_back();
  by_address_ = by_index_;
  std::ranges::sort(by_address_, {}, &Range::first_address);
  return std::ranges::adjacent_find(by_address_, [](const Range& range, const Range& next) {
           return next.first_address - range.first_address < range.count;
         }) == by_address_.end();
}

AddressNumbering::AddressNumbering(std::vector<Ipv4Prefix> prefixes) {
  std::ranges::sort(prefixes);
  for (const Ipv4Prefix& prefix : prefixes) add_range(prefix.address, prefix.get_address_count());
  finish_ranges();
}

}  // namespace ftnat::nat

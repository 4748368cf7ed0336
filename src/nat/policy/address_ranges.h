// Numbers the addresses of disjoint ranges, in the order in which the ranges were added.
#pragma once

#include <optional>
#include <vector>

#include "nat/policy/settings.h"

namespace ftnat::nat {

// The look-ups are inline, since GCC returns an optional through the stack, and that load waits for every
// earlier store.
class AddressRanges {
 public:
  // finish_ranges() follows the last call.
  void add_range(Ipv4Address first, std::uint32_t count);
  // Returns false if two ranges overlap.
  bool finish_ranges();

  [[nodiscard]] std::uint32_t get_count() const { return count_; }
  [[nodiscard, gnu::always_inline]] std::optional<std::uint32_t> find_index(Ipv4Address address) const {
    const Range& range = find_range<&Range::first_address>(by_address_, address.value);
    const std::uint32_t offset = address.value - range.first_address;
    return offset < range.count ? std::optional(range.first_index + offset) : std::nullopt;
  }
  [[nodiscard, gnu::always_inline]] Ipv4Address get_address(std::uint32_t index) const {
    const Range& range = find_range<&Range::first_index>(by_index_, index);
    return {range.first_address + (index - range.first_index)};
  }

 private:
  struct alignas(16) Range {
    std::uint32_t first_address;
    std::uint32_t count;
    std::uint32_t first_index;
  };

  // The last range that starts at or before `value`, or the first one. One range, as most have, takes no
  // step.
  template <std::uint32_t Range::*kStart>
  [[gnu::always_inline]] static const Range& find_range(const std::vector<Range>& ranges,
                                                        std::uint32_t value) {
    const Range* first = ranges.data();
    for (std::size_t count = ranges.size(); count > 1; count -= count / 2)
      [[unlikely]] first += first[count / 2].*kStart <= value ? count / 2 : 0;
    return *first;
  }

  std::vector<Range> by_index_;
  std::vector<Range> by_address_;
  std::uint32_t count_ = 0;
};

// Numbers the addresses of disjoint prefixes in their sorted order.
class AddressNumbering : public AddressRanges {
 public:
  explicit AddressNumbering(std::vector<Ipv4Prefix> prefixes);
};

}  // namespace ftnat::nat

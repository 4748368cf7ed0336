// Numbers the addresses of disjoint ranges, in the order in which the ranges were added.
#pragma once

#include <optional>
#include <vector>

#include "base/address_set.h"
#include "nat/policy/settings.h"

namespace ftnat::nat {

// An external or inside address that a reload removed drains until no row refers to it. Then it is retired.
// A range of kPrefixIds is for IPv6 subscribers (nat/state/bindings.h), and never changes its state.
enum class AddressState : std::uint8_t { kActive, kDraining, kRetired, kPrefixIds };

// Consecutive addresses with consecutive indexes, which continue those of the range before it.
struct PoolRange {
  Ipv4Address first;
  std::uint32_t count = 0;
  AddressState state = AddressState::kActive;

  [[nodiscard]] std::uint64_t get_end() const { return std::uint64_t{first.value} + count; }
  bool operator==(const PoolRange&) const = default;
};

// The addresses of those `ranges` whose state is from first_state to last_state.
AddressSet collect_addresses(std::vector<PoolRange> ranges, AddressState first_state,
                             AddressState last_state);

// The look-ups are inline, since GCC returns an optional through the stack, and that load waits for every
// earlier store.
class AddressRanges {
 public:
  // finish_ranges() follows the last call. find_index() finds only active and draining addresses.
  void add_range(const PoolRange& range);
  // Returns false if two ranges overlap that are not retired.
  bool finish_ranges();

  // No address outside these two has an index.
  [[nodiscard]] std::pair<std::uint32_t, std::uint32_t> get_bounds() const {
    return {by_address_.front().first_address,
            by_address_.back().first_address + by_address_.back().count - 1};
  }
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

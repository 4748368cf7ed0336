// A set of IPv4 addresses. The union of 192.0.2.0/25 and 192.0.2.128/25 equals 192.0.2.0/24.
#pragma once

#include <vector>

#include "base/address.h"

namespace ftnat {

// Each operation takes time linear in the number of address ranges.
class AddressSet {
 public:
  AddressSet() = default;
  // The prefixes may overlap.
  explicit AddressSet(std::vector<Ipv4Prefix> prefixes);

  // Adds address_count addresses from `first`. No range added before starts above `first`.
  void append_range(Ipv4Address first, std::uint64_t address_count);

  [[nodiscard]] bool is_empty() const { return bounds_.empty(); }
  [[nodiscard]] bool contains(const AddressSet& other) const { return (other - *this).is_empty(); }
  [[nodiscard]] bool overlaps(const AddressSet& other) const { return !(*this & other).is_empty(); }
  // The fewest prefixes that form the set, in ascending order.
  [[nodiscard]] std::vector<Ipv4Prefix> get_prefixes() const;

  AddressSet operator|(const AddressSet& other) const;
  AddressSet operator&(const AddressSet& other) const;
  AddressSet operator-(const AddressSet& other) const;
  bool operator==(const AddressSet&) const = default;

 private:
  [[nodiscard]] AddressSet combine_with(const AddressSet& other, bool (*is_in_result)(bool, bool)) const;

  // Strictly ascending: the first address of each range, then the address after its last.
  std::vector<std::uint64_t> bounds_;
};

// "192.0.2.0/25,198.51.100.7/32". Empty for the empty set.
std::string to_string(const AddressSet& addresses);
// The inverse of to_string. Empty if an element of `text` is not a prefix.
std::optional<AddressSet> parse_address_set(std::string_view text);

}  // namespace ftnat

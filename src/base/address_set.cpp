#include "base/address_set.h"

#include <algorithm>
#include <bit>

namespace ftnat {

AddressSet::AddressSet(std::vector<Ipv4Prefix> prefixes) {
  std::ranges::sort(prefixes);
  for (const Ipv4Prefix& prefix : prefixes) append_range(prefix.address, prefix.get_address_count());
}

void AddressSet::append_range(Ipv4Address first, std::uint64_t address_count) {
  if (address_count == 0) return;
  const std::uint64_t end = first.value + address_count;
  if (!bounds_.empty() && first.value <= bounds_.back()) {
    bounds_.back() = std::max(bounds_.back(), end);
  } else {
    bounds_.insert(bounds_.end(), {first.value, end});
  }
}

std::vector<Ipv4Prefix> AddressSet::get_prefixes() const {
  std::vector<Ipv4Prefix> prefixes;
  for (std::size_t index = 0; index < bounds_.size(); index += 2) {
    const std::uint64_t end = bounds_[index + 1];
    for (std::uint64_t first = bounds_[index]; first < end; first += prefixes.back().get_address_count()) {
      const int host_bit_count = std::countr_zero(first | std::bit_floor(end - first));
      prefixes.push_back(
          {{static_cast<std::uint32_t>(first)}, static_cast<std::uint8_t>(32 - host_bit_count)});
    }
  }
  return prefixes;
}

AddressSet AddressSet::combine_with(const AddressSet& other, bool (*is_in_result)(bool, bool)) const {
  const auto get_bound = [](const AddressSet& set, std::size_t index) {
    return index < set.bounds_.size() ? set.bounds_[index] : UINT64_MAX;
  };
  AddressSet result;
  // An address is in a set if an odd number of its bounds are at or below it.
  for (std::size_t left = 0, right = 0; left < bounds_.size() || right < other.bounds_.size();) {
    const std::uint64_t bound = std::min(get_bound(*this, left), get_bound(other, right));
    if (get_bound(*this, left) == bound) ++left;
    if (get_bound(other, right) == bound) ++right;
    if (is_in_result(left % 2 == 1, right % 2 == 1) != (result.bounds_.size() % 2 == 1)) {
      result.bounds_.push_back(bound);
    }
  }
  return result;
}

AddressSet AddressSet::operator|(const AddressSet& other) const {
  return combine_with(other, [](bool is_in_left, bool is_in_right) { return is_in_left || is_in_right; });
}

AddressSet AddressSet::operator&(const AddressSet& other) const {
  return combine_with(other, [](bool is_in_left, bool is_in_right) { return is_in_left && is_in_right; });
}

AddressSet AddressSet::operator-(const AddressSet& other) const {
  return combine_with(other, [](bool is_in_left, bool is_in_right) { return is_in_left && !is_in_right; });
}

std::string to_string(const AddressSet& addresses) {
  std::string text;
  for (const Ipv4Prefix& prefix : addresses.get_prefixes())
    text += (text.empty() ? "" : ",") + to_string(prefix);
  return text;
}

std::optional<AddressSet> parse_address_set(std::string_view text) {
  std::vector<Ipv4Prefix> prefixes;
  for (std::size_t start = 0, end = 0; end < text.size(); start = end + 1) {
    end = std::min(text.find(',', start), text.size());
    const std::optional<Ipv4Prefix> prefix = parse_prefix(text.substr(start, end - start));
    if (!prefix) return std::nullopt;
    prefixes.push_back(*prefix);
  }
  return AddressSet(std::move(prefixes));
}

}  // namespace ftnat

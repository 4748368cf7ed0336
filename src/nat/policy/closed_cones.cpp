#include "nat/policy/closed_cones.h"

#include <algorithm>

#include "nat/policy/class_map.h"

namespace ftnat::nat {
namespace {

template <class Key>
bool is_within_bounds(const std::vector<Key>& bounds, Key key) {
  return (std::ranges::upper_bound(bounds, key) - bounds.begin()) % 2 != 0;
}

// list_intervals(settings) returns the BasicClassIntervals of one address family.
template <class Key, class ListIntervals>
std::vector<Key> derive_closed_bounds(const std::vector<Key>& previous_bounds,
                                      const NatSettings& previous_settings, const NatSettings& settings,
                                      ListIntervals list_intervals) {
  const auto previous_intervals = list_intervals(previous_settings);
  const auto intervals = list_intervals(settings);
  std::vector<Key> keys = previous_bounds;
  for (const auto& interval : previous_intervals) keys.push_back(interval.first_key);
  for (const auto& interval : intervals) keys.push_back(interval.first_key);
  std::ranges::sort(keys);
  const auto get_filtering = [](const NatSettings& class_settings, std::uint32_t class_number) {
    return class_number == 0 ? class_settings.filtering : class_settings.classes[class_number - 1].filtering;
  };
  std::vector<Key> bounds;
  for (const Key key : keys) {
    const bool was_closed = is_within_bounds(previous_bounds, key) ||
                            get_filtering(previous_settings, find_class_number(previous_intervals, key)) ==
                                Filtering::kAddressAndPortDependent;
    const bool is_closed = was_closed && get_filtering(settings, find_class_number(intervals, key)) ==
                                             Filtering::kAddressDependent;
    if (is_closed != (bounds.size() % 2 != 0)) bounds.push_back(key);
  }
  return bounds;
}

}  // namespace

bool ClosedCones::contains(Ipv4Address address) const { return is_within_bounds(ipv4_bounds, address.value); }

bool ClosedCones::contains(Ipv6Address address) const { return is_within_bounds(ipv6_bounds, address.high); }

ClosedCones derive_closed_cones(const ClosedCones& previous, const NatSettings& previous_settings,
                                const NatSettings& settings) {
  if (settings.filtering != Filtering::kAddressDependent &&
      std::ranges::count(settings.classes, Filtering::kAddressDependent, &SubscriberClass::filtering) == 0)
    return {};
  return {derive_closed_bounds(previous.ipv4_bounds, previous_settings, settings, list_class_intervals),
          derive_closed_bounds(previous.ipv6_bounds, previous_settings, settings, list_ipv6_class_intervals)};
}

}  // namespace ftnat::nat

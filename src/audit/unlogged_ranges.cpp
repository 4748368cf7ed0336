#include "audit/unlogged_ranges.h"

#include <algorithm>

#include "nat/policy/class_map.h"

namespace ftnat::audit {
namespace {

template <class Key>
void add_unlogged_ranges(const nat::NatSettings& settings,
                         const std::vector<nat::BasicClassInterval<Key>>& intervals, SubscriberRange inside,
                         UnloggedRanges& ranges) {
  auto interval = std::prev(
      std::ranges::upper_bound(intervals, inside.first_key, {}, &nat::BasicClassInterval<Key>::first_key));
  for (; interval != intervals.end() && interval->first_key <= inside.last_key; ++interval) {
    const std::uint32_t number = interval->class_number;
    if (number == 0 ? settings.log_connections : settings.classes[number - 1].log_connections) continue;
    const auto next = std::next(interval);
    ranges.push_back({std::max<std::uint64_t>(interval->first_key, inside.first_key),
                      next == intervals.end()
                          ? inside.last_key
                          : std::min<std::uint64_t>(next->first_key - 1, inside.last_key)});
  }
}

}  // namespace

SubscriberRange get_subscriber_range(const nat::SubscriberName& name) {
  if (!name.is_ipv6()) return {name.get_address().value, name.get_address().value};
  const Ipv6Prefix prefix = name.get_prefix();
  return {prefix.address.high, prefix.address.high | (prefix.length < 64 ? UINT64_MAX >> prefix.length : 0)};
}

UnloggedRanges list_unlogged_ranges(const nat::NatSettings& settings) {
  UnloggedRanges ranges;
  const auto ipv4_intervals = nat::list_class_intervals(settings);
  for (const Ipv4Prefix& prefix : settings.inside_prefixes) {
    const std::uint64_t first_key = prefix.address.value;
    add_unlogged_ranges(settings, ipv4_intervals, {first_key, first_key + prefix.get_address_count() - 1},
                        ranges);
  }
  const auto ipv6_intervals = nat::list_ipv6_class_intervals(settings);
  for (const Ipv6Prefix& prefix : settings.nat64.inside_prefixes)
    add_unlogged_ranges(settings, ipv6_intervals, get_subscriber_range(prefix), ranges);
  return ranges;
}

}  // namespace ftnat::audit

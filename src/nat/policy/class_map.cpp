#include "nat/policy/class_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "base/errors.h"

namespace ftnat::nat {
namespace {

// `keys` is the NatSettings or a SubscriberClass.
ClassPolicy compile_class(const auto& keys, std::size_t index, PoolIndex pool) {
  const Quota quota{keys.max_ports_per_subscriber, keys.max_connections_per_subscriber};
  return {.index = static_cast<std::uint8_t>(index),
          .filtering = keys.filtering,
          .pool = pool,
          .quota = quota,
          .max_connection_rate = keys.max_connection_rate_per_subscriber,
          .logs_connections = keys.log_connections,
          .allows_pcp = keys.pcp,
          .protocol_quotas = resolve_protocol_quotas(keys.protocol_quotas, quota)};
}

template <class Key>
struct KeyPrefix {
  Key first_key;
  std::uint8_t length;
  std::uint32_t class_number;
  auto operator<=>(const KeyPrefix&) const = default;
};

// Gives each key the class of its longest prefix.
template <class Key>
std::vector<BasicClassInterval<Key>> flatten_prefixes(std::vector<KeyPrefix<Key>> prefixes) {
  constexpr Key kMaxKey = std::numeric_limits<Key>::max();
  std::ranges::sort(prefixes);  // A prefix precedes those that it contains.
  std::vector<BasicClassInterval<Key>> intervals(1);
  const auto start_interval = [&](Key key, std::uint32_t class_number) {
    if (intervals.back().first_key != key) intervals.push_back({key});
    intervals.back().class_number = class_number;
  };
  // The last key and the class of each prefix that contains the current key, the longest last.
  std::vector<std::pair<Key, std::uint32_t>> open_prefixes = {{kMaxKey, 0}};
  const auto close_prefixes = [&](Key key) {
    while (open_prefixes.back().first < key) {
      const Key next_key = open_prefixes.back().first + 1;
      open_prefixes.pop_back();
      start_interval(next_key, open_prefixes.back().second);
    }
  };
  for (const auto& [first_key, length, class_number] : prefixes) {
    close_prefixes(first_key);
    open_prefixes.emplace_back(first_key | (length < 8 * sizeof(Key) ? kMaxKey >> length : 0), class_number);
    start_interval(first_key, class_number);
  }
  close_prefixes(kMaxKey);
  return intervals;
}

}  // namespace

// A class has whole subscribers, so none of its prefixes is longer than 64 bits.
std::vector<BasicClassInterval<std::uint64_t>> list_ipv6_class_intervals(const NatSettings& settings) {
  std::vector<KeyPrefix<std::uint64_t>> prefixes;
  for (const auto& [prefix, class_number] : list_ipv6_class_prefixes(settings))
    prefixes.push_back({prefix.address.high, prefix.length, class_number});
  return flatten_prefixes(std::move(prefixes));
}

ProtocolQuotas resolve_protocol_quotas(ProtocolQuotas quotas, Quota total) {
  // UDP has no end but its timeout, so one peer-to-peer program can fill a quota. Its default leaves a part
  // to the other protocols, unless the quota is too small to divide.
  constexpr std::uint32_t kMaxUndividedQuota = 256;
  constexpr std::uint32_t kReserveDivisor = 16;
  for (const auto member : {&Quota::max_ports, &Quota::max_connections}) {
    std::uint32_t& udp_limit = quotas[to_quota_index(packet::Protocol::kUdp)].*member;
    if (udp_limit == 0 && total.*member > kMaxUndividedQuota)
      udp_limit = total.*member - total.*member / kReserveDivisor;
    for (Quota& quota : quotas)
      quota.*member = quota.*member == 0 ? total.*member : std::min(quota.*member, total.*member);
  }
  return quotas;
}

std::vector<ClassInterval> list_class_intervals(const NatSettings& settings) {
  std::vector<KeyPrefix<std::uint32_t>> prefixes;
  for (std::uint32_t index = 0; index < settings.classes.size(); ++index) {
    for (const Ipv4Prefix& prefix : settings.classes[index].subscribers)
      prefixes.push_back({prefix.address.value, prefix.length, index + 1});
  }
  return flatten_prefixes(std::move(prefixes));
}

std::vector<ClassPrefix> list_ipv6_class_prefixes(const NatSettings& settings) {
  std::vector<ClassPrefix> entries;
  for (std::uint32_t index = 0; index < settings.classes.size(); ++index) {
    for (const Ipv6Prefix& prefix : settings.classes[index].ipv6_subscribers)
      entries.push_back({prefix, index + 1});
  }
  return entries;
}

ClassMap::ClassMap(const NatSettings& settings, std::span<const std::string> class_names,
                   std::span<const PoolRange> subscriber_ranges)
    : has_permissions_(nat::has_permissions(settings)),
      has_pcp_(settings.pcp || std::ranges::any_of(settings.classes, &SubscriberClass::pcp)),
      classes_{compile_class(settings, 0, 0)},
      ipv6_intervals_(list_ipv6_class_intervals(settings)) {
  for (const SubscriberClass& keys : settings.classes) {
    const auto name = std::ranges::find(class_names, keys.name);
    const auto pool = std::ranges::find(settings.pools, keys.pool, &AddressPool::name);
    if (name == class_names.end() || (pool == settings.pools.end() && keys.pool != kDefaultName))
      throw InputError(fmt::format("nat.class: {} has no index, or its pool does not exist", keys.name));
    classes_.push_back(compile_class(keys, name - class_names.begin() + 1,
                                     pool == settings.pools.end() ? 0 : pool - settings.pools.begin() + 1));
  }
  const auto removed_number = static_cast<std::uint32_t>(classes_.size());
  classes_.push_back(compile_class(settings, 0, kNoPool));
  classes_.back().filtering = Filtering::kAddressAndPortDependent;
  classes_.push_back(classes_.back());
  classes_.back().is_by_prefix = true;

  const std::vector<ClassInterval> intervals = list_class_intervals(settings);
  std::uint32_t first_subscriber = 0;
  for (const PoolRange& range : subscriber_ranges) {
    auto next = std::ranges::upper_bound(intervals, range.first.value, {}, &ClassInterval::first_key);
    const bool is_active = range.state == AddressState::kActive;
    const std::uint32_t inactive_number = removed_number + (range.state == AddressState::kPrefixIds ? 1 : 0);
    append_range({first_subscriber, is_active ? std::prev(next)->class_number : inactive_number});
    for (; is_active && next != intervals.end() && next->first_key - range.first.value < range.count; ++next)
      append_range({first_subscriber + (next->first_key - range.first.value), next->class_number});
    first_subscriber += range.count;
  }
  last_class_ = classes_[last_range_.class_number];
}

const ClassPolicy& ClassMap::find_ipv6_class(Ipv6Address address) const {
  return classes_[find_class_number(ipv6_intervals_, address.high)];
}

void ClassMap::append_range(ClassInterval range) {
  if (range.class_number == last_range_.class_number) return;
  if (range.first_key != last_range_.first_key) earlier_ranges_.push_back(last_range_);
  last_range_ = range;
}

}  // namespace ftnat::nat

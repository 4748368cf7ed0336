#include "nat/policy/class_map.h"

#include <fmt/format.h>

#include <algorithm>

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

}  // namespace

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
  std::vector<std::pair<Ipv4Prefix, std::uint32_t>> prefixes;
  for (std::uint32_t index = 0; index < settings.classes.size(); ++index) {
    for (const Ipv4Prefix& prefix : settings.classes[index].subscribers)
      prefixes.emplace_back(prefix, index + 1);
  }
  std::ranges::sort(prefixes);  // A prefix precedes those that it contains.
  std::vector<ClassInterval> intervals(1);
  const auto start_interval = [&](std::uint64_t address, std::uint32_t class_number) {
    if (address > UINT32_MAX) return;
    if (intervals.back().first_address != address) intervals.push_back({static_cast<std::uint32_t>(address)});
    intervals.back().class_number = class_number;
  };
  // The end and the class of each prefix that contains the current address, the longest last.
  std::vector<std::pair<std::uint64_t, std::uint32_t>> open_prefixes = {{UINT64_MAX, 0}};
  const auto close_prefixes = [&](std::uint64_t address) {
    while (open_prefixes.back().first <= address) {
      const std::uint64_t end = open_prefixes.back().first;
      open_prefixes.pop_back();
      start_interval(end, open_prefixes.back().second);
    }
  };
  for (const auto& [prefix, class_number] : prefixes) {
    close_prefixes(prefix.address.value);
    open_prefixes.emplace_back(prefix.address.value + prefix.get_address_count(), class_number);
    start_interval(prefix.address.value, class_number);
  }
  close_prefixes(UINT32_MAX);
  return intervals;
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
      classes_{compile_class(settings, 0, 0)} {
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
  add_ipv6_prefixes(settings);

  const std::vector<ClassInterval> intervals = list_class_intervals(settings);
  std::uint32_t first_subscriber = 0;
  for (const PoolRange& range : subscriber_ranges) {
    auto next = std::ranges::upper_bound(intervals, range.first.value, {}, &ClassInterval::first_address);
    const bool is_active = range.state == AddressState::kActive;
    const std::uint32_t inactive_number = removed_number + (range.state == AddressState::kPrefixIds ? 1 : 0);
    append_range({first_subscriber, is_active ? std::prev(next)->class_number : inactive_number});
    for (; is_active && next != intervals.end() && next->first_address - range.first.value < range.count;
         ++next)
      append_range({first_subscriber + (next->first_address - range.first.value), next->class_number});
    first_subscriber += range.count;
  }
  last_class_ = classes_[last_range_.class_number];
}

void ClassMap::add_ipv6_prefixes(const NatSettings& settings) {
  ipv6_prefixes_ = list_ipv6_class_prefixes(settings);
  ipv6_prefixes_.emplace_back();
  std::ranges::sort(ipv6_prefixes_);  // A prefix precedes those that it contains.
  parent_indexes_.resize(ipv6_prefixes_.size());
  for (std::uint32_t index = 1; index < ipv6_prefixes_.size(); ++index) {
    std::uint32_t& parent = parent_indexes_[index] = index - 1;
    while (!ipv6_prefixes_[parent].prefix.contains(ipv6_prefixes_[index].prefix.address))
      parent = parent_indexes_[parent];
  }
}

const ClassPolicy& ClassMap::find_ipv6_class(Ipv6Address address) const {
  const auto get_address = [](const ClassPrefix& entry) { return entry.prefix.address; };
  std::size_t index =
      std::ranges::upper_bound(ipv6_prefixes_, address, {}, get_address) - ipv6_prefixes_.begin() - 1;
  while (!ipv6_prefixes_[index].prefix.contains(address)) index = parent_indexes_[index];
  return classes_[ipv6_prefixes_[index].class_number];
}

void ClassMap::append_range(Range range) {
  if (range.class_number == last_range_.class_number) return;
  if (range.first_subscriber != last_range_.first_subscriber) earlier_ranges_.push_back(last_range_);
  last_range_ = range;
}

}  // namespace ftnat::nat

// From a subscriber's index to the rules of its class.
//
// A class has an index, which its connections store. The keys of [nat] are class 0. A class keeps its index
// while the settings have its name. After that, the index means class 0 until no connection has it.
#pragma once

#include <span>
#include <string>

#include "nat/policy/address_ranges.h"

namespace ftnat::nat {

// Pool 0 is the default one, and pool i + 1 is NatSettings::pools[i].
using PoolIndex = std::uint16_t;
constexpr PoolIndex kNoPool = UINT16_MAX;

// What admits a subscriber's new connections.
struct ClassPolicy {
  std::uint8_t index = 0;
  Filtering filtering = Filtering::kAddressAndPortDependent;
  PoolIndex pool = kNoPool;  // kNoPool: a reload has removed the subscriber, so it opens no connection.
  Quota quota;
  std::uint32_t max_connection_rate = 0;  // Each second. 0: no limit.
  bool logs_connections = false;
  bool allows_pcp = false;
  ProtocolQuotas protocol_quotas;  // None is 0, or above `quota`.
  bool is_by_prefix = false;  // The index is for IPv6 subscribers, and this is its class while it has none.

  [[nodiscard]] bool is_removed() const { return pool == kNoPool; }
  [[nodiscard]] bool may_have_permissions() const {
    return allows_pcp || filtering != Filtering::kAddressAndPortDependent;
  }
  [[nodiscard]] const Quota& get_quota(packet::Protocol protocol) const {
    return protocol_quotas[to_quota_index(protocol)];
  }
};

// What ProtocolQuotas with zeros mean under the quota `total`.
ProtocolQuotas resolve_protocol_quotas(ProtocolQuotas quotas, Quota total);

// Consecutive keys of one class: IPv4 addresses, subscribers' indexes, or the first 64 bits of IPv6
// addresses.
template <class Key>
struct BasicClassInterval {
  Key first_key = 0;               // It ends where the next one starts.
  std::uint32_t class_number = 0;  // 0: the default class. Otherwise 1 + an index in NatSettings::classes.
};
using ClassInterval = BasicClassInterval<std::uint32_t>;

// `intervals` are sorted, from key 0. The keys come at random, so it takes no branch on them.
template <class Key>
[[gnu::always_inline]] inline std::uint32_t find_class_number(
    const std::vector<BasicClassInterval<Key>>& intervals, Key key) {
  const BasicClassInterval<Key>* first = intervals.data();
  for (std::size_t count = intervals.size(); count > 1; count -= count / 2)
    first += first[count / 2].first_key <= key ? count / 2 : 0;
  return first->class_number;
}

// By the longest prefix of each IPv4 address. Sorted, from address 0.
std::vector<ClassInterval> list_class_intervals(const NatSettings& settings);
// The same for the first 64 bits of each IPv6 address.
std::vector<BasicClassInterval<std::uint64_t>> list_ipv6_class_intervals(const NatSettings& settings);

struct ClassPrefix {
  Ipv6Prefix prefix;
  std::uint32_t class_number = 0;  // As in ClassInterval.
  bool operator==(const ClassPrefix&) const = default;
};

// In the order of the settings.
std::vector<ClassPrefix> list_ipv6_class_prefixes(const NatSettings& settings);

class ClassMap {
 public:
  // class_names is PolicyData::class_names. Throws InputError if it lacks a class, or a class's pool is
  // unknown.
  ClassMap(const NatSettings& settings, std::span<const std::string> class_names,
           std::span<const PoolRange> subscriber_ranges);

  [[nodiscard, gnu::always_inline]] const ClassPolicy& find_class(std::uint32_t subscriber) const {
    if (subscriber >= last_range_.first_key) [[likely]]
      return last_class_;
    return classes_[find_class_number(earlier_ranges_, subscriber)];
  }
  // For the IPv6 subscriber that has `address`, which is inside.
  [[nodiscard]] const ClassPolicy& find_ipv6_class(Ipv6Address address) const;
  // Those of the settings, by ClassInterval::class_number, and then two that open no connection.
  [[nodiscard]] const std::vector<ClassPolicy>& get_classes() const { return classes_; }
  // Whether the filtering of any class admits packets that belong to no connection.
  [[nodiscard]] bool has_permissions() const { return has_permissions_; }
  // Whether any class allows PCP.
  [[nodiscard]] bool has_pcp() const { return has_pcp_; }

 private:
  void append_range(ClassInterval range);

  ClassInterval last_range_;  // It and earlier_ranges_ have subscribers' indexes.
  ClassPolicy last_class_;
  bool has_permissions_;
  bool has_pcp_;
  std::vector<ClassInterval> earlier_ranges_;
  std::vector<ClassPolicy> classes_;
  std::vector<BasicClassInterval<std::uint64_t>> ipv6_intervals_;
};

}  // namespace ftnat::nat

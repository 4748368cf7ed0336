// The IPv4 addresses that stand for the slots of IPv6 hosts and prefixes (nat/state/bindings.h).
#pragma once

#include "nat/policy/settings.h"

namespace ftnat::nat {

constexpr std::uint32_t kFirstHostId = 0xE000'0000;  // 224.0.0.0
constexpr std::uint32_t kFirstPrefixId = kFirstHostId + kMaxSubscriberCount;
static_assert(kMaxHostCount < kMaxSubscriberCount && kMaxIpv6SubscriberCount < kMaxSubscriberCount);

constexpr bool is_host_id(Ipv4Address address) { return address.value - kFirstHostId < kMaxSubscriberCount; }
constexpr Ipv4Address get_host_id(std::uint32_t slot) { return {kFirstHostId + slot}; }
constexpr std::uint32_t get_host_slot(Ipv4Address host_id) { return host_id.value - kFirstHostId; }

constexpr bool is_prefix_id(Ipv4Address address) {
  return address.value - kFirstPrefixId < kMaxSubscriberCount;
}
constexpr bool is_ipv6_id(Ipv4Address address) {
  return address.value - kFirstHostId < 2 * kMaxSubscriberCount;
}

}  // namespace ftnat::nat

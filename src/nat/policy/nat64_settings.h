// The [nat64] configuration, validated. docs/configuration.md describes each key.
#pragma once

#include <vector>

#include "base/nat64_prefix.h"

namespace ftnat::nat {

constexpr std::uint8_t kMinSubscriberPrefixLength = 32;
constexpr std::uint8_t kMaxSubscriberPrefixLength = 64;
constexpr std::uint32_t kMaxIpv6SubscriberCount = 16'000'000;
constexpr std::uint32_t kMaxHostCount = 64'000'000;
constexpr std::uint16_t kMinIpv6InsideMtu = 1280;  // RFC 8200, section 5.

struct Nat64Settings {
  Ipv6Prefix prefix = kWellKnownNat64Prefix;
  std::vector<Ipv6Prefix> inside_prefixes;  // Disjoint and sorted. Empty: NAT64 is off.
  std::uint8_t subscriber_prefix_length = kMaxSubscriberPrefixLength;
  std::uint32_t max_subscribers = 65'536;
  std::uint32_t max_hosts = 0;  // See get_max_hosts().
  std::uint32_t max_hosts_per_subscriber = 256;
  std::uint16_t lowest_ipv6_mtu = kMinIpv6InsideMtu;

  bool operator==(const Nat64Settings&) const = default;
  [[nodiscard]] bool is_enabled() const { return !inside_prefixes.empty(); }
  // These two are 0 while NAT64 is off.
  [[nodiscard]] std::uint32_t get_max_subscribers() const { return is_enabled() ? max_subscribers : 0; }
  [[nodiscard]] std::uint32_t get_max_hosts() const {
    return is_enabled() && max_hosts != 0 ? max_hosts : 4 * get_max_subscribers();
  }
  // The subscriber of `host`.
  [[nodiscard]] Ipv6Prefix get_subscriber_prefix(Ipv6Address host) const {
    return {mask_address(host, subscriber_prefix_length), subscriber_prefix_length};
  }
  [[nodiscard]] bool is_inside(Ipv6Address host) const {
    return is_in_inside_prefix(host) && !prefix.contains(host);
  }
  [[nodiscard]] bool is_in_inside_prefix(Ipv6Address address) const {
    const auto end = std::ranges::upper_bound(inside_prefixes, address, {}, &Ipv6Prefix::address);
    return end != inside_prefixes.begin() && (end - 1)->contains(address);
  }
};

}  // namespace ftnat::nat

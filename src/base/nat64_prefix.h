// The IPv6 prefix under which IPv6 hosts address the IPv4 Internet (RFC 6052). Under 64:ff9b::/96,
// 192.0.2.33 is 64:ff9b::c000:221. Under 2001:db8:100::/40 it is 2001:db8:1c0:2:21::, since bits 64 to 71
// of an address stay zero.
#pragma once

#include "base/ipv6_address.h"

namespace ftnat {

constexpr Ipv6Prefix kWellKnownNat64Prefix = {{0x0064'FF9B'0000'0000, 0}, 96};

// RFC 6052, section 2.2. The other functions require this of their `prefix`.
constexpr bool is_valid_nat64_prefix(const Ipv6Prefix& prefix) {
  const bool has_valid_length =
      prefix.length == 96 || (prefix.length >= 32 && prefix.length <= 64 && prefix.length % 8 == 0);
  return has_valid_length && prefix.address.low >> 56 == 0 && is_routable_unicast(prefix.address);
}

constexpr Ipv6Address embed_ipv4_address(const Ipv6Prefix& prefix, Ipv4Address address) {
  if (prefix.length == 96) [[likely]]
    return {prefix.address.high, prefix.address.low | address.value};
  const unsigned low_bit_count = prefix.length - 32;
  const std::uint64_t value = address.value;
  return {prefix.address.high | value >> low_bit_count, value << 32 << (32 - low_bit_count) >> 8};
}

// Empty unless `address` is what embed_ipv4_address() returns for some IPv4 address. A reply could not have
// any other address as its source.
constexpr std::optional<Ipv4Address> extract_ipv4_address(const Ipv6Prefix& prefix, Ipv6Address address) {
  Ipv4Address extracted{static_cast<std::uint32_t>(address.low)};
  if (prefix.length != 96) [[unlikely]] {
    const unsigned low_bit_count = prefix.length - 32;
    extracted.value = address.high << low_bit_count | address.low << 8 >> 32 >> (32 - low_bit_count);
  }
  if (embed_ipv4_address(prefix, extracted) != address) return std::nullopt;
  return extracted;
}

// False for the ranges that RFC 6890 marks as not global, and for multicast.
bool is_global_address(Ipv4Address address);

// RFC 6052, section 3.1: the well-known prefix must not stand for an address that is not global.
inline bool may_embed_address(const Ipv6Prefix& prefix, Ipv4Address address) {
  return prefix != kWellKnownNat64Prefix || is_global_address(address);
}

}  // namespace ftnat

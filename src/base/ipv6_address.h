// IPv6 addresses and prefixes, in host byte order.
#pragma once

#include "base/address.h"

namespace ftnat {

struct Ipv6Address {
  std::uint64_t high = 0;  // The first 64 bits.
  std::uint64_t low = 0;
  auto operator<=>(const Ipv6Address&) const = default;
};

// Keeps the first `length` bits, 0 to 128.
constexpr Ipv6Address mask_address(Ipv6Address address, unsigned length) {
  const auto get_mask = [](unsigned bit_count) {
    return bit_count >= 64 ? UINT64_MAX : ~(UINT64_MAX >> bit_count);
  };
  return {address.high & get_mask(length), length <= 64 ? 0 : address.low & get_mask(length - 64)};
}

// The host bits of `address` are zero.
struct Ipv6Prefix {
  Ipv6Address address;
  std::uint8_t length = 0;

  [[nodiscard]] constexpr bool contains(Ipv6Address other) const {
    return mask_address(other, length) == address;
  }
  [[nodiscard]] constexpr bool overlaps(const Ipv6Prefix& other) const {
    return contains(other.address) || other.contains(address);
  }
  auto operator<=>(const Ipv6Prefix&) const = default;
};

// False for ::/64, which has the unspecified, loopback and IPv4-mapped addresses, for link-local addresses
// and for multicast.
constexpr bool is_routable_unicast(Ipv6Address address) {
  return address.high != 0 && address.high >> 54 != 0xFE80 >> 6 && address.high >> 56 != 0xFF;
}

// "2001:db8::1".
std::optional<Ipv6Address> parse_ipv6_address(std::string_view text);
// "2001:db8::/32", or an address alone for a /128. Rejects a prefix with host bits set.
std::optional<Ipv6Prefix> parse_ipv6_prefix(std::string_view text);

// These two follow RFC 5952.
std::string to_string(Ipv6Address address);
std::string to_string(const Ipv6Prefix& prefix);

// `bytes` are 16, in network byte order.
inline Ipv6Address load_ipv6_address(const std::uint8_t* bytes) {
  return {__builtin_bswap64(load_unaligned<std::uint64_t>(bytes)),
          __builtin_bswap64(load_unaligned<std::uint64_t>(bytes + 8))};
}
inline void store_ipv6_address(std::uint8_t* bytes, Ipv6Address address) {
  const std::uint64_t high = __builtin_bswap64(address.high);
  const std::uint64_t low = __builtin_bswap64(address.low);
  std::memcpy(bytes, &high, sizeof high);
  std::memcpy(bytes + 8, &low, sizeof low);
}

}  // namespace ftnat

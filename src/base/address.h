// IPv4 addresses, prefixes and endpoints, all in host byte order.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace ftnat {

struct Ipv4Address {
  std::uint32_t value = 0;
  auto operator<=>(const Ipv4Address&) const = default;
};

// The host bits of `address` are zero.
struct Ipv4Prefix {
  Ipv4Address address;
  std::uint8_t length = 0;

  [[nodiscard]] std::uint64_t get_address_count() const { return std::uint64_t{1} << (32 - length); }
  [[nodiscard]] bool contains(Ipv4Address other) const {
    return other.value - address.value < get_address_count();
  }
  [[nodiscard]] bool overlaps(const Ipv4Prefix& other) const {
    return contains(other.address) || other.contains(address);
  }
  auto operator<=>(const Ipv4Prefix&) const = default;
};

struct Endpoint {
  Ipv4Address address;
  std::uint16_t port = 0;
  auto operator<=>(const Endpoint&) const = default;
};

std::optional<unsigned> parse_decimal(std::string_view text, unsigned maximum);
// False for 0.0.0.0/8, loopback, multicast, 240.0.0.0/4 and broadcast.
constexpr bool is_unicast(Ipv4Address address) {
  const std::uint32_t first_octet = address.value >> 24;
  return first_octet != 0 && first_octet != 127 && first_octet < 224;
}

// "192.0.2.1".
std::optional<Ipv4Address> parse_address(std::string_view text);
// "192.0.2.0/24", or an address alone for a /32. Rejects a prefix with host bits set.
std::optional<Ipv4Prefix> parse_prefix(std::string_view text);
// "192.0.2.1:80".
std::optional<Endpoint> parse_endpoint(std::string_view text);
// "example.net:80" or "192.0.2.1:80". Rejects port 0.
std::optional<std::pair<std::string, std::uint16_t>> parse_host_port(std::string_view text);

std::string to_string(Ipv4Address address);
std::string to_string(const Ipv4Prefix& prefix);
std::string to_string(const Endpoint& endpoint);

}  // namespace ftnat

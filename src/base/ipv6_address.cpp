#include "base/ipv6_address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <array>

namespace ftnat {

std::optional<Ipv6Address> parse_ipv6_address(std::string_view text) {
  std::array<std::uint8_t, sizeof(Ipv6Address)> bytes{};
  if (inet_pton(AF_INET6, std::string(text).c_str(), bytes.data()) != 1) return std::nullopt;
  return load_ipv6_address(bytes.data());
}

std::optional<Ipv6Prefix> parse_ipv6_prefix(std::string_view text) {
  const std::size_t slash = text.find('/');
  const auto address = parse_ipv6_address(text.substr(0, slash));
  const auto length = slash == std::string_view::npos ? 128 : parse_decimal(text.substr(slash + 1), 128);
  if (!address || !length || mask_address(*address, *length) != *address) return std::nullopt;
  return Ipv6Prefix{*address, static_cast<std::uint8_t>(*length)};
}

std::string to_string(Ipv6Address address) {
  std::array<std::uint8_t, sizeof address> bytes{};
  store_ipv6_address(bytes.data(), address);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, bytes.data(), text.data(), text.size());
}

std::string to_string(const Ipv6Prefix& prefix) {
  return fmt::format("{}/{}", to_string(prefix.address), prefix.length);
}

}  // namespace ftnat

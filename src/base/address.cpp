#include "base/address.h"

#include <arpa/inet.h>
#include <fmt/compile.h>

#include <charconv>

namespace ftnat {
namespace {

using EndpointText = std::array<char, sizeof "255.255.255.255:65535">;

// Returns the end of the text. A listing of connections formats tens of millions of addresses.
char* write_address(EndpointText& text, Ipv4Address address) {
  const std::uint32_t value = address.value;
  return fmt::format_to(text.data(), FMT_COMPILE("{}.{}.{}.{}"), value >> 24, (value >> 16) & 255,
                        (value >> 8) & 255, value & 255);
}

}  // namespace

std::optional<unsigned> parse_decimal(std::string_view text, unsigned maximum) {
  unsigned value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value > maximum) return std::nullopt;
  return value;
}

std::optional<Ipv4Address> parse_address(std::string_view text) {
  in_addr address{};
  if (inet_pton(AF_INET, std::string(text).c_str(), &address) != 1) return std::nullopt;
  return Ipv4Address{ntohl(address.s_addr)};
}

std::optional<Ipv4Prefix> parse_prefix(std::string_view text) {
  const std::size_t slash = text.find('/');
  const auto address = parse_address(text.substr(0, slash));
  const auto length = slash == std::string_view::npos ? 32 : parse_decimal(text.substr(slash + 1), 32);
  if (!address || !length) return std::nullopt;
  const Ipv4Prefix prefix{*address, static_cast<std::uint8_t>(*length)};
  if (address->value % prefix.get_address_count() != 0) return std::nullopt;
  return prefix;
}

std::optional<Endpoint> parse_endpoint(std::string_view text) {
  const std::size_t colon = text.find(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const auto address = parse_address(text.substr(0, colon));
  const auto port = parse_decimal(text.substr(colon + 1), UINT16_MAX);
  if (!address || !port) return std::nullopt;
  return Endpoint{*address, static_cast<std::uint16_t>(*port)};
}

std::optional<std::pair<std::string, std::uint16_t>> parse_host_port(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == 0 || colon == std::string_view::npos || text.find(' ') < colon) return std::nullopt;
  const auto port = parse_decimal(text.substr(colon + 1), UINT16_MAX);
  if (!port || *port == 0) return std::nullopt;
  return std::pair<std::string, std::uint16_t>(text.substr(0, colon), *port);
}

std::string to_string(Ipv4Address address) {
  EndpointText text;
  return {text.data(), write_address(text, address)};
}

std::string to_string(const Ipv4Prefix& prefix) {
  return fmt::format("{}/{}", to_string(prefix.address), prefix.length);
}

std::string to_string(const Endpoint& endpoint) {
  EndpointText text;
  return {text.data(),
          fmt::format_to(write_address(text, endpoint.address), FMT_COMPILE(":{}"), endpoint.port)};
}

}  // namespace ftnat

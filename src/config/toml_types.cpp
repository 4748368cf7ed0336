#include "config/toml_types.h"

#include <algorithm>
#include <cmath>
#include <sstream>

namespace ftnat::config {

std::string quote_toml_string(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

bool is_equal_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, [](unsigned char first, unsigned char second) {
    return std::tolower(first) == std::tolower(second);
  });
}

TomlType<bool> make_bool_type() {
  return {"true or false", [](const toml::node& node) { return node.value_exact<bool>(); },
          [](bool value) { return fmt::to_string(value); }};
}

TomlType<std::string> make_string_type() {
  return make_text_type<std::string>("a string", std::identity(), std::identity());
}

TomlType<double> make_number_type(double minimum, double maximum) {
  return {fmt::format("a number from {} to {}", minimum, maximum),
          [=](const toml::node& node) {
            const auto value = node.value<double>();
            return value && *value >= minimum && *value <= maximum ? value : std::nullopt;
          },
          [](double value) { return fmt::to_string(value); }};
}

TomlType<std::uint32_t> make_seconds_type(double minimum_s, double maximum_s) {
  return {fmt::format("seconds from {} to {}", minimum_s, maximum_s),
          [number = make_number_type(minimum_s, maximum_s)](const toml::node& node) {
            const auto seconds = number.parse(node);
            return seconds ? std::optional<std::uint32_t>(std::llround(*seconds * 1000)) : std::nullopt;
          },
          [](std::uint32_t milliseconds) { return fmt::to_string(milliseconds / 1000.0); }};
}

TomlType<Ipv4Address> make_address_type() {
  return make_text_type<Ipv4Address>(R"(an IPv4 address such as "192.0.2.1")", parse_address,
                                     [](Ipv4Address address) { return to_string(address); });
}

TomlType<Ipv4Prefix> make_prefix_type() {
  return make_text_type<Ipv4Prefix>(R"(an IPv4 prefix with no host bits set, such as "192.0.2.0/24")",
                                    parse_prefix, [](const Ipv4Prefix& prefix) { return to_string(prefix); });
}

}  // namespace ftnat::config

// The types that a TOML key can have. Each one parses, formats and describes its allowed values.
#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace ftnat::config {

template <class Value>
struct TomlType {
  std::string description;  // Completes "expected ...".
  std::function<std::optional<Value>(const toml::node&)> parse;
  std::function<std::string(const Value&)> format;  // As TOML source text.
};

std::string quote_toml_string(std::string_view text);
bool is_equal_ignoring_case(std::string_view left, std::string_view right);

TomlType<bool> make_bool_type();
TomlType<std::string> make_string_type();
// An integer or a float.
TomlType<double> make_number_type(double minimum, double maximum);
// Seconds in the file, possibly fractional; milliseconds in memory.
TomlType<std::uint32_t> make_seconds_type(double minimum_s, double maximum_s);
TomlType<Ipv4Address> make_address_type();
TomlType<Ipv4Prefix> make_prefix_type();

// Also accepts a float with an integral value, such as 5e6.
template <class Integer>
TomlType<Integer> make_integer_type(std::int64_t minimum, std::int64_t maximum) {
  return {fmt::format("an integer from {} to {}", minimum, maximum),
          [=](const toml::node& node) -> std::optional<Integer> {
            constexpr double kMaxExactFloat = 9e15;
            const bool is_integral_type =
                node.is_integer() || std::abs(node.value_or(1e300)) < kMaxExactFloat;
            const auto value = is_integral_type ? node.value<std::int64_t>() : std::nullopt;
            if (!value || *value < minimum || *value > maximum) return std::nullopt;
            return static_cast<Integer>(*value);
          },
          [](Integer value) { return std::to_string(value); }};
}

// A string that `parse` converts to an optional Value and `format` converts back.
template <class Value, class Parse, class Format>
TomlType<Value> make_text_type(std::string description, Parse parse, Format format) {
  return {std::move(description),
          [=](const toml::node& node) -> std::optional<Value> {
            if (!node.is_string() || node.as_string()->get().find('\0') != std::string::npos) {
              return std::nullopt;
            }
            return parse(node.as_string()->get());
          },
          [=](const Value& value) { return quote_toml_string(format(value)); }};
}

template <class Enum>
using EnumNames = std::vector<std::pair<std::string, Enum>>;

// Names match in any letter case.
template <class Enum>
TomlType<Enum> make_enum_type(const EnumNames<Enum>& names) {
  std::vector<std::string> quoted_names;
  for (const auto& [name, value] : names) quoted_names.push_back(quote_toml_string(name));
  return make_text_type<Enum>(
      fmt::format("one of {}", fmt::join(quoted_names, ", ")),
      [=](std::string_view text) -> std::optional<Enum> {
        for (const auto& entry : names) {
          if (is_equal_ignoring_case(entry.first, text)) return entry.second;
        }
        return std::nullopt;
      },
      [=](Enum value) {
        for (const auto& entry : names) {
          if (entry.second == value) return entry.first;
        }
        return std::string();
      });
}

}  // namespace ftnat::config

// Limits on the shape of a TOML text, checked before toml++ parses it. That parser recurses once for each
// part of a dotted key, searches its tables linearly, and takes over 100 bytes for each value.
#pragma once

#include <optional>
#include <string>

namespace ftnat::config {

constexpr std::size_t kMaxTomlDepth =
    32;  // The parts of one key; also the nesting of lists and inline tables.
constexpr std::size_t kMaxTomlValueCount = 6'000'000;
constexpr std::size_t kMaxTomlTableCount =
    300'000;  // Inline tables, headers and the dots in keys and numbers.

struct TomlExcess {
  std::size_t line = 0;
  std::string problem;
};

// The first point at which `text` exceeds a limit. It need not be valid TOML.
std::optional<TomlExcess> find_toml_excess(std::string_view text);

}  // namespace ftnat::config

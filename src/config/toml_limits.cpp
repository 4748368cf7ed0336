#include "config/toml_limits.h"

#include <fmt/format.h>

#include <algorithm>

namespace ftnat::config {
namespace {

// The index of the last character of the string that starts at `index`, or of the text if it has no end.
std::size_t find_string_end(std::string_view text, std::size_t index) {
  const char quote = text[index];
  const std::string_view triple_quote = quote == '"' ? R"(""")" : "'''";
  const bool is_multiline = text.substr(index).starts_with(triple_quote);
  for (index += is_multiline ? triple_quote.size() : 1; index < text.size(); ++index) {
    if (text[index] == '\\' && quote == '"') {
      ++index;
    } else if (text[index] == quote && !is_multiline) {
      return index;
    } else if (text[index] == quote && text.substr(index).starts_with(triple_quote)) {
      // Up to two quotes before the delimiter belong to the string.
      return std::min({text.find_first_not_of(quote, index), text.size(), index + 5}) - 1;
    }
  }
  return text.size() - 1;
}

struct ShapeCounts {
  std::size_t depth = 0;
  std::size_t key_part_count = 1;
  std::size_t value_count = 0;
  std::size_t table_count = 0;
  bool is_in_value = false;

  // `character` is outside strings and comments.
  void add_character(char character) {
    switch (character) {
      case '.':
        ++key_part_count;
        ++table_count;
        return;
      case '[':
      case '{':
        ++(character == '{' || (!is_in_value && depth == 0) ? table_count : value_count);
        ++depth;
        break;
      case ']':
      case '}':
        depth -= depth > 0 ? 1 : 0;
        break;
      case '=':
        is_in_value = true;
        [[fallthrough]];
      case ',':
        ++value_count;
        break;
      case '\n':
        is_in_value = depth > 0;
        break;
      default:
        return;
    }
    key_part_count = 1;
  }

  [[nodiscard]] std::optional<std::string> find_problem() const {
    if (key_part_count > kMaxTomlDepth) return fmt::format("a key has over {} dotted parts", kMaxTomlDepth);
    if (depth > kMaxTomlDepth) return fmt::format("lists or tables are nested over {} deep", kMaxTomlDepth);
    if (value_count > kMaxTomlValueCount) return fmt::format("there are over {} values", kMaxTomlValueCount);
    if (table_count > kMaxTomlTableCount)
      return fmt::format("there are over {} tables, dotted keys and fractions", kMaxTomlTableCount);
    return std::nullopt;
  }
};

}  // namespace

std::optional<TomlExcess> find_toml_excess(std::string_view text) {
  ShapeCounts counts;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index);
    } else if (character == '#') {
      index = std::min(text.find('\n', index), text.size()) - 1;
    } else if (counts.add_character(character); auto problem = counts.find_problem()) {
      return TomlExcess{1 + static_cast<std::size_t>(std::ranges::count(text.substr(0, index), '\n')),
                        *problem};
    }
  }
  return std::nullopt;
}

}  // namespace ftnat::config

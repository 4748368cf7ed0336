#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace ftnat::bench {

// Returns false to stop reading.
using CsvRowVisitor = std::function<bool(std::size_t line_number, std::span<const std::string> fields)>;

// Calls `visit` for each row that has a field that is not empty. Fields are unquoted and trimmed.
// If the text ends inside a quoted field, that row is not visited, and the result is its first line's number.
std::optional<std::size_t> visit_csv_rows(std::string_view text, char separator, const CsvRowVisitor& visit);

}  // namespace ftnat::bench

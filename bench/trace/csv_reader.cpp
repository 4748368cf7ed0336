#include "bench/trace/csv_reader.h"

#include <csv.h>

#include <algorithm>
#include <memory>
#include <vector>

namespace ftnat::bench {
namespace {

struct Row {
  std::vector<std::string> fields;
  bool is_complete = false;
};

void add_field(void* data, std::size_t size_bytes, void* row) {
  constexpr std::string_view kWhiteSpace = " \t\r\n";
  std::string_view field(static_cast<const char*>(data), size_bytes);
  field.remove_prefix(std::min(field.find_first_not_of(kWhiteSpace), field.size()));
  static_cast<Row*>(row)->fields.emplace_back(field.substr(0, field.find_last_not_of(kWhiteSpace) + 1));
}

void end_row(int /*terminator*/, void* row) { static_cast<Row*>(row)->is_complete = true; }

}  // namespace

std::optional<std::size_t> visit_csv_rows(std::string_view text, char separator, const CsvRowVisitor& visit) {
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);  // An empty line is a row too, which keeps row_line_number exact.
  const std::unique_ptr<csv_parser, void (*)(csv_parser*)> parser_guard(&parser, csv_free);
  csv_set_delim(&parser, separator);
  Row row;
  std::size_t row_line_number = 1;
  // One line at a time: it gives the line number, and `visit` may throw, which a C callback may not.
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::size_t line_end = std::min(text.find_first_of("\r\n"), text.size() - 1);
    const std::size_t length = line_end + (text.substr(line_end).starts_with("\r\n") ? 2 : 1);
    if (csv_parse(&parser, text.data(), length, add_field, end_row, &row) != length) throw std::bad_alloc();
    text.remove_prefix(length);
    if (text.empty()) {
      csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);  // Not earlier: it would reject 5" in a field.
      if (csv_fini(&parser, add_field, end_row, &row) != 0) return row_line_number;
    }
    if (!row.is_complete) continue;
    if (!std::ranges::all_of(row.fields, &std::string::empty) && !visit(line_number, row.fields)) break;
    row_line_number = line_number + 1;
    row.fields.clear();
    row.is_complete = false;
  }
  return std::nullopt;
}

}  // namespace ftnat::bench

#include <fmt/format.h>

#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

constexpr std::size_t kOutputChunkBytes = std::size_t{64} << 10;

// Appends the five values of a line of the reply. They are an address and numbers, so none needs quotes, and
// parsing the JSON of millions of lines would take seconds.
void append_csv_row(std::string_view line, std::string& output) {
  constexpr std::string_view kStart = R"({"address":")";
  const std::size_t address_end = line.find('"', kStart.size());
  if (!line.starts_with(kStart) || address_end == std::string_view::npos)
    throw std::runtime_error(fmt::format("unexpected line from the node: {:.100}", line));
  output += line.substr(kStart.size(), address_end - kStart.size());
  const auto is_digit = [](char character) { return character >= '0' && character <= '9'; };
  for (const auto* first = line.begin() + address_end;
       (first = std::find_if(first, line.end(), is_digit)) != line.end();) {
    const auto* const end = std::find_if_not(first, line.end(), is_digit);
    output.append(1, ',').append(std::exchange(first, end), end);
  }
}

void list_counters(const OperatorOptions& options) {
  const std::vector<NodeReply> nodes = query_nodes(options);
  std::string output =
      options.is_json ? "" : "subscriber,outbound_packets,outbound_bytes,inbound_packets,inbound_bytes\n";
  send_group_request(nodes, {{"command", "counters"}}, [&](std::string_view line) {
    if (options.is_json) {
      output += line;
    } else {
      append_csv_row(line, output);
    }
    output += '\n';
    if (output.size() < kOutputChunkBytes) return;
    fmt::print("{}", output);
    output.clear();
  });
  fmt::print("{}", output);
}

const CommandRegistration kCountersCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("counters", "Print every subscriber's traffic as CSV");
  const auto options = std::make_shared<OperatorOptions>();
  add_admin_options(*command, *options);
  command->add_flag("--csv")->description("Print CSV, which is the default")->excludes("--json");
  command->footer("Bytes are IP bytes. --json prints one object a line.");
  command->callback([options] { list_counters(*options); });
});

}  // namespace
}  // namespace ftnat::cli

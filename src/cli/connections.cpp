#include <fmt/format.h>

#include "admin/admin_client.h"
#include "admin/admin_queries.h"
#include "base/errors.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

struct ConnectionsArguments {
  OperatorOptions common;
  std::string inside;
  std::string external;
  std::string remote;
  packet::Protocol protocol = packet::Protocol::kNone;
  std::uint64_t limit = UINT64_MAX;
  bool should_end = false;
  bool is_all = false;
};

constexpr std::string_view kRowFormat = "{:9}{:21} {:22}{:22}{:12}{}\n";

void print_connection(std::string_view line) {
  const nlohmann::json row = admin::parse_admin_line(line);
  fmt::print(kRowFormat, format_cell(row["protocol"]), format_cell(row["inside"]),
             format_cell(row["external"]), format_cell(row["remote"]), format_cell(row["state"]),
             format_cell(row["expires_in_s"]));
}

void list_connections(const ConnectionsArguments& options) {
  const std::string_view protocol =
      options.protocol == packet::Protocol::kNone ? "" : packet::get_name(options.protocol);
  nlohmann::json request = {{"command", "connections"},     {"inside", options.inside},
                            {"external", options.external}, {"remote", options.remote},
                            {"protocol", protocol},         {"limit", options.limit},
                            {"end", options.should_end}};
  admin::ConnectionFilter::parse(request);
  if (options.should_end && !options.is_all && (options.inside + options.external + options.remote).empty()) {
    throw InputError("--end needs --inside, --external, --remote or --all");
  }
  std::uint64_t count = 0;
  const auto print_line = [&](std::string_view line) {
    ++count;
    options.common.is_json ? fmt::print("{}\n", line) : print_connection(line);
  };
  const std::vector<NodeReply> nodes = query_nodes(options.common);
  if (!options.common.is_json)
    fmt::print(kRowFormat, "PROTOCOL", "INSIDE", "EXTERNAL", "REMOTE", "STATE", "EXPIRES_IN_S");
  send_group_request(nodes, request, print_line);
  if (!options.common.is_json)
    fmt::print("{}: {}\n", options.should_end ? "Connections ended" : "Connections", count);
}

const CommandRegistration kConnectionsCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("connections", "List connections, or end them");
  const auto options = std::make_shared<ConnectionsArguments>();
  command->add_option("--inside", options->inside, "The subscriber's end")->type_name("FILTER");
  command->add_option("--external", options->external, "The translated end")->type_name("FILTER");
  command->add_option("--remote", options->remote, "The server's end")->type_name("FILTER");
  add_protocol_option(*command, options->protocol);
  command->add_option("--limit", options->limit, "Stop after this many connections")
      ->check(CLI::NonNegativeNumber);
  command->add_flag("--end", options->should_end, "End the connections that are listed");
  command->add_flag("--all", options->is_all, "Allow --end without an address filter");
  add_admin_options(*command, options->common);
  command->footer(
      "A FILTER is ADDRESS, PREFIX/LENGTH, either with :PORT, or :PORT. With a port, IPv6 is in "
      "brackets.\n--json prints one object a line.");
  command->callback([options] { list_connections(*options); });
});

}  // namespace
}  // namespace ftnat::cli

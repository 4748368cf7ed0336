#include <fmt/format.h>

#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

void print_running_config(const OperatorOptions& options) {
  std::string text;
  const nlohmann::json reply = send_group_request(
      query_nodes(options), {{"command", "config"}},
      [&](std::string_view line) { text += admin::parse_admin_line(line).at("text").get<std::string>(); });
  if (options.is_json) return print_json({{"node", reply.at("node")}, {"text", text}});
  fmt::print("# The running configuration of node {}.\n{}", format_cell(reply.at("node")), text);
}

const CommandRegistration kShowConfigCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("show-config", "Print the running configuration as TOML");
  const auto options = std::make_shared<OperatorOptions>();
  add_admin_options(*command, *options);
  command->callback([options] { print_running_config(*options); });
});

}  // namespace
}  // namespace ftnat::cli

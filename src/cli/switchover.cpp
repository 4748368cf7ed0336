#include <fmt/format.h>

#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

void switch_over(const OperatorOptions& options, const CLI::Option& target) {
  nlohmann::json request = {{"command", "switchover"}};
  if (!target.empty()) request["target"] = target.as<std::string>();
  const nlohmann::json reply = send_group_request(query_nodes(options), request);
  if (options.is_json) return print_json(reply);
  fmt::print("Node {} is the primary of epoch {}\n", format_cell(reply["primary"]),
             format_cell(reply["epoch"]));
}

const CommandRegistration kSwitchoverCommand([](CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("switchover", "Hand the primary's role to a replica without packet loss");
  const auto options = std::make_shared<OperatorOptions>();
  const CLI::Option* target = command->add_option("--to", "The new primary; default: any caught-up replica");
  add_admin_options(*command, *options);
  command->callback([options, target] { switch_over(*options, *target); });
});

}  // namespace
}  // namespace ftnat::cli

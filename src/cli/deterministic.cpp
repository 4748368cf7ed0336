#include <fmt/format.h>

#include "admin/admin_client.h"
#include "admin/assigned_ports.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

struct DeterministicArguments {
  OperatorOptions common;
  std::string address;
  bool is_offline = false;
};

void print_assigned_ports(const DeterministicArguments& options) {
  const nlohmann::json request = {{"command", "deterministic"}, {"address", options.address}};
  nlohmann::json rows = nlohmann::json::array();
  const auto add_row = [&](std::string_view line) { rows.push_back(admin::parse_admin_line(line)); };
  if (options.is_offline) {
    nat::PolicyData policy{.settings = config::load_config(options.common.config_path).nat};
    policy.assignments = nat::list_assignments(policy.settings);
    admin::list_assigned_ports(policy, request, add_row);
  } else {
    send_group_request(query_nodes(options.common), request, add_row);
  }
  if (rows.empty()) {
    throw std::runtime_error(fmt::format(
        "no deterministic pool assigns {}; for dynamic ports, use `ftnat lookup`", options.address));
  }
  if (!options.common.is_json)
    return print_table(rows, {"subscriber", "external_address", "first_port", "last_port", "pool"});
  for (const nlohmann::json& row : rows) fmt::print("{}\n", row.dump());
}

const CommandRegistration kDeterministicCommand([](CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("deterministic", "Map between subscribers and the ports of a deterministic pool");
  const auto options = std::make_shared<DeterministicArguments>();
  command
      ->add_option("ADDRESS", options->address,
                   "A subscriber, an external ADDRESS:PORT, or an external address")
      ->required();
  add_admin_options(*command, options->common);
  command
      ->add_flag("--offline", options->is_offline,
                 "Compute it from the configuration file, without a running node")
      ->excludes("--socket", "--node");
  command->footer(
      "It answers for the present. For an earlier time, use `ftnat lookup`. --json prints one object a "
      "line.");
  command->callback([options] { print_assigned_ports(*options); });
});

}  // namespace
}  // namespace ftnat::cli

#include <fmt/format.h>

#include "admin/admin_client.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

void show_upgrade_status(const OperatorOptions& options) {
  const std::map<std::string, std::string> descriptions = {
      {"final", "no upgrade is under way"},
      {"mixed", "the releases differ; upgrade the other nodes, or roll back"},
      {"ready", "all nodes are upgraded; roll back, or run `ftnat upgrade finalize`"},
      {"interrupted", "`ftnat upgrade finalize` was interrupted; repeat it"},
      {"unknown", "not every node answers, or none has a state"}};
  nlohmann::json reply = admin::send_admin_request(find_newest_node(query_nodes(options)).node.admin_socket,
                                                   {{"command", "upgrade_status"}}, kOperationTimeoutMs);
  if (options.is_json) return print_json(reply);
  const auto description = descriptions.find(reply.at("state"));
  fmt::print("Format level {}: {}\n\n", format_cell(reply["format_level"]),
             description == descriptions.end() ? format_cell(reply["state"]) : description->second);
  for (nlohmann::json& node : reply["nodes"]) node.emplace("error", "");
  print_table(reply["nodes"],
              {"node", "version", "oldest_level", "newest_level", "minimum_level", "capacity", "error"});
}

void finalize_upgrade(const OperatorOptions& options) {
  const nlohmann::json reply = send_group_request(query_nodes(options), {{"command", "finalize_upgrade"}});
  if (options.is_json) return print_json(reply);
  fmt::print("The group has format level {}, {}\n", format_cell(reply["format_level"]),
             reply["format_level"] == reply["previous_level"] ? "the newest that its nodes support"
                                                              : "and older releases no longer start");
}

const CommandRegistration kUpgradeCommand([](CLI::App& app) {
  CLI::App* upgrade = app.add_subcommand("upgrade", "Follow or finish an upgrade of a running group");
  upgrade->require_subcommand(1);
  const auto options = std::make_shared<OperatorOptions>();
  CLI::App* status =
      upgrade->add_subcommand("status", "Show each node's release, format levels and capacity");
  add_admin_options(*status, *options);
  status->callback([options] { show_upgrade_status(*options); });
  CLI::App* finalize =
      upgrade->add_subcommand("finalize", "Raise the format level, which ends the time for a rollback");
  add_admin_options(*finalize, *options);
  finalize->callback([options] { finalize_upgrade(*options); });
});

}  // namespace
}  // namespace ftnat::cli

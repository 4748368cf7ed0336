#include <fmt/format.h>

#include "admin/admin_client.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

void recover_group(const OperatorOptions& options) {
  const nlohmann::json reply =
      admin::send_admin_request(find_newest_node(query_nodes(options)).node.admin_socket,
                                {{"command", "recover"}}, kOperationTimeoutMs);
  if (options.is_json) return print_json(reply);
  fmt::print("Recovered: node {} is the primary of epoch {}\n", format_cell(reply["primary"]),
             format_cell(reply["epoch"]));
  const nlohmann::json& position = reply.at("resumed_from");
  if (position["batch"] == 0) return fmt::print("No node had a state, so every connection is lost.\n");
  fmt::print(
      "Resumed from batch {} of epoch {}{}.\n"
      "Later changes may be lost: connections break, and reloads must be repeated.\n"
      "`ftnat status` shows how long the ports of those connections stay in quarantine.\n",
      format_cell(position["batch"]), format_cell(position["epoch"]),
      reply.contains("complete_until")
          ? ", which has every change until " + format_cell(reply["complete_until"])
          : "");
}

const CommandRegistration kRecoverCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("recover", "Resume a group that has lost two nodes' memory");
  const auto options = std::make_shared<OperatorOptions>();
  add_admin_options(*command, *options);
  command->footer(
      "Resumes from the newest state of the reachable nodes. Connections newer than that state break.");
  command->callback([options] { recover_group(*options); });
});

}  // namespace
}  // namespace ftnat::cli

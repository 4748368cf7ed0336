#include <fmt/format.h>

#include "admin/admin_client.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

struct RecoverOptions : OperatorOptions {
  std::string source_name;
};

void recover_group(const RecoverOptions& options) {
  const nlohmann::json reply = admin::send_admin_request(
      find_newest_node(query_nodes(options)).node.admin_socket,
      {{"command", "recover"}, {"source", options.source_name}}, kOperationTimeoutMs);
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
  for (const nlohmann::json& name : reply.at("absent_nodes"))
    fmt::print("Node {} took no part. It discards its state when it returns, even if that is newer.\n",
               format_cell(name));
}

const CommandRegistration kRecoverCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("recover", "Resume a group that has lost two nodes' memory");
  const auto options = std::make_shared<RecoverOptions>();
  add_admin_options(*command, *options);
  command
      ->add_option("--from", options->source_name,
                   "Resume from the state of this node, and discard the others")
      ->type_name("NAME");
  command->footer(
      "Resumes from the newest state of the reachable nodes. Connections newer than that state break.");
  command->callback([options] { recover_group(*options); });
});

}  // namespace
}  // namespace ftnat::cli

#include <fmt/format.h>

#include "cli/operator_options.h"
#include "node/admin_client.h"

namespace ftnat {
namespace {

void recover_group(const OperatorOptions& options) {
  const nlohmann::json reply = send_admin_request(find_newest_node(query_nodes(options)).node.admin_socket,
                                                  {{"command", "recover"}}, kOperationTimeoutMs);
  if (options.is_json) return print_json(reply);
  fmt::print("Recovered: node {} is the primary of epoch {}\n", format_cell(reply["primary"]),
             format_cell(reply["epoch"]));
}

const CommandRegistration kRegistration([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("recover", "Resume a group that has lost two nodes' memory");
  const auto options = std::make_shared<OperatorOptions>();
  add_admin_options(*command, *options);
  command->footer(
      "Resumes from the newest state of the reachable nodes. Connections newer than that state break.");
  command->callback([options] { recover_group(*options); });
});

}  // namespace
}  // namespace ftnat

#include <fmt/format.h>

#include <thread>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "base/errors.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

struct RecoverOptions : OperatorOptions {
  std::string source_name;
};

// A node that must load its disk first asks for a repetition, and has no admin socket during the load.
nlohmann::json request_recovery(const std::filesystem::path& socket_path, const std::string& source_name) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_ms_to_ns(kOperationTimeoutMs);
  while (true) {
    try {
      return admin::send_admin_request(socket_path, {{"command", "recover"}, {"source", source_name}},
                                       kOperationTimeoutMs);
    } catch (const NotPrimaryError&) {
      for (bool has_loaded = false; !has_loaded;) {
        if (get_monotonic_ns() >= deadline_ns) throw;
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
        const auto status = admin::try_get_node_status(socket_path);
        has_loaded = status && status->reason != group::kMustLoadDiskReason &&
                     std::ranges::any_of(status->peers, [](const auto& peer) { return peer.is_reachable; });
      }
    }
  }
}

void recover_group(const RecoverOptions& options) {
  const nlohmann::json reply =
      request_recovery(find_newest_node(query_nodes(options)).node.admin_socket, options.source_name);
  if (options.is_json) return print_json(reply);
  fmt::print("Recovered{}: node {} is the primary of epoch {}\n",
             reply.contains("is_automatic") ? " automatically" : "", format_cell(reply["primary"]),
             format_cell(reply["epoch"]));
  if (!reply.contains("resumed_from")) {
    return fmt::print(
        "This node does not reach that primary; see `ftnat status` there.\n"
        "The last changes may be lost: connections break, and reloads must be repeated.\n");
  }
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

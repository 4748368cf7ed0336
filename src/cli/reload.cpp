#include <fmt/format.h>

#include "admin/admin_client.h"
#include "base/errors.h"
#include "cli/command_line.h"
#include "cli/operator_options.h"
#include "config/nat_config.h"

namespace ftnat::cli {
namespace {

const char* describe_outcome(const nlohmann::json& reply) {
  if (!reply.contains("is_applied")) return "is valid; this dry run applied nothing";
  if (reply["is_applied"] == true) return "applied to the group";
  return reply["is_pending"] == true ? "read; its [nat] and [firewall] are not in force on this node"
                                     : "read; its [nat] and [firewall] are in force already";
}

void print_changes(const nlohmann::json& changes, std::size_t change_count) {
  if (change_count == 0) fmt::print("  No change to [nat] or [firewall]\n");
  for (const nlohmann::json& change : changes) {
    const std::string key = change["key"];
    if (change["after"].is_null()) {
      fmt::print("  - {}: {}\n", key, format_cell(change["before"]));
    } else if (change["before"].is_null()) {
      fmt::print("  + {}: {}\n", key, format_cell(change["after"]));
    } else {
      fmt::print("  ~ {}: {} -> {}\n", key, format_cell(change["before"]), format_cell(change["after"]));
    }
  }
  if (change_count > changes.size()) fmt::print("  ... and {} more changes\n", change_count - changes.size());
}

void print_reply(const nlohmann::json& reply) {
  fmt::print("{}: {} {}\n", format_cell(reply["node"]), format_cell(reply["path"]), describe_outcome(reply));
  if (reply.contains("changes")) print_changes(reply["changes"], reply["change_count"]);
  if (const nlohmann::json changes = reply.value("peer_changes", nlohmann::json::array()); !changes.empty())
    print_changes(changes, changes.size());
  for (const nlohmann::json& peer : reply.value("peers", nlohmann::json::array())) {
    if (peer.contains("error"))
      fmt::print("  Node {} and its file were not checked: {}\n", format_cell(peer["node"]),
                 format_cell(peer["error"]));
  }
  if (reply["restart_keys"].empty()) return;
  fmt::print("  These changes take effect when the node restarts: {}\n",
             fmt::join(reply["restart_keys"].get<std::vector<std::string>>(), ", "));
}

// The command succeeds only if the settings of every file involved are the group's.
void check_outcome(const OperatorOptions& options, const std::optional<std::string>& digest,
                   const nlohmann::json& replies) {
  const nlohmann::json& first = replies[0];
  const auto reject_file = [&](const std::string& path) {
    throw std::runtime_error(
        fmt::format("[nat] and [firewall] of {} were not applied: they differ from those of {}, "
                    "which node {} reads",
                    path, format_cell(first["path"]), format_cell(first["node"])));
  };
  const std::string group_digest = first.at("settings_digest");
  if (digest && digest != group_digest) reject_file(options.config_path);
  for (const nlohmann::json& reply : replies) {
    if (reply.at("settings_digest") != group_digest) reject_file(reply["path"]);
  }
  if (!first.contains("is_applied")) return;  // A dry run may precede the copying of the file.
  for (const nlohmann::json& peer : first.value("peers", nlohmann::json::array())) {
    if (!peer.value("has_same_settings", true))
      reject_file(fmt::format("{} on node {}", format_cell(peer["path"]), format_cell(peer["node"])));
  }
}

// Returns the replies of the nodes that answer. The first has applied its file to the group, so that no other
// node changes if the group refuses that file.
nlohmann::json send_reloads(const std::vector<NodeReply>& nodes, bool is_dry_run) {
  const nlohmann::json request = {{"command", is_dry_run ? "reload_dry_run" : "reload"}};
  nlohmann::json replies = nlohmann::json::array({send_group_request(nodes, request)});
  for (const NodeReply& entry : nodes) {
    if (entry.status && &entry != &find_newest_node(nodes))
      replies.push_back(admin::send_admin_request(entry.node.admin_socket, request, kOperationTimeoutMs));
  }
  return replies;
}

void reload_nodes(const OperatorOptions& options, bool is_dry_run) {
  std::optional<std::string> digest;
  if (options.socket_path.empty()) {
    const config::Config file = config::load_config(options.config_path);
    digest = config::compute_settings_digest(file.nat);
  }
  const nlohmann::json replies = send_reloads(query_nodes(options), is_dry_run);
  if (options.is_json) {
    print_json(replies);
  } else {
    std::ranges::for_each(replies, print_reply);
  }
  for (const char* key : {"warnings", "block_size_warnings"}) {
    for (const std::string warning : replies[0].value(key, nlohmann::json::array()))
      print_error("warning: " + warning);
  }
  check_outcome(options, digest, replies);
}

const CommandRegistration kReloadCommand([](CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("reload", "Apply the configuration file to the running group, all or nothing");
  const auto options = std::make_shared<OperatorOptions>();
  add_admin_options(*command, *options);
  const CLI::Option* dry_run =
      command->add_flag("--dry-run")->description("Print the changes, but apply nothing");
  command->footer("Each node reads the file that it was started with.");
  command->callback([options, dry_run] { reload_nodes(*options, dry_run->as<bool>()); });
});

}  // namespace
}  // namespace ftnat::cli

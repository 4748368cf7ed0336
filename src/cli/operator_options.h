// What the operator's subcommands share: the options that select a node, and the output formats.
#pragma once

#include <nlohmann/json.hpp>

#include "admin/admin_socket.h"
#include "cli/command.h"
#include "config/config.h"
#include "metrics/node_status.h"

namespace ftnat::cli {

// How long a node may be silent during a command that does more than report its status.
constexpr std::uint32_t kOperationTimeoutMs = 120'000;

struct OperatorOptions {
  std::filesystem::path config_path = "/etc/ftnat/ftnat.toml";
  std::string node_name;
  std::filesystem::path socket_path;
  bool is_json = false;
};

// --config, --node and --json.
void add_node_options(CLI::App& command, OperatorOptions& options);
// The same and --socket.
void add_admin_options(CLI::App& command, OperatorOptions& options);
void add_protocol_option(CLI::App& command, packet::Protocol& protocol);

// The node of --socket or --node, or else every node of the file.
std::vector<config::NodeConfig> select_nodes(const OperatorOptions& options);

struct NodeReply {
  config::NodeConfig node;
  std::optional<metrics::NodeStatus> status;  // Empty if the node did not answer.
  std::string error;                          // Why it did not.
};

// Asks the selected nodes at once. Throws std::runtime_error if none answers.
std::vector<NodeReply> query_nodes(const OperatorOptions& options);
// The primary, or else a node with the highest epoch. It has a status.
const NodeReply& find_newest_node(const std::vector<NodeReply>& nodes);
// Sends `request` to the newest of `nodes`, which forwards it to the primary if necessary.
nlohmann::json send_group_request(const std::vector<NodeReply>& nodes, nlohmann::json request,
                                  const admin::AdminLineSink& handle_line = {},
                                  std::uint32_t timeout_ms = kOperationTimeoutMs);
// The same for a listing. Its lines become the array "items" of the result, as in the HTTPS API.
nlohmann::json request_listing(const OperatorOptions& options, const nlohmann::json& request);

void print_json(const nlohmann::json& value);
std::string format_cell(const nlohmann::json& value);
// Prints the members `keys` of each object, under headings made from the keys.
void print_table(const nlohmann::json& rows, const std::vector<std::string>& keys);

}  // namespace ftnat::cli

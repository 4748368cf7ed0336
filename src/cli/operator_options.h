// What the operator's subcommands share: the options that select a node, and the output formats.
#pragma once

#include <nlohmann/json.hpp>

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
// The admin socket of the primary. Throws NotPrimaryError if it is not among `nodes`.
std::filesystem::path find_primary_socket(const std::vector<NodeReply>& nodes);
// For a command that only reads: the same, or else the socket of a node that forwards.
std::filesystem::path find_reader_socket(const std::vector<NodeReply>& nodes);
// Calls command(query_nodes()), and again after a NotPrimaryError while one of those nodes is the primary.
// Otherwise it throws std::runtime_error, which names the primary.
void run_across_elections(const OperatorOptions& options,
                          const std::function<void(std::vector<NodeReply>)>& command);

void print_json(const nlohmann::json& value);
std::string format_cell(const nlohmann::json& value);
// Prints the members `keys` of each object, under headings made from the keys.
void print_table(const nlohmann::json& rows, const std::vector<std::string>& keys);

}  // namespace ftnat::cli

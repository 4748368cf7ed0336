#include "cli/operator_options.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/admin_client.h"
#include "base/threads.h"

namespace ftnat::cli {

void add_node_options(CLI::App& command, OperatorOptions& options) {
  command.add_option("-c,--config", options.config_path, "The group's configuration file")
      ->envname("FTNAT_CONFIG")
      ->default_str(options.config_path);
  command.add_option("--node", options.node_name, "Use only this node");
  command.add_flag("--json", options.is_json, "Print JSON");
}

void add_admin_options(CLI::App& command, OperatorOptions& options) {
  add_node_options(command, options);
  command.add_option("--socket", options.socket_path, "A node's admin socket, instead of --config")
      ->excludes("--node");
}

void add_protocol_option(CLI::App& command, packet::Protocol& protocol) {
  const auto set_protocol = [&protocol](const std::string& name) {
    protocol = packet::parse_protocol(name).value();
  };
  command.add_option_function<std::string>("--protocol", set_protocol, "Only this protocol")
      ->transform(CLI::IsMember({"tcp", "udp", "icmp", "gre", "esp"}, CLI::ignore_case));
}

std::vector<config::NodeConfig> select_nodes(const OperatorOptions& options) {
  if (!options.socket_path.empty())
    return {{.name = options.socket_path, .admin_socket = options.socket_path}};
  const config::Config config = config::load_node_list(options.config_path);
  return options.node_name.empty() ? config.nodes
                                   : std::vector{config.nodes[config::find_node(config, options.node_name)]};
}

std::vector<NodeReply> query_nodes(const OperatorOptions& options) {
  std::vector<NodeReply> nodes;
  for (const config::NodeConfig& node : select_nodes(options)) nodes.push_back({node});
  run_on_threads(nodes.size(), [&](std::size_t index) {
    NodeReply& entry = nodes[index];
    try {
      entry.status = admin::get_node_status(entry.node.admin_socket);
    } catch (const std::exception& error) {
      entry.error = error.what();
    }
    // Nodes on different hosts may have the same socket path.
    if (!entry.status || !options.socket_path.empty() || entry.status->node == entry.node.name) return;
    entry.error = fmt::format("{} belongs to node {}", entry.node.admin_socket.string(), entry.status->node);
    entry.status.reset();
  });
  std::string errors;
  for (const NodeReply& entry : nodes) {
    if (entry.status) return nodes;
    errors += fmt::format("\n  {}: {}", entry.node.name, entry.error);
  }
  throw std::runtime_error("no node answers on this host:" + errors);
}

const NodeReply& find_newest_node(const std::vector<NodeReply>& nodes) {
  const NodeReply* newest = nullptr;
  const auto get_rank = [](const NodeReply& entry) {
    return std::pair(entry.status.value().epoch, entry.status.value().is_primary());
  };
  for (const NodeReply& entry : nodes) {
    if (entry.status && (!newest || get_rank(entry) > get_rank(*newest))) newest = &entry;
  }
  if (!newest) throw std::runtime_error("no node answers on this host");
  return *newest;
}

nlohmann::json send_group_request(const std::vector<NodeReply>& nodes, nlohmann::json request,
                                  const admin::AdminLineSink& handle_line, std::uint32_t timeout_ms) {
  request["should_forward"] = true;
  return admin::send_admin_request(find_newest_node(nodes).node.admin_socket, request, timeout_ms,
                                   handle_line);
}

nlohmann::json request_listing(const OperatorOptions& options, const nlohmann::json& request) {
  nlohmann::json items = nlohmann::json::array();
  nlohmann::json reply = send_group_request(query_nodes(options), request, [&](std::string_view line) {
    items.push_back(admin::parse_admin_line(line));
  });
  reply["items"] = std::move(items);
  return reply;
}

void print_json(const nlohmann::json& value) { fmt::print("{}\n", value.dump(2)); }

std::string format_cell(const nlohmann::json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value == true ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  return value.is_string() ? value.get<std::string>() : value.dump();
}

void print_table(const nlohmann::json& rows, const std::vector<std::string>& keys) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& key : keys) {
    std::vector<std::string> cells{key};
    std::ranges::transform(key, cells[0].begin(),
                           [](unsigned char character) { return std::toupper(character); });
    for (const nlohmann::json& row : rows) cells.push_back(format_cell(row.value(key, nlohmann::json())));
    const std::size_t width =
        &key == &keys.back() ? 0 : std::ranges::max(cells, {}, &std::string::size).size() + 2;
    for (std::size_t index = 0; index < lines.size(); ++index)
      lines[index] += fmt::format("{:{}}", cells[index], width);
  }
  fmt::print("{}\n", fmt::join(lines, "\n"));
}

}  // namespace ftnat::cli

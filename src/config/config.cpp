#include "config/config.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "base/errors.h"
#include "config/dpdk_config.h"
#include "config/group_keys.h"
#include "config/nat_config.h"
#include "config/node_directories.h"
#include "config/own_addresses.h"
#include "config/validation.h"

namespace ftnat::config {
namespace {

constexpr std::uint16_t kFirstDefaultPeerPort = 7471;
constexpr std::uint16_t kFirstDefaultMetricsPort = 9471;

std::string get_default_metrics_address(std::size_t node_index) {
  return fmt::format("127.0.0.1:{}", kFirstDefaultMetricsPort + node_index);
}

void bind_node(TomlTable& table, NodeConfig& node) {
  table.require_keys({"name", "address"});
  table.bind("name", node.name, make_name_type());
  std::string address = fmt::format("{}:{}", node.host, node.port);
  table.bind("address", address, make_host_port_type(false));
  if (const auto host_port = parse_host_port(address)) std::tie(node.host, node.port) = *host_port;
  table.bind_path("data_directory", node.data_directory);
  table.bind_path("admin_socket", node.admin_socket);
  table.bind_integer("priority", node.priority, 0, UINT8_MAX);
  bind_node_resources(table, node);
  bind_device_keys(table, node);
}

void bind_nodes(TomlTable& root, Config& config) {
  root.bind_tables("node", config.nodes, [&, index = 0U](TomlTable& table, NodeConfig& node) mutable {
    if (!table.is_writing()) node.metrics_address = get_default_metrics_address(index++);
    bind_node(table, node);
  });
}

void bind_config(TomlTable& root, Config& config) {
  bind_group_keys(root, config);
  if (!config.nat.nat64.is_enabled()) root.bind_table("nat").require_keys({"inside_prefixes"});
  if (config.nat.pools.empty()) root.bind_table("nat").require_keys({"external_prefixes"});
  bind_nodes(root, config);
  config.layout.own_addresses = collect_own_addresses(config, config.nodes);
}

// The default files of "dir/ftnat.toml" are dir/ftnat.key, dir/ftnat.ring and dir/ftnat-data/NODE.
void apply_defaults(Config& config) {
  if (config.nodes.empty()) {
    for (NodeIndex index = 0; index < (config.replication.enabled ? kGroupSize : 1); ++index) {
      NodeConfig& node = config.nodes.emplace_back();
      node.name = static_cast<char>('a' + index);
      node.host = "127.0.0.1";
      node.port = kFirstDefaultPeerPort + index;
      node.metrics_address = get_default_metrics_address(index);
    }
  }
  const auto set_default = [](std::filesystem::path& path, const std::filesystem::path& default_path) {
    if (path.empty()) path = default_path;
  };
  const std::string stem = std::filesystem::path(config.path).replace_extension().string();
  set_default(config.replication.key_file, stem + ".key");
  set_default(config.datapath.ring_file, stem + ".ring");
  for (NodeConfig& node : config.nodes) {
    set_default(node.data_directory, stem + "-data/" + node.name);
    set_default(node.admin_socket, node.data_directory / "admin.sock");
  }
}

Config read_config(TomlDocument& document, const std::filesystem::path& path) {
  Config config;
  config.path = std::filesystem::absolute(path).lexically_normal();
  bind_config(document.get_root(), config);
  document.check_keys();
  apply_defaults(config);
  config.warnings = validate_nat(document.get_root(), config.nat);
  validate_group(document.get_root(), config);
  validate_nodes(document.get_root(), config);
  return config;
}

void collect_changed_keys(toml::node_view<const toml::node> before, toml::node_view<const toml::node> after,
                          const std::string& path, std::vector<std::string>& keys) {
  if (before.is_table() && after.is_table()) {
    // A key without a value is left out.
    std::set<std::string> names;
    for (const toml::table* table : {before.as_table(), after.as_table()}) {
      for (const auto& [key, node] : *table) names.emplace(key.str());
    }
    const std::string prefix = path.empty() ? "" : path + ".";
    for (const std::string& name : names)
      collect_changed_keys(before[name], after[name], prefix + name, keys);
  } else if (before.is_array_of_tables() && after.is_array() &&
             before.as_array()->size() == after.as_array()->size()) {
    for (std::size_t index = 0; index < after.as_array()->size(); ++index) {
      collect_changed_keys(before[index], after[index], fmt::format("{}[{}]", path, index), keys);
    }
  } else if ((std::ostringstream() << before).str() != (std::ostringstream() << after).str()) {
    keys.push_back(path);
  }
}

}  // namespace

Config load_config(const std::filesystem::path& path, std::span<const std::string> overrides) {
  TomlDocument document(path, overrides);
  return read_config(document, path);
}

Config parse_config(std::string_view text, const std::filesystem::path& path,
                    std::span<const std::string> overrides) {
  TomlDocument document(text, path, overrides);
  return read_config(document, path);
}

Config load_nat_config(const std::filesystem::path& path) {
  TomlDocument document(path);
  Config config;
  config.path = path;
  bind_config(document.get_root(), config);
  document.check_keys();
  config.warnings = validate_nat(document.get_root(), config.nat);
  return config;
}

Config load_node_list(const std::filesystem::path& path) {
  TomlDocument document(path);
  Config config;
  config.path = std::filesystem::absolute(path).lexically_normal();
  auto replication = document.get_root().bind_table("replication");
  replication.bind_bool("enabled", config.replication.enabled);
  replication.bind_path("key_file", config.replication.key_file);
  bind_accepted_key_files(replication, config.replication.accepted_key_files);
  bind_nodes(document.get_root(), config);
  apply_defaults(config);
  return config;
}

Config load_node_directories(const std::filesystem::path& path) {
  TomlDocument document(path);
  Config config;
  config.path = std::filesystem::absolute(path).lexically_normal();
  document.get_root().bind_tables("node", config.nodes, [](TomlTable& table, NodeConfig& node) {
    try {
      table.bind("name", node.name, make_name_type());
      table.bind_path("data_directory", node.data_directory);
    } catch (const InputError&) {
      node.name.clear();  // find_node() then fails for this node alone.
    }
  });
  apply_defaults(config);
  return config;
}

NodeIndex find_node(const Config& config, std::string_view name) {
  std::vector<std::string> names;
  for (const NodeConfig& node : config.nodes) {
    if (node.name == name) return names.size();
    names.push_back(node.name);
  }
  throw InputError(fmt::format("{} has no node \"{}\"; its nodes are {}", config.path.string(), name,
                               fmt::join(names, ", ")));
}

std::string format_config(const Config& config) {
  Config copy = config;
  TomlDocument document;
  bind_config(document.get_root(), copy);
  return document.format();
}

std::vector<std::string> find_changed_keys(const Config& before, const Config& after) {
  const toml::table before_table = toml::parse(format_config(before));
  const toml::table after_table = toml::parse(format_config(after));
  std::vector<std::string> keys;
  collect_changed_keys(toml::node_view<const toml::node>(before_table),
                       toml::node_view<const toml::node>(after_table), "", keys);
  return keys;
}

}  // namespace ftnat::config

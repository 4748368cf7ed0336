#include "config/config.h"

#include <sched.h>

#include <algorithm>

#include "base/errors.h"
#include "config/nat_config.h"

namespace ftnat {
namespace {

constexpr std::uint16_t kFirstDefaultPeerPort = 7471;
constexpr std::uint16_t kFirstDefaultMetricsPort = 9471;
constexpr std::size_t kMaxNameLength = 63;

TomlType<std::string> make_name_type() {
  const auto parse = [](const std::string& name) {
    const auto is_allowed = [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
    };
    const bool is_valid = !name.empty() && name.size() <= kMaxNameLength && name[0] != '.' &&
                          name[0] != '-' && std::ranges::all_of(name, is_allowed);
    return is_valid ? std::optional(name) : std::nullopt;
  };
  return make_text_type<std::string>("a name of 1 to 63 letters, digits, '_', and '-' or '.' after the first",
                                     parse, std::identity());
}

TomlType<std::string> make_host_port_type(bool is_empty_allowed) {
  const auto parse = [=](const std::string& text) {
    return parse_host_port(text) || (is_empty_allowed && text.empty()) ? std::optional(text) : std::nullopt;
  };
  return make_text_type<std::string>(fmt::format(R"("host:port" with a port from 1 to 65535{})",
                                                 is_empty_allowed ? R"(, or "" for none)" : ""),
                                     parse, std::identity());
}

void bind_replication(TomlTable& table, ReplicationConfig& replication) {
  table.bind_bool("enabled", replication.enabled);
  table.bind_enum("output_commit", replication.output_commit,
                  {{"dependency", OutputCommit::kDependency}, {"all", OutputCommit::kAll}});
  table.bind_enum("standby", replication.standby, {{"hot", Standby::kHot}, {"cold", Standby::kCold}});
  table.bind_integer("lease_ms", replication.lease_ms, 5, 60'000);
  table.bind_integer("worker_stall_timeout_ms", replication.worker_stall_timeout_ms, 10, 600'000);
  table.bind_integer("log_buffer_mb", replication.log_buffer_mb, 0, 65'536);
  table.bind_integer("cold_snapshot_interval_ms", replication.cold_snapshot_interval_ms, 10, 600'000);
  table.bind_integer("disk_snapshot_interval_s", replication.disk_snapshot_interval_s, 1, 86'400);
  table.bind_path("key_file", replication.key_file);
}

void bind_datapath(TomlTable& table, DatapathConfig& datapath) {
  table.bind_integer("worker_count", datapath.worker_count, 1, kMaxWorkerCount);
  table.bind_integer("busy_poll_us", datapath.busy_poll_us, 0, 1'000'000'000);
  table.bind_enum("port", datapath.port,
                  {{"ring", PortKind::kRing}, {"tunnel", PortKind::kTunnel}, {"xdp", PortKind::kXdp}});
  table.bind_path("ring_file", datapath.ring_file);
}

void bind_telemetry(TomlTable& table, TelemetryConfig& telemetry) {
  table.bind_bool("audit", telemetry.is_audit_enabled);
  table.bind_number("audit_retention_days", telemetry.audit_retention_days, 0.00001, 36'500);
  table.bind("ipfix_collector", telemetry.ipfix_collector, make_host_port_type(true));
  table.bind_enum("ipfix_transport", telemetry.ipfix_transport,
                  {{"tcp", IpfixTransport::kTcp}, {"udp", IpfixTransport::kUdp}});
  table.bind_integer("ipfix_observation_domain", telemetry.ipfix_observation_domain, 0, UINT32_MAX);
}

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
  table.bind("metrics_address", node.metrics_address, make_host_port_type(true));
  const TomlType<int> cpu_type = make_integer_type<int>(0, CPU_SETSIZE - 1);
  table.bind_list("worker_cpus", node.worker_cpus, cpu_type);
  table.bind_list("link_cpus", node.link_cpus, cpu_type);
  table.bind_list("service_cpus", node.service_cpus, cpu_type);
}

void bind_config(TomlTable& root, Config& config) {
  bind_nat_keys(root, config.layout, config.nat);
  bind_replication(root.bind_table("replication"), config.replication);
  bind_datapath(root.bind_table("datapath"), config.datapath);
  bind_telemetry(root.bind_table("telemetry"), config.telemetry);
  root.bind_tables("node", config.nodes, [&, index = 0U](TomlTable& table, NodeConfig& node) mutable {
    if (!table.is_writing()) node.metrics_address = get_default_metrics_address(index++);
    bind_node(table, node);
  });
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

void validate_nodes(const TomlDocument& document, const Config& config) {
  const std::vector<NodeConfig>& nodes = config.nodes;
  if (nodes.size() > kGroupSize || (config.replication.enabled && nodes.size() != kGroupSize)) {
    document.reject("node",
                    fmt::format("expected 3 [[node]] tables (1 to 3 with replication.enabled = false), "
                                "or none for three nodes on loopback, found {}",
                                nodes.size()));
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (std::size_t other = 0; other < index; ++other) {
      const auto check_distinct = [&](std::string_view key, bool is_equal) {
        if (!is_equal) return;
        document.reject(fmt::format("node[{}].{}", index, key),
                        fmt::format("expected a value that differs from node[{}].{}", other, key));
      };
      const bool is_same_host = nodes[index].host == nodes[other].host;
      check_distinct("name", nodes[index].name == nodes[other].name);
      check_distinct("address", is_same_host && nodes[index].port == nodes[other].port);
      check_distinct("data_directory",
                     is_same_host && nodes[index].data_directory == nodes[other].data_directory);
      check_distinct("admin_socket", is_same_host && nodes[index].admin_socket == nodes[other].admin_socket);
    }
  }
}

Config read_config(TomlDocument& document, const std::filesystem::path& path) {
  Config config;
  config.path = std::filesystem::absolute(path).lexically_normal();
  bind_config(document.get_root(), config);
  document.check_keys();
  apply_defaults(config);
  validate_nat(document, config.layout, config.nat);
  validate_nodes(document, config);
  return config;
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
  validate_nat(document, config.layout, config.nat);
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

}  // namespace ftnat

#include "config/group_keys.h"

#include <sched.h>

#include <algorithm>

#include "config/dpdk_config.h"
#include "config/nat_config.h"
#include "config/xdp_config.h"
#include "peer/shared_key.h"

namespace ftnat::config {
namespace {

constexpr std::size_t kMaxNameLength = 63;

void bind_replication(TomlTable& table, ReplicationConfig& replication) {
  table.bind_bool("enabled", replication.enabled);
  table.bind_enum("output_commit", replication.output_commit,
                  {{"dependency", OutputCommit::kDependency}, {"all", OutputCommit::kAll}});
  table.bind_enum("standby", replication.standby, {{"hot", Standby::kHot}, {"cold", Standby::kCold}});
  table.bind_enum("replay", replication.replay, {{"apply", Replay::kApply}, {"execute", Replay::kExecute}});
  table.bind_integer("lease_ms", replication.lease_ms, 0, 60'000);
  table.bind_integer("worker_stall_timeout_ms", replication.worker_stall_timeout_ms, 10, 600'000);
  table.bind_integer("log_buffer_mb", replication.log_buffer_mb, 0, 65'536);
  table.bind_integer("cold_snapshot_interval_ms", replication.cold_snapshot_interval_ms, 10, 600'000);
  table.bind_integer("transfer_rate_mbit", replication.transfer_rate_mbit, 1, 100'000);
  table.bind_integer("row_check_interval_ms", replication.row_check_interval_ms, 0, 86'400'000);
  table.bind_integer("disk_snapshot_interval_s", replication.disk_snapshot_interval_s, 1, 86'400);
  table.bind_integer("disk_sync_interval_ms", replication.disk_sync_interval_ms, 0, 1000);
  table.bind_bool("wait_for_disk", replication.wait_for_disk);
  table.bind_bool("automatic_recovery", replication.automatic_recovery);
  table.bind_path("key_file", replication.key_file);
  bind_accepted_key_files(table, replication.accepted_key_files);
}

void bind_datapath(TomlTable& table, DatapathConfig& datapath, PortKind gateway_port) {
  table.bind_integer("worker_count", datapath.worker_count, 1, kMaxWorkerCount);
  table.bind_integer("busy_poll_us", datapath.busy_poll_us, 0, 1'000'000'000);
  table.bind_enum("steering", datapath.steering,
                  {{"primary", SteeringMode::kPrimary}, {"spread", SteeringMode::kSpread}});
  table.bind_enum("port", datapath.port,
                  {{"ring", PortKind::kRing},
                   {"tunnel", PortKind::kTunnel},
                   {"xdp", PortKind::kXdp},
                   {"dpdk", PortKind::kDpdk}});
  table.bind_path("ring_file", datapath.ring_file);
  bind_dpdk_keys(table, datapath.dpdk, datapath.port == PortKind::kDpdk);
  bind_xdp_keys(table.bind_table("xdp"), datapath.xdp,
                datapath.has_interfaces() || gateway_port == PortKind::kXdp);
}

void bind_tunnel(TomlTable& table, TunnelConfig& tunnel) {
  table.bind_list("gateway", tunnel.gateways, make_host_port_type(false));
  const std::size_t distinct_count = std::set(tunnel.gateways.begin(), tunnel.gateways.end()).size();
  if (distinct_count == 0 || distinct_count > kGroupSize || distinct_count != tunnel.gateways.size())
    table.reject("gateway", fmt::format("expected 1 to {} different addresses", kGroupSize));
  table.bind_integer("max_mtu", tunnel.max_mtu, 576, UINT16_MAX);
  table.bind_bool("encrypt_frames", tunnel.encrypt_frames);
}

void bind_gateway(TomlTable& table, GatewayConfig& gateway) {
  table.bind_enum("port", gateway.port, {{"ring", PortKind::kRing}, {"xdp", PortKind::kXdp}});
  table.bind_integer("thread_count", gateway.thread_count, 1, kMaxWorkerCount);
  table.bind_integer("batch_us", gateway.batch_us, 0, 10'000);
  table.bind_list("cpus", gateway.cpus, make_integer_type<int>(0, CPU_SETSIZE - 1));
}

void bind_collectors(TomlTable& table, const std::string& format, std::vector<std::string>& collectors,
                     ExportTransport& transport) {
  constexpr std::size_t kMaxCollectorCount = 4;
  const std::string key = format + "_collector";
  table.bind_list(key, collectors, make_host_port_type(true));
  std::erase(collectors, "");
  if (collectors.size() > kMaxCollectorCount)
    table.reject(
        key, fmt::format("expected at most {} collectors, found {}", kMaxCollectorCount, collectors.size()));
  table.bind_enum(format + "_transport", transport,
                  {{"tcp", ExportTransport::kTcp}, {"udp", ExportTransport::kUdp}});
}

void bind_api(TomlTable& table, ApiConfig& api) {
  table.bind("address", api.address, make_host_port_type(true));
  table.bind_path("client_ca_file", api.client_ca_file);
  table.bind_path("certificate_file", api.certificate_file);
  table.bind_path("key_file", api.key_file);
  for (const auto& [key, path] : {std::pair("client_ca_file", &api.client_ca_file),
                                  {"certificate_file", &api.certificate_file},
                                  {"key_file", &api.key_file}}) {
    if (!api.address.empty() && path->empty()) table.reject(key, "expected a path, since api.address is set");
  }
}

void bind_telemetry(TomlTable& table, TelemetryConfig& telemetry) {
  if (!table.is_writing() || !telemetry.shard.empty()) table.bind("shard", telemetry.shard, make_name_type());
  table.bind_bool("audit", telemetry.is_audit_enabled);
  table.bind_number("audit_retention_days", telemetry.audit_retention_days, 0.00001, 36'500);
  table.bind_number("connection_retention_days", telemetry.connection_retention_days, 0.00001, 36'500);
  table.bind_integer("max_connection_records_mb", telemetry.max_connection_records_mb, 1, UINT32_MAX);
  bind_collectors(table, "ipfix", telemetry.ipfix_collectors, telemetry.ipfix_transport);
  table.bind_integer("ipfix_observation_domain", telemetry.ipfix_observation_domain, 0, UINT32_MAX);
  bind_collectors(table, "syslog", telemetry.syslog_collectors, telemetry.syslog_transport);
}

}  // namespace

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

void bind_accepted_key_files(TomlTable& table, std::vector<std::filesystem::path>& paths) {
  table.bind_list("accepted_key_files", paths, table.make_path_type());
  if (constexpr std::size_t kMaxCount = peer::KeyRing::kMaxKeyCount - 1; paths.size() > kMaxCount)
    table.reject("accepted_key_files",
                 fmt::format("expected at most {} files, found {}", kMaxCount, paths.size()));
}

void bind_group_keys(TomlTable& root, Config& config) {
  bind_nat_keys(root, config.layout, config.nat);
  bind_replication(root.bind_table("replication"), config.replication);
  bind_gateway(root.bind_table("gateway"), config.gateway);
  bind_datapath(root.bind_table("datapath"), config.datapath, config.gateway.port);
  bind_tunnel(root.bind_table("tunnel"), config.tunnel);
  bind_telemetry(root.bind_table("telemetry"), config.telemetry);
  if (!root.is_writing() || !config.api.address.empty()) bind_api(root.bind_table("api"), config.api);
}

void bind_node_resources(TomlTable& table, NodeConfig& node) {
  table.bind("metrics_address", node.metrics_address, make_host_port_type(true));
  if (!table.is_writing() || !node.api_address.empty())
    table.bind("api_address", node.api_address, make_host_port_type(false));
  const TomlType<int> cpu_type = make_integer_type<int>(0, CPU_SETSIZE - 1);
  table.bind_list("worker_cpus", node.worker_cpus, cpu_type);
  table.bind_list("link_cpus", node.link_cpus, cpu_type);
  table.bind_list("replay_cpus", node.replay_cpus, cpu_type);
  table.bind_list("service_cpus", node.service_cpus, cpu_type);
  bind_interface_keys(table, node);
}

}  // namespace ftnat::config

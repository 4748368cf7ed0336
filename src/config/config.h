// The configuration file, validated. All nodes of a group read the same file.
// docs/configuration.md describes each key.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/forwarding.h"
#include "nat/policy/settings.h"
#include "port/dpdk/dpdk_settings.h"
#include "port/xdp/xdp_settings.h"

namespace ftnat::config {

constexpr std::uint32_t kMaxWorkerCount = 64;

enum class OutputCommit : std::uint8_t { kAll, kDependency };
enum class Standby : std::uint8_t { kCold, kHot };
enum class Replay : std::uint8_t { kApply, kExecute };
enum class PortKind : std::uint8_t { kRing, kTunnel, kXdp, kDpdk };
enum class ExportTransport : std::uint8_t { kTcp, kUdp };

// [replication]
struct ReplicationConfig {
  bool enabled = true;  // False: the first node runs alone.
  OutputCommit output_commit = OutputCommit::kDependency;
  Standby standby = Standby::kHot;
  // kExecute: a hot replica runs every logged input through the rules, and so notices a wrong result at once.
  // It is not the default, since it takes about three times the CPU (journal/applied-rows.md).
  Replay replay = Replay::kApply;
  std::uint32_t lease_ms = 0;  // The election timeout. 0: it follows the measured delays.
  std::uint32_t worker_stall_timeout_ms = 300;
  std::uint32_t log_buffer_mb = 0;                 // 0: derived from max_connections.
  std::uint32_t cold_snapshot_interval_ms = 2000;  // Between the increments that a cold replica fetches.
  std::uint32_t transfer_rate_mbit = 2000;         // Of a bulk connection to a distant node, in Mbit/s.
  std::uint32_t row_check_interval_ms = 25'000;    // For one comparison of all rows. 0: none.
  std::uint32_t disk_snapshot_interval_s = 60;
  std::uint32_t disk_sync_interval_ms = 5;  // The least time between two syncs of the log.
  // Output commit also waits until the primary has synced the log, so a power loss on all three nodes breaks
  // no connection. Off because a connection's first packet then waits for the disk, and a slow disk delays or
  // drops it. Turn it on if the nodes share a power supply and have fast disks (journal/power-loss.md).
  bool wait_for_disk = false;
  bool automatic_recovery = true;
  std::filesystem::path key_file;  // The shared key of the peers and the tunnel.
  std::vector<std::filesystem::path> accepted_key_files;
};

// [datapath]
struct DatapathConfig {
  std::uint32_t worker_count = 2;
  // How long a worker or the link thread polls after its last work. Above 0, each worker also stays on its
  // own thread. That saves a packet about 20 us and costs a core for each thread, so set it where the cores
  // are dedicated anyway (journal/idle-cores.md).
  std::uint32_t busy_poll_us = 0;
  SteeringMode steering = SteeringMode::kPrimary;
  PortKind port = PortKind::kRing;
  std::filesystem::path ring_file;  // With PortKind::kRing.
  port::XdpSettings xdp;            // If has_interfaces(), and for a gateway.
  port::DpdkSettings dpdk;          // With PortKind::kDpdk.

  // Whether the node is attached through Linux interfaces, which with DPDK are TAP interfaces.
  [[nodiscard]] bool has_interfaces() const {
    return port == PortKind::kXdp || (port == PortKind::kDpdk && dpdk.control == port::DpdkControl::kTap);
  }
};

// [tunnel], with PortKind::kTunnel.
struct TunnelConfig {
  std::vector<std::string> gateways = {"127.0.0.1:7470"};  // Each is "host:port".
  std::uint16_t max_mtu = UINT16_MAX;
  bool encrypt_frames = true;  // See port::TunnelOptions.
};

// [gateway], for `ftnat gateway`.
struct GatewayConfig {
  PortKind port = PortKind::kRing;  // Its network side.
  std::uint32_t thread_count = 1;
  std::uint32_t batch_us = 300;
  std::vector<int> cpus;
};

// [telemetry]
struct TelemetryConfig {
  std::string shard;  // A label of every metric. Empty: none.
  bool is_audit_enabled = true;
  double audit_retention_days = 180;
  double connection_retention_days = 180;
  std::uint32_t max_connection_records_mb = 102'400;
  std::vector<std::string> ipfix_collectors;  // Each is "host:port".
  ExportTransport ipfix_transport = ExportTransport::kTcp;
  std::uint32_t ipfix_observation_domain = 1;
  std::vector<std::string> syslog_collectors;
  ExportTransport syslog_transport = ExportTransport::kTcp;
};

// One [[node]].
struct NodeConfig {
  std::string name;
  std::string host;  // `address = "host:port"`: UDP and TCP for the peers.
  std::uint16_t port = 0;
  std::filesystem::path data_directory;
  std::filesystem::path admin_socket;     // Default: admin.sock in data_directory.
  std::uint32_t priority = 0;             // The highest one gets the primary's role.
  std::vector<int> worker_cpus;           // Worker i runs on element i modulo the size. Empty: not pinned.
  std::vector<int> link_cpus;             // The link thread.
  std::vector<int> replay_cpus;           // The replay threads. Empty: service_cpus.
  std::vector<int> service_cpus;          // Every other thread.
  std::string metrics_address;            // "host:port" of the HTTP endpoint. Empty: none.
  std::string api_address;                // Empty: ApiConfig::address.
  std::array<std::string, 2> interfaces;  // Indexed by Side. Empty: the name in DatapathConfig::xdp.
  std::array<std::string, 2> devices;     // The same for DatapathConfig::dpdk.
};

// [api]
struct ApiConfig {
  std::string address;  // "host:port", unless the node has its own. Empty: none.
  std::filesystem::path client_ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

struct Config {
  std::filesystem::path path;  // Where it was read from. Relative paths in it are resolved against this.
  nat::NatLayout layout;
  nat::NatSettings nat;
  ReplicationConfig replication;
  DatapathConfig datapath;
  TunnelConfig tunnel;
  GatewayConfig gateway;
  TelemetryConfig telemetry;
  ApiConfig api;
  std::vector<NodeConfig> nodes;      // Three; at least one if replication is disabled.
  std::vector<std::string> warnings;  // Those of validate_nat(). See also find_warnings().
};

// Each function throws InputError with the file, the line, the key and the allowed values. An override is
// "table.key=value".
Config load_config(const std::filesystem::path& path, std::span<const std::string> overrides = {});
// Parses `text` as if it were the contents of `path`.
Config parse_config(std::string_view text, const std::filesystem::path& path,
                    std::span<const std::string> overrides = {});
// For offline use: only Config::layout and Config::nat are validated and complete.
Config load_nat_config(const std::filesystem::path& path);
// Reads only Config::nodes and the key's path, so that an error elsewhere in the file does not keep an
// operator from the nodes.
Config load_node_list(const std::filesystem::path& path);
NodeIndex find_node(const Config& config, std::string_view name);

// TOML that parse_config() reads back as `config`. An empty path is left out, and so takes its default.
std::string format_config(const Config& config);
// The keys, such as "datapath.worker_count", whose values differ.
std::vector<std::string> find_changed_keys(const Config& before, const Config& after);

}  // namespace ftnat::config

// What a node reports about itself. The admin command `status` replies with it, and the metrics, the health
// check, the operator's commands, the fleet's agent and the bench read it. Each member has the name of its
// JSON key, which users' scripts depend on.
#pragma once

#include <algorithm>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "group/member_status.h"

namespace ftnat::metrics {

// The only reason for a lack of protection that leaves every node replaceable.
constexpr std::string_view kMissingGatewayReason =
    "a gateway does not answer, or its interface is faulty; the logs name it";

using NamedCounts = std::map<std::string, std::uint64_t>;

struct PeerStatus {
  std::string name;
  bool is_reachable = false;
  bool is_caught_up = false;
  std::uint64_t lag_batches = 0;
  std::string refusal;  // Why this node and the peer refuse each other. Empty if they do not.
};

struct PrimaryLocation {
  std::string name;
  std::string address;  // "host:port".
};

struct PoolCounts {
  std::uint64_t addresses = 0;  // Neither removed nor excluded, as are those of total_blocks and used_blocks.
  std::uint64_t total_blocks = 0;
  std::uint64_t used_blocks = 0;
  std::uint64_t spare_blocks = 0;
  // Not used, yet not available: around a static mapping, or spare during a recovery quarantine.
  std::uint64_t unavailable_blocks = 0;
  // These two are only for the metrics, so they have no key. The parts of total_blocks, and of used_blocks
  // and unavailable_blocks, that a deterministic pool assigns: no other subscriber could take them.
  std::uint64_t assigned_blocks = 0;
  std::uint64_t taken_assigned_blocks = 0;

  [[nodiscard]] std::uint64_t count_shared_blocks() const { return total_blocks - assigned_blocks; }
  [[nodiscard]] std::uint64_t count_taken_shared_blocks() const {
    return used_blocks + unavailable_blocks -
           std::min(used_blocks + unavailable_blocks, taken_assigned_blocks);
  }
};

struct NamedPoolStatus : PoolCounts {
  std::string name;
};

// Of all pools together.
struct PoolStatus : PoolCounts {
  std::uint64_t excluded_addresses = 0;
  std::uint64_t draining_addresses = 0;  // Removed or excluded ones that still have blocks.
  std::uint64_t draining_blocks = 0;
  std::uint64_t draining_subscribers = 0;  // The addresses of removed inside prefixes that have not retired.
  double recovery_quarantine_s = 0;        // The time that remains.
  // That quarantine may lack ports that are in use, so a port can be bound twice.
  bool has_unknown_ports = false;
  std::vector<NamedPoolStatus> pools;  // The default one first.
};

struct Nat64Status {
  std::uint64_t subscriber_count = 0;
  std::uint64_t max_subscriber_count = 0;
  std::uint64_t host_count = 0;
  std::uint64_t max_host_count = 0;
};

struct AuditStatus {
  std::uint64_t written_records = 0;
  std::uint64_t dropped_records = 0;
  std::uint64_t write_errors = 0;
  std::uint64_t gaps = 0;
};

struct ConnectionRecordStatus {
  std::uint64_t written_records = 0;
  std::uint64_t dropped_records = 0;
  std::uint64_t write_errors = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t records_removed_early = 0;
  std::uint64_t read_errors = 0;
  WallTimeMs start_time_ms = 0;  // Of the oldest file, or 0.
};

struct ExportStatus {
  std::uint64_t sent_events = 0;
  std::uint64_t dropped_events = 0;
  std::uint64_t errors = 0;
};

// The group's last recovery.
struct RecoveryStatus {
  WallTimeMs time_ms = 0;
  std::uint32_t count = 0;            // Since the group's bootstrap.
  std::uint32_t automatic_count = 0;  // See log::History.
};

// The members that a node has in every role and configuration. Counters start with the process.
struct CommonStatus : group::RoleStatus {
  std::string node;
  int pid = 0;
  std::string version;
  double election_timeout_ms = 0;
  std::vector<PeerStatus> peers;
  BatchIndex last_batch = 0;
  std::uint64_t table_entries = 0;
  std::uint64_t table_capacity = 0;
  std::uint64_t resident_bytes = 0;
  std::uint64_t log_bytes = 0;
  std::uint64_t replay_debt_bytes = 0;  // The replay lag: the log that a takeover would have to replay.
  // On a hot replica: the longest time from a batch's commit until its replay, in the last 0.1 to 0.2 s.
  double recent_replay_lag_ms = 0;
  std::uint64_t replayed_records = 0;
  std::uint64_t state_divergences = 0;
  std::uint64_t row_checks = 0;  // Complete comparisons with a peer.
  std::uint64_t differing_rows = 0;
  std::uint64_t snapshot_fetches = 0;
  bool is_snapshot_running = false;
  std::string disk_error;       // Empty while the disk works.
  std::string config_mismatch;  // Empty while the file's [nat] and [firewall] are in force.
  std::uint64_t dropped_log_messages = 0;
  std::uint64_t received_packets = 0;
  std::uint64_t emitted_packets = 0;
  std::uint64_t created_connections = 0;
  std::uint64_t served_requests = 0;  // The other nodes' packets that this node judged as the primary.
  std::uint64_t disk_waits = 0;
  NamedCounts drops;  // By reason.
  std::int64_t wall_clock_offset_ms = 0;

  [[nodiscard]] bool is_primary() const { return role == group::Role::kPrimary; }
  [[nodiscard]] bool is_disk_failing() const { return !disk_error.empty(); }
  [[nodiscard]] bool is_forwarding() const { return health != Health::kWithdrawn; }
  // A cold replica does not forward.
  [[nodiscard]] bool is_healthy() const { return is_forwarding() || can_take_over; }
};

// In JSON, an empty snapshot_age_s is null, and any other empty member has no key.
struct NodeStatus : CommonStatus {
  std::optional<double> snapshot_age_s;      // Of the last snapshot on disk.
  std::optional<PrimaryLocation> primary;    // If the node is the primary or follows one.
  std::optional<PoolStatus> pool;            // On the primary.
  std::optional<NamedCounts> firewall_hits;  // On the primary. By name or index, for the rules with hits.
  std::optional<AuditStatus> audit;          // If enabled.
  std::optional<ConnectionRecordStatus> connection_records;  // If a class is logged, or has been.
  std::optional<ExportStatus> ipfix;                         // If enabled.
  std::optional<ExportStatus> syslog;                        // If enabled.
  std::optional<RecoveryStatus> recovery;                    // If the group has had one.
  // While there are any: the peers whose connection records it has yet to copy.
  std::optional<std::vector<std::string>> pending_record_sources;
  bool is_network_unreachable = false;  // See PathQuality. Only for the metrics, so it has no key.
  std::optional<Nat64Status> nat64;     // Likewise. On the primary, if NAT64 is enabled.
};

void to_json(nlohmann::json& json, const NodeStatus& status);
// Throws std::runtime_error if a key is missing or its value is invalid.
void from_json(const nlohmann::json& json, NodeStatus& status);

}  // namespace ftnat::metrics

#include "admin/admin_commands.h"
#include "admin/admin_queries.h"
#include "base/logging.h"
#include "base/logging/service_logger.h"
#include "base/resident_bytes.h"

namespace ftnat::admin {
namespace {

// A primary that runs no request is never protected.
group::RoleStatus describe_role(group::RoleStatus status) {
  if (status.role == group::Role::kPrimary && !status.is_serving && std::exchange(status.is_protected, false))
    status.reason = "the primary is taking or handing over";
  return status;
}

// It may have been replaced, and then never learns of its successor.
bool is_isolated_primary(const NodeControl& node, const group::MemberStatus& member) {
  const auto is_reachable = [&](NodeIndex offset) {
    return member.peers[(node.get_index() + offset) % kGroupSize].is_reachable;
  };
  return node.get_config().replication.enabled && member.role == group::Role::kPrimary &&
         !member.is_serving && member.health == Health::kWithdrawn && !is_reachable(1) && !is_reachable(2);
}

std::vector<metrics::PeerStatus> describe_peers(const NodeControl& node, const group::MemberStatus& member) {
  const config::Config& config = node.get_config();
  std::vector<metrics::PeerStatus> peers;
  for (NodeIndex index = 0; config.replication.enabled && index < kGroupSize; ++index) {
    if (index == node.get_index()) continue;
    peers.push_back({.name = config.nodes[index].name,
                     .is_reachable = member.peers[index].is_reachable,
                     .is_caught_up = member.peers[index].is_caught_up,
                     .lag_batches = member.peers[index].lag_batches,
                     .refusal = node.get_network().get_refusal(index).value_or("")});
  }
  return peers;
}

metrics::NamedCounts describe_drops(const datapath::PacketStatistics& packets) {
  metrics::NamedCounts drops;
  for (std::size_t reason = 1; reason < packet::kDropReasonCount; ++reason)
    drops.emplace(packet::kDropReasonNames[reason], packets.drop_counts[reason]);
  return drops;
}

metrics::CommonStatus describe_node(const NodeControl& node, const group::MemberStatus& member,
                                    const NodeStatistics& statistics) {
  const config::Config& config = node.get_config();
  const auto policy = node.share_policy();
  return {.node = config.nodes[node.get_index()].name,
          .pid = getpid(),
          .version = FTNAT_VERSION,
          .election_timeout_ms = convert_to_s(member.election_timeout_ns) * 1000,
          .peers = describe_peers(node, member),
          .last_batch = member.position.batch,
          .table_entries = statistics.table_entry_count,
          .table_capacity = policy ? policy->get_max_connections() : config.layout.max_connections,
          .resident_bytes = read_resident_bytes(),
          .log_bytes = statistics.log_bytes,
          .replay_debt_bytes = statistics.replay_lag_bytes,
          .recent_replay_lag_ms = convert_to_s(statistics.recent_replay_lag_ns) * 1000,
          .replayed_records = statistics.replayed_record_count,
          .state_divergences = statistics.divergence_count,
          .row_checks = statistics.row_check_count,
          .differing_rows = statistics.differing_row_count,
          .snapshot_fetches = statistics.snapshot_fetch_count,
          .is_snapshot_running = statistics.is_snapshot_running,
          .disk_error = statistics.disk_error,
          .dropped_log_messages = get_dropped_log_message_count(),
          .received_packets = statistics.packets.received_count,
          .emitted_packets = statistics.packets.emitted_count,
          .created_connections = statistics.packets.created_connection_count,
          .served_requests = statistics.packets.remote_request_count,
          .disk_waits = statistics.packets.disk_wait_count,
          .drops = describe_drops(statistics.packets),
          .wall_clock_offset_ms = statistics.wall_clock_offset_ms};
}

std::optional<metrics::ExportStatus> describe_export(const audit::ExportStatistics* statistics) {
  if (statistics == nullptr) return std::nullopt;
  return metrics::ExportStatus{.sent_events = statistics->sent_event_count,
                               .dropped_events = statistics->dropped_event_count,
                               .errors = statistics->error_count};
}

void add_telemetry_status(const NodeStatistics& statistics, metrics::NodeStatus& status) {
  if (const audit::ConnectionStatistics* records = statistics.connection_records) {
    status.connection_records = {records->written_count,       records->dropped_count,
                                 records->write_error_count,   records->size_bytes.get(),
                                 records->removed_early_count, records->read_error_count,
                                 records->start_time_ms.get()};
  }
  if (const audit::AuditStatistics* audit = statistics.audit) {
    status.audit = {.written_records = audit->written_record_count.get(),
                    .dropped_records = audit->dropped_record_count.get(),
                    .write_errors = audit->write_error_count.get(),
                    .gaps = audit->gap_count.get()};
  }
  if (!statistics.pending_record_sources.empty())
    status.pending_record_sources = statistics.pending_record_sources;
  status.ipfix = describe_export(statistics.ipfix);
  status.syslog = describe_export(statistics.syslog);
}

}  // namespace

group::MemberStatus AdminCommands::wait_for_settled_status() {
  constexpr MonotonicNs kMaxElectionNs = 80 * kMillisecondNs;
  const MonotonicNs deadline_ns = get_monotonic_ns() + kMaxElectionNs;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    group::MemberStatus status = node_.get_member_status();
    const bool has_primary = status.is_serving || status.role == group::Role::kReplica;
    if ((has_primary && (status.is_protected || !was_protected_.get())) ||
        status.health == Health::kWithdrawn || get_monotonic_ns() >= deadline_ns) {
      was_protected_.set(status.is_protected);
      return status;
    }
  }
}

metrics::NodeStatus AdminCommands::get_status() {
  group::MemberStatus member = wait_for_settled_status();
  const bool is_isolated = is_isolated_primary(node_, member);
  if (is_isolated) member.role = group::Role::kWaiting;
  const NodeStatistics statistics = node_.get_statistics();
  metrics::NodeStatus status{describe_node(node_, member, statistics), statistics.snapshot_age_s};
  static_cast<group::RoleStatus&>(status) = describe_role(member);
  if (node_.get_port().lacks_gateway() && std::exchange(status.is_protected, false))
    status.reason = metrics::kMissingGatewayReason;
  status.is_network_unreachable = node_.get_port().is_network_unreachable();
  status.config_mismatch = config_monitor_.get_mismatch();
  add_telemetry_status(statistics, status);
  if (const log::History& history = member.history; history.recovery_count != 0)
    status.recovery = {history.recovery_time_ms, history.recovery_count, history.automatic_count};
  if (member.has_primary() && !is_isolated) {
    const std::scoped_lock lock(nodes_mutex_);
    const config::NodeConfig& primary = nodes_[member.primary];
    status.primary = {.name = primary.name, .address = fmt::format("{}:{}", primary.host, primary.port)};
  }
  if (member.role != group::Role::kPrimary) return status;
  try {
    node_.read_state([&](const nat::NatState& state, const nat::Policy& policy) {
      status.pool = describe_pool(state, policy, node_.get_group_time());
      status.firewall_hits = get_firewall_hits(state, policy);
      if (const nat::Nat64Settings& nat64 = policy.get_settings().nat64; nat64.is_enabled()) {
        status.nat64 = {state.bindings.get_used_prefixes().get_count(), nat64.get_max_subscribers(),
                        state.bindings.get_used_hosts().get_count(), nat64.get_max_hosts()};
      }
    });
  } catch (const std::runtime_error& error) {
    log_debug("the status has no pool: {}", error.what());
  }
  return status;
}

}  // namespace ftnat::admin

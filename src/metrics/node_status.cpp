#include "metrics/node_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

template <>
struct nlohmann::adl_serializer<ftnat::group::Role> {
  static void to_json(json& name, ftnat::group::Role role) { name = ftnat::group::get_role_name(role); }
  static void from_json(const json& name, ftnat::group::Role& role) {
    role = ftnat::group::parse_role(name.get<std::string>());
  }
};

template <>
struct nlohmann::adl_serializer<ftnat::Health> {
  static void to_json(json& name, ftnat::Health health) { name = ftnat::get_health_name(health); }
  static void from_json(const json& name, ftnat::Health& health) {
    for (int value = 0; value <= static_cast<int>(ftnat::Health::kHealthy); ++value) {
      health = static_cast<ftnat::Health>(value);
      if (name.get<std::string>() == ftnat::get_health_name(health)) return;
    }
    throw std::runtime_error("unknown health " + name.dump());
  }
};

namespace ftnat::metrics {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PeerStatus, name, is_reachable, is_caught_up, lag_batches, refusal)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PrimaryLocation, name, address)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NamedPoolStatus, name, addresses, total_blocks, used_blocks, spare_blocks,
                                   unavailable_blocks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PoolStatus, addresses, total_blocks, used_blocks,
                                                spare_blocks, draining_addresses, draining_blocks,
                                                recovery_quarantine_s, unavailable_blocks, excluded_addresses,
                                                draining_subscribers, has_unknown_ports, pools)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditStatus, written_records, dropped_records, write_errors, gaps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ConnectionRecordStatus, written_records, dropped_records,
                                                write_errors, size_bytes, records_removed_early, read_errors,
                                                start_time_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportStatus, sent_events, dropped_events, errors)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoveryStatus, time_ms, count, automatic_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CommonStatus, node, pid, version, role, epoch, is_serving, can_take_over,
                                   is_protected, reason, peers, takeover_count, last_batch, table_entries,
                                   table_capacity, resident_bytes, log_bytes, replay_debt_bytes,
                                   replayed_records, state_divergences, row_checks, differing_rows,
                                   snapshot_fetches, disk_error, dropped_log_messages, received_packets,
                                   emitted_packets, created_connections, disk_waits, drops,
                                   wall_clock_offset_ms, config_mismatch, recent_replay_lag_ms,
                                   is_snapshot_running, served_requests, health, election_timeout_ms)

namespace {

// Calls visit(key, member) for each member that has no key while it is empty.
void visit_optional_members(auto& status, const auto& visit) {
  visit("primary", status.primary);
  visit("pool", status.pool);
  visit("firewall_hits", status.firewall_hits);
  visit("audit", status.audit);
  visit("connection_records", status.connection_records);
  visit("ipfix", status.ipfix);
  visit("syslog", status.syslog);
  visit("recovery", status.recovery);
  visit("pending_record_sources", status.pending_record_sources);
}

}  // namespace

void to_json(nlohmann::json& json, const NodeStatus& status) {
  json = static_cast<const CommonStatus&>(status);
  json["is_forwarding"] = status.is_forwarding();
  json["is_disk_failing"] = status.is_disk_failing();
  json["snapshot_age_s"] = status.snapshot_age_s ? nlohmann::json(*status.snapshot_age_s) : nlohmann::json();
  visit_optional_members(status, [&](const char* key, const auto& member) {
    if (member) json[key] = *member;
  });
}

void from_json(const nlohmann::json& json, NodeStatus& status) try {
  status = {json.get<CommonStatus>()};
  if (const nlohmann::json& age_s = json.at("snapshot_age_s"); !age_s.is_null())
    status.snapshot_age_s = age_s.get<double>();
  visit_optional_members(status, [&](const char* key, auto& member) {
    if (json.contains(key)) json[key].get_to(member.emplace());
  });
} catch (const nlohmann::json::exception& error) {
  throw std::runtime_error(fmt::format("ftnat " FTNAT_VERSION
                                       " cannot read the status of a node of version {}: {}",
                                       json.value("version", nlohmann::json()).dump(), error.what()));
}

}  // namespace ftnat::metrics

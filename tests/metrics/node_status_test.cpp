#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "metrics/metrics.h"

namespace ftnat::metrics {
namespace {

using nlohmann::json;
using testing::HasSubstr;

// Every key that users' scripts may read. The values differ, so that two exchanged members are noticed.
const json kPrimaryStatus = R"({
  "node": "a", "pid": 1, "version": "1.2.3", "role": "primary", "epoch": 3, "is_serving": true,
  "can_take_over": false, "is_protected": false, "reason": "c is down", "takeover_count": 4, "last_batch": 5,
  "peers": [{"name": "b", "is_reachable": true, "is_caught_up": false, "lag_batches": 6, "refusal": "key"}],
  "table_entries": 7, "table_capacity": 8, "resident_bytes": 9, "log_bytes": 10, "replay_debt_bytes": 11,
  "replayed_records": 12, "state_divergences": 13, "snapshot_fetches": 14, "snapshot_age_s": 1.5,
  "row_checks": 15, "differing_rows": 16,
  "disk_error": "full", "is_disk_failing": true,
  "dropped_log_messages": 17, "received_packets": 18, "emitted_packets": 19, "created_connections": 20,
  "config_mismatch": "differs", "disk_waits": 21, "drops": {"overload": 22}, "wall_clock_offset_ms": -23000,
  "recent_replay_lag_ms": 0.5, "is_snapshot_running": true, "served_requests": 99,
  "health": "recovering", "is_forwarding": true, "election_timeout_ms": 250.0,
  "primary": {"name": "a", "address": "192.0.2.1:7400"}, "firewall_hits": {"0": 24},
  "pool": {"addresses": 25, "total_blocks": 26, "used_blocks": 27, "spare_blocks": 28,
           "draining_addresses": 29, "draining_blocks": 30, "recovery_quarantine_s": 31.5,
           "unavailable_blocks": 100, "excluded_addresses": 101, "draining_subscribers": 102,
           "has_unknown_ports": true,
           "pools": [{"name": "business", "addresses": 103, "total_blocks": 104, "used_blocks": 105,
                      "spare_blocks": 106, "unavailable_blocks": 107}]},
  "recovery": {"time_ms": 42500, "count": 44, "automatic_count": 43},
  "audit": {"written_records": 32, "dropped_records": 33, "write_errors": 34, "gaps": 35},
  "ipfix": {"sent_events": 36, "dropped_events": 37, "errors": 38},
  "syslog": {"sent_events": 39, "dropped_events": 40, "errors": 41}})"_json;

json make_waiting_status() {
  json status = kPrimaryStatus;
  for (const char* key : {"primary", "firewall_hits", "pool", "audit", "ipfix", "syslog"}) status.erase(key);
  status.update({{"role", "waiting"}, {"snapshot_age_s", nullptr}});
  return status;
}

// The metrics without their comment lines.
std::string format_samples(const json& status) {
  std::istringstream text(format_metrics(status.get<NodeStatus>()));
  std::string samples;
  for (std::string line; std::getline(text, line);) {
    if (!line.starts_with('#')) samples += line + '\n';
  }
  return samples;
}

TEST(NodeStatus, JsonRoundTripKeepsEveryKeyAndAddsNone) {
  for (const json& status : {kPrimaryStatus, make_waiting_status()})
    EXPECT_EQ(json(status.get<NodeStatus>()).dump(), status.dump());
}

TEST(NodeStatus, MissingKeyIsAnErrorThatNamesTheVersion) {
  json status = kPrimaryStatus;
  status.erase("disk_waits");
  EXPECT_THAT([&] { status.get<NodeStatus>(); },
              testing::ThrowsMessage<std::runtime_error>(AllOf(HasSubstr("1.2.3"), HasSubstr("disk_waits"))));
}

TEST(NodeStatus, UnknownRoleIsAnError) {
  json status = kPrimaryStatus;
  status["role"] = "leader";
  EXPECT_THROW(status.get<NodeStatus>(), std::runtime_error);
}

TEST(Metrics, ANodeWithoutAWorkingGatewayPortDoesNotForward) {
  auto status = kPrimaryStatus.get<NodeStatus>();
  status.is_network_unreachable = true;
  EXPECT_THAT(format_metrics(status), HasSubstr("\nftnat_forwarding 0\n"));
}

TEST(Metrics, EachHasTheValueOfItsStatusMember) {
  EXPECT_EQ(format_samples(kPrimaryStatus), R"(ftnat_node_info{node="a",role="primary",version="1.2.3"} 1
ftnat_epoch 3
ftnat_serving 1
ftnat_forwarding 1
ftnat_health 2
ftnat_election_timeout_seconds 0.25
ftnat_protected 0
ftnat_can_take_over 0
ftnat_takeovers_total 4
ftnat_last_recovery_timestamp_seconds 42.5
ftnat_consecutive_automatic_recoveries 43
ftnat_table_entries 7
ftnat_table_capacity 8
ftnat_pool_used_blocks 127
ftnat_pool_spare_blocks 28
ftnat_pool_has_unknown_ports 1
ftnat_pool_blocks 26
ftnat_named_pool_used_blocks{pool="business"} 212
ftnat_named_pool_blocks{pool="business"} 104
ftnat_resident_bytes 9
ftnat_log_bytes_total 10
ftnat_replay_debt_bytes 11
ftnat_snapshot_age_seconds 1.5
ftnat_disk_failing 1
ftnat_config_mismatch 1
ftnat_dropped_log_messages_total 17
ftnat_received_packets_total 18
ftnat_emitted_packets_total 19
ftnat_created_connections_total 20
ftnat_row_checks_total 15
ftnat_differing_rows_total 16
ftnat_state_divergences_total 13
ftnat_disk_waits_total 21
ftnat_dropped_packets_total{reason="overload"} 22
ftnat_firewall_hits_total{rule="0"} 24
ftnat_wall_clock_offset_seconds -23
ftnat_audit_records_total 32
ftnat_audit_dropped_records_total 33
ftnat_audit_write_errors_total 34
ftnat_audit_gaps 35
ftnat_ipfix_events_total 36
ftnat_ipfix_dropped_events_total 37
ftnat_ipfix_errors_total 38
ftnat_syslog_events_total 39
ftnat_syslog_dropped_events_total 40
ftnat_syslog_errors_total 41
ftnat_replica_lag_batches{peer="b"} 6
)");
}

TEST(Metrics, EmptyMembersHaveNoSample) {
  EXPECT_THAT(format_samples(make_waiting_status()),
              Not(testing::ContainsRegex("pool|firewall|audit|ipfix|syslog|snapshot_age|replica_lag")));
}

}  // namespace
}  // namespace ftnat::metrics

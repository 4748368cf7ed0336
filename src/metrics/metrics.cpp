#include "metrics/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace ftnat::metrics {
namespace {

using prometheus::MetricType;

struct MetricDefinition {
  const char* pointer;  // Into the status.
  const char* name;     // After "ftnat_".
  const char* help;
  double scale = 1;
  const char* label = nullptr;  // The value is an object or an array, and this labels its members.
};

// A name that ends in "_total" is a counter.
const std::vector<MetricDefinition> kMetrics = {
    {"/epoch", "epoch", "The newest epoch that the node knows."},
    {"/is_serving", "serving", "1 if the node emits packets."},
    {"/is_protected", "protected",
     "1 if any one node may fail (primary), or this one could take over (replica)."},
    {"/takeover_count", "takeovers_total", "Epochs that this process started as primary."},
    {"/table_entries", "table_entries", "Connections in the table, closed ones included."},
    {"/table_capacity", "table_capacity", "The value of nat.max_connections."},
    {"/pool/used_blocks", "pool_used_blocks", "Port blocks that are held or in quarantine."},
    {"/pool/spare_blocks", "pool_spare_blocks", "Port blocks that are reserved and have had no mapping."},
    {"/pool/total_blocks", "pool_blocks", "Port blocks in the pool."},
    {"/resident_bytes", "resident_bytes", "Resident memory of the process."},
    {"/log_bytes", "log_bytes_total", "Bytes appended to the log."},
    {"/replay_debt_bytes", "replay_debt_bytes", "Log that a takeover would have to replay."},
    {"/snapshot_age_s", "snapshot_age_seconds", "Time since the last snapshot."},
    {"/max_snapshot_stall_us", "max_snapshot_stall_seconds", "Longest worker stall by a snapshot.", 1e-6},
    {"/is_disk_failing", "disk_failing", "1 if the last write of a snapshot or the log failed."},
    {"/dropped_log_messages", "dropped_log_messages_total", "Messages that standard error did not accept."},
    {"/received_packets", "received_packets_total", "Packets received."},
    {"/emitted_packets", "emitted_packets_total", "Packets emitted."},
    {"/created_connections", "created_connections_total", "Connections created."},
    {"/disk_waits", "disk_waits_total", "Connections whose first packet waited for a disk."},
    {"/drops", "dropped_packets_total", "Packets dropped.", 1, "reason"},
    {"/firewall_hits", "firewall_hits_total", "First packets that a rule matched.", 1, "rule"},
    {"/wall_clock_offset_ms", "wall_clock_offset_seconds", "Own wall clock minus the group's time.", 1e-3},
    {"/audit/written_records", "audit_records_total", "Audit records written."},
    {"/audit/dropped_records", "audit_dropped_records_total", "Audit records that a full queue refused."},
    {"/audit/write_errors", "audit_write_errors_total", "Failed writes of the audit trail."},
    {"/audit/gaps", "audit_gaps", "Gaps in the audit trail that no peer has filled yet."},
    {"/ipfix/sent_events", "ipfix_events_total", "Events sent to the collector."},
    {"/ipfix/dropped_events", "ipfix_dropped_events_total", "Events that were never sent."},
    {"/ipfix/errors", "ipfix_errors_total", "Failed connections to the collector."},
};

void add_sample(prometheus::MetricFamily& family, const nlohmann::json& value, double scale,
                std::vector<prometheus::ClientMetric::Label> labels) {
  prometheus::ClientMetric& sample = family.metric.emplace_back();
  sample.label = std::move(labels);
  sample.gauge.value = sample.counter.value =
      scale * (value.is_boolean() ? value.get<bool>() : value.get<double>());
}

}  // namespace

std::string format_metrics(const nlohmann::json& status) {
  std::vector<prometheus::MetricFamily> families;
  const auto add_family = [&](const std::string& name, const char* help) -> prometheus::MetricFamily& {
    families.push_back(
        {"ftnat_" + name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge});
    return families.back();
  };
  add_sample(add_family("node_info", "The node's name, role and version."), 1, 1,
             {{"node", status.at("node")}, {"role", status.at("role")}, {"version", FTNAT_VERSION}});
  for (const MetricDefinition& metric : kMetrics) {
    const nlohmann::json::json_pointer pointer(metric.pointer);
    if (!status.contains(pointer) || status[pointer].empty()) continue;
    prometheus::MetricFamily& family = add_family(metric.name, metric.help);
    if (!metric.label) {
      add_sample(family, status[pointer], metric.scale, {});
      continue;
    }
    for (const auto& item : status[pointer].items()) {
      add_sample(family, item.value(), metric.scale, {{metric.label, item.key()}});
    }
  }
  if (status.at("role") == "primary" && !status.at("peers").empty()) {
    prometheus::MetricFamily& family = add_family("replica_lag_batches", "Batches that a replica lacks.");
    for (const auto& peer : status["peers"])
      add_sample(family, peer.at("lag_batches"), 1, {{"peer", peer.at("name")}});
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace ftnat::metrics

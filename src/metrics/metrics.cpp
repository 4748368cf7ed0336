#include "metrics/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace ftnat::metrics {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// Each name gets the prefix "ftnat_". One that ends in "_total" is a counter, and any other a gauge.
class MetricList {
 public:
  explicit MetricList(std::string shard) : shard_(std::move(shard)) {}

  void add_value(const std::string& name, double value, const char* help, Labels labels = {}) {
    add_family(name, help);
    add_sample(value, std::move(labels));
  }

  // One sample for each of `counts`, with its name as the value of `label`.
  void add_counts(const std::string& name, const char* label, const NamedCounts& counts, const char* help) {
    if (!counts.empty()) add_family(name, help);
    for (const auto& [count_name, count] : counts) add_sample(count, {{label, count_name}});
  }

  [[nodiscard]] std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  void add_family(const std::string& name, const char* help) {
    using prometheus::MetricType;
    families_.push_back(
        {"ftnat_" + name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge});
  }

  void add_sample(double value, Labels labels) {
    prometheus::ClientMetric& sample = families_.back().metric.emplace_back();
    sample.label = std::move(labels);
    if (!shard_.empty()) sample.label.push_back({"shard", shard_});
    sample.gauge.value = sample.counter.value = value;
  }

  const std::string shard_;
  std::vector<prometheus::MetricFamily> families_;
};

void add_role_metrics(MetricList& list, const NodeStatus& status) {
  list.add_value("node_info", 1, "The node's name, role and version.",
                 {{"node", status.node},
                  {"role", std::string(group::get_role_name(status.role))},
                  {"version", status.version}});
  list.add_value("epoch", status.epoch.get_value(), "The newest epoch that the node knows.");
  list.add_value("serving", status.is_serving, "1 on a primary that has a quorum.");
  list.add_value("forwarding", status.is_forwarding() && !status.is_network_unreachable,
                 "1 if the node accepts traffic, and has a path to the network.");
  list.add_value("health", static_cast<int>(status.health),
                 "0 withdrawn, 1 degraded, 2 recovering, 3 healthy.");
  list.add_value("election_timeout_seconds", status.election_timeout_ms / 1000,
                 "The current election timeout.");
  list.add_value("protected", status.is_protected, "1 if any one node of the group may fail.");
  list.add_value("can_take_over", status.can_take_over, "1 if this node is a replica that could take over.");
  list.add_value("takeovers_total", status.takeover_count, "Epochs that this process started as primary.");
  const RecoveryStatus recovery = status.recovery.value_or(RecoveryStatus());
  list.add_value("last_recovery_timestamp_seconds", static_cast<double>(recovery.time_ms.get_value()) / 1000,
                 "The time of the group's last recovery, or 0.");
  list.add_value("consecutive_automatic_recoveries", recovery.automatic_count,
                 "Automatic recoveries, up to the last one, with under 10 minutes of service between them.");
}

void add_state_metrics(MetricList& list, const NodeStatus& status) {
  list.add_value("table_entries", status.table_entries, "Connections in the table, closed ones included.");
  list.add_value("table_capacity", status.table_capacity, "The value of nat.max_connections.");
  if (const auto& pool = status.pool) {
    list.add_value("pool_used_blocks", pool->count_taken_shared_blocks(),
                   "Port blocks that are held, in quarantine or around a static mapping.");
    list.add_value("pool_spare_blocks", pool->spare_blocks,
                   "Port blocks that are reserved and have had no mapping.");
    list.add_value("pool_has_unknown_ports", pool->has_unknown_ports ? 1 : 0,
                   "1 while a port can be bound twice, after a recovery without two intact states.");
    list.add_value("pool_blocks", pool->count_shared_blocks(),
                   "Port blocks in the pool, without those that a deterministic pool assigns.");
    NamedCounts used_blocks;
    NamedCounts total_blocks;
    for (const NamedPoolStatus& named : pool->pools) {
      used_blocks[named.name] = named.count_taken_shared_blocks();
      total_blocks[named.name] = named.count_shared_blocks();
    }
    list.add_counts("named_pool_used_blocks", "pool", used_blocks,
                    "The part of pool_used_blocks in one pool.");
    list.add_counts("named_pool_blocks", "pool", total_blocks, "The part of pool_blocks in one pool.");
  }
  if (const auto& nat64 = status.nat64) {
    list.add_value("nat64_subscribers", nat64->subscriber_count,
                   "IPv6 subscribers in their table, idle ones included.");
    list.add_value("nat64_max_subscribers", nat64->max_subscriber_count,
                   "The value of nat64.max_subscribers.");
    list.add_value("nat64_hosts", nat64->host_count, "IPv6 hosts in their table.");
    list.add_value("nat64_max_hosts", nat64->max_host_count, "The value of nat64.max_hosts.");
  }
  list.add_value("resident_bytes", status.resident_bytes, "Resident memory of the process.");
  list.add_value("log_bytes_total", status.log_bytes, "Bytes appended to the log.");
  list.add_value("replay_debt_bytes", status.replay_debt_bytes, "Log that a takeover would have to replay.");
  if (status.snapshot_age_s)
    list.add_value("snapshot_age_seconds", *status.snapshot_age_s, "Time since the last snapshot.");
  list.add_value("disk_failing", status.is_disk_failing(),
                 "1 if the last write of a snapshot or the log failed.");
  list.add_value("config_mismatch", !status.config_mismatch.empty(),
                 "1 if the file is invalid, or its [nat] and [firewall] are not in force.");
  list.add_value("dropped_log_messages_total", status.dropped_log_messages,
                 "Messages that standard error did not accept.");
}

void add_packet_metrics(MetricList& list, const NodeStatus& status) {
  list.add_value("received_packets_total", status.received_packets, "Packets received.");
  list.add_value("emitted_packets_total", status.emitted_packets, "Packets emitted.");
  list.add_value("created_connections_total", status.created_connections, "Connections created.");
  list.add_value("row_checks_total", status.row_checks, "Comparisons of all rows with a peer's.");
  list.add_value("differing_rows_total", status.differing_rows, "Rows that differed from a peer's.");
  list.add_value("state_divergences_total", status.state_divergences,
                 "Times that the node discarded its state as wrong.");
  list.add_value("disk_waits_total", status.disk_waits, "Connections whose first packet waited for a disk.");
  list.add_counts("dropped_packets_total", "reason", status.drops, "Packets dropped.");
  if (status.firewall_hits)
    list.add_counts("firewall_hits_total", "rule", *status.firewall_hits,
                    "First packets that a rule matched.");
}

void add_export_metrics(MetricList& list, const std::string& format, const ExportStatus& status) {
  list.add_value(format + "_events_total", status.sent_events, "Events sent, summed over the collectors.");
  list.add_value(format + "_dropped_events_total", status.dropped_events, "Events that were never sent.");
  list.add_value(format + "_errors_total", status.errors, "Failed connections to a collector.");
}

void add_audit_metrics(MetricList& list, const NodeStatus& status) {
  list.add_value("wall_clock_offset_seconds", status.wall_clock_offset_ms * 1e-3,
                 "Own wall clock minus the group's time.");
  if (const auto& audit = status.audit) {
    list.add_value("audit_records_total", audit->written_records, "Audit records written.");
    list.add_value("audit_dropped_records_total", audit->dropped_records,
                   "Audit records that a full queue refused.");
    list.add_value("audit_write_errors_total", audit->write_errors, "Failed writes of the audit trail.");
    list.add_value("audit_gaps", audit->gaps, "Gaps in the audit trail that no peer has filled yet.");
  }
  if (const auto& records = status.connection_records) {
    list.add_value("connection_records_total", records->written_records, "Connection records written.");
    list.add_value("connection_records_dropped_total", records->dropped_records,
                   "Connection records that a slow or failing disk has lost on this node.");
    list.add_value("connection_records_write_errors_total", records->write_errors,
                   "Failed writes of connection records.");
    list.add_value("connection_records_bytes", records->size_bytes,
                   "Size of the files of connection records.");
    list.add_value("connection_records_removed_early_total", records->records_removed_early,
                   "Connection records that this node has removed for space before their retention ended.");
    list.add_value("connection_records_read_errors_total", records->read_errors,
                   "Times that a file of connection records was damaged or unreadable.");
    list.add_value("connection_records_start_timestamp_seconds",
                   static_cast<double>(records->start_time_ms.get_value()) / 1000,
                   "The start of this node's oldest file of connection records, or 0.");
  }
  if (status.ipfix) add_export_metrics(list, "ipfix", *status.ipfix);
  if (status.syslog) add_export_metrics(list, "syslog", *status.syslog);
}

void add_replica_metrics(MetricList& list, const NodeStatus& status) {
  if (!status.is_primary()) return;
  NamedCounts lag_batches;
  for (const PeerStatus& peer : status.peers) lag_batches[peer.name] = peer.lag_batches;
  list.add_counts("replica_lag_batches", "peer", lag_batches, "Batches that a replica lacks.");
}

}  // namespace

std::string format_metrics(const NodeStatus& status, const std::string& shard) {
  MetricList list(shard);
  add_role_metrics(list, status);
  add_state_metrics(list, status);
  add_packet_metrics(list, status);
  add_audit_metrics(list, status);
  add_replica_metrics(list, status);
  return list.format_text();
}

}  // namespace ftnat::metrics

#include <fmt/format.h>

#include <thread>

#include "admin/admin_client.h"
#include "audit/wall_time.h"
#include "base/clock.h"
#include "base/clock_error.h"
#include "base/threads.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

using metrics::NodeStatus;
using nlohmann::json;

constexpr std::chrono::milliseconds kRateInterval(250);
constexpr std::chrono::milliseconds kStatusRetryInterval(20);
constexpr MonotonicNs kPrimaryAnswerTimeoutNs = 2 * kSecondNs;
constexpr double kMegabyte = 1e6;

// The growth of a node's counters in one second.
struct Rates {
  std::int64_t received_packets;
  std::int64_t emitted_packets;
  std::int64_t created_connections;
  std::int64_t log_bytes;
};

// `node.admin_socket` may be that of a peer, which then asks the node.
std::optional<NodeStatus> try_get_status(const config::NodeConfig& node) try {
  return admin::send_admin_request(node.admin_socket, {{"command", "status"}, {"node", node.name}})
      .get<NodeStatus>();
} catch (const std::runtime_error&) {
  return std::nullopt;
}

void query_other_hosts(std::vector<NodeReply>& nodes, const std::filesystem::path& local_socket) {
  for (NodeReply& entry : nodes) {
    if (entry.status) continue;
    entry.node.admin_socket = local_socket;
    entry.status = try_get_status(entry.node);
  }
}

// Over kRateInterval. Empty if the node stops answering.
std::optional<Rates> measure_rates(const config::NodeConfig& node) {
  const std::optional<NodeStatus> first = try_get_status(node);
  const MonotonicNs start_ns = get_monotonic_ns();
  std::this_thread::sleep_for(kRateInterval);
  const std::optional<NodeStatus> second = try_get_status(node);
  const double elapsed_s = convert_to_s(get_monotonic_ns() - start_ns);
  if (!first || !second || first->pid != second->pid) return std::nullopt;
  const auto get_rate = [&](auto counter) {
    return std::llround((static_cast<double>((*second).*counter) - (*first).*counter) / elapsed_s);
  };
  return Rates{get_rate(&NodeStatus::received_packets), get_rate(&NodeStatus::emitted_packets),
               get_rate(&NodeStatus::created_connections), get_rate(&NodeStatus::log_bytes)};
}

// Any node may forward or, for a part of the interval, be the primary. All have the same log.
std::optional<Rates> measure_total_rates(const std::vector<NodeReply>& nodes) {
  std::vector<std::optional<Rates>> node_rates(nodes.size());
  run_on_threads(nodes.size(), [&](std::size_t index) {
    if (const NodeReply& entry = nodes[index]; entry.status)
      node_rates[index] =
          measure_rates({.name = entry.status->node, .admin_socket = entry.node.admin_socket});
  });
  std::optional<Rates> total;
  for (const std::optional<Rates>& rates : node_rates) {
    if (!rates) continue;
    const Rates sum = total.value_or(Rates{});
    total = {sum.received_packets + rates->received_packets, sum.emitted_packets + rates->emitted_packets,
             sum.created_connections + rates->created_connections, std::max(sum.log_bytes, rates->log_bytes)};
  }
  return total;
}

metrics::NamedCounts sum_drops(const std::vector<NodeReply>& nodes) {
  metrics::NamedCounts drops;
  for (const NodeReply& entry : nodes) {
    if (!entry.status) continue;
    for (const auto& [reason, count] : entry.status->drops) drops[reason] += count;
  }
  return drops;
}

// A node that answers describes itself. The primary describes the others.
json build_node_row(const NodeReply& entry, const NodeStatus& newest) {
  json row;
  if (entry.status) {
    row = *entry.status;
    row["forwards"] = entry.status->is_forwarding();
    row["timeout_ms"] = entry.status->election_timeout_ms;
    row["replay_debt_mb"] = entry.status->replay_debt_bytes / kMegabyte;
    row["memory_mb"] = entry.status->resident_bytes / kMegabyte;
  } else {
    const bool is_primary = newest.primary && newest.primary->name == entry.node.name;
    row = {{"node", entry.node.name}, {"role", is_primary ? "primary" : "unknown"}, {"reason", "no answer"}};
  }
  const auto peer = std::ranges::find(newest.peers, entry.node.name, &metrics::PeerStatus::name);
  if (newest.is_primary() && peer != newest.peers.end()) {
    row["lag_batches"] = peer->lag_batches;
    if (!entry.status && peer->is_caught_up) row.update({{"role", "replica"}, {"reason", ""}});
  }
  return row;
}

void print_counts(std::string_view heading, const metrics::NamedCounts& counts, const std::string& key_name) {
  json rows = json::array();
  for (const auto& [name, count] : counts) {
    if (count != 0) rows.push_back({{key_name, name}, {heading, count}});
  }
  if (rows.empty()) return;
  std::stable_sort(rows.begin(), rows.end(),
                   [&](const json& left, const json& right) { return left[heading] > right[heading]; });
  fmt::print("\n");
  print_table(rows, {key_name, std::string(heading)});
}

void print_pool(const metrics::PoolStatus& pool) {
  fmt::print("Pool         {} of {} port blocks on {} addresses, and {} spare\n", pool.used_blocks,
             pool.total_blocks, pool.addresses, pool.spare_blocks);
  for (const metrics::NamedPoolStatus& named : pool.pools) {
    if (pool.pools.size() == 1) break;
    fmt::print("  {:10} {} of {} port blocks on {} addresses, and {} spare\n", named.name, named.used_blocks,
               named.total_blocks, named.addresses, named.spare_blocks);
  }
  if (pool.excluded_addresses != 0) fmt::print("Excluded     {} addresses\n", pool.excluded_addresses);
  if (pool.unavailable_blocks != 0)
    fmt::print("Unavailable  {} more port blocks, for static mappings or a recovery's quarantine\n",
               pool.unavailable_blocks);
  if (pool.draining_addresses != 0) {
    fmt::print("Draining     {} port blocks on {} addresses\n", pool.draining_blocks,
               pool.draining_addresses);
  }
  if (pool.draining_subscribers != 0)
    fmt::print("Draining     {} removed inside addresses\n", pool.draining_subscribers);
  if (pool.recovery_quarantine_s > 0) {
    fmt::print("Quarantine   {:.0f} s more for the ports that the recovery may have lost\n",
               pool.recovery_quarantine_s);
  }
  if (pool.has_unknown_ports)
    fmt::print("Ports        P3 is not assured until then: the recovery lacked two intact states\n");
}

void print_usage(const NodeStatus& status, const std::optional<Rates>& rates) {
  fmt::print("\n");
  if (rates) {
    fmt::print("Each second  {} packets received, {} emitted, {} new connections, {} bytes of log\n",
               rates->received_packets, rates->emitted_packets, rates->created_connections, rates->log_bytes);
  }
  fmt::print("Table        {} of {} entries\n", status.table_entries, status.table_capacity);
  if (const auto& recovery = status.recovery) {
    fmt::print("Recovered    {}, {}\n", audit::format_wall_time(recovery->time_ms),
               recovery->automatic_count == 0 ? "by `ftnat recover` or a start without replication"
                                              : "automatically");
  }
  if (status.pool) {
    print_pool(*status.pool);
  } else {
    fmt::print("Pool         unknown, as are draining addresses: no primary answered\n");
  }
  print_counts("packets", status.drops, "drop_reason");
  if (status.firewall_hits) print_counts("hits", *status.firewall_hits, "firewall_rule");
}

void print_warnings(const NodeStatus& status) {
  if (status.is_disk_failing()) fmt::print("Warning: {}: {}\n", status.node, status.disk_error);
  if (!status.config_mismatch.empty()) fmt::print("Warning: {}: {}\n", status.node, status.config_mismatch);
  if (status.audit && status.audit->gaps != 0)
    fmt::print("Warning: {}: the audit trail has a gap\n", status.node);
  if (status.connection_records && status.pending_record_sources) {
    fmt::print("Warning: {}: it has yet to copy the connection records of {}\n", status.node,
               fmt::join(*status.pending_record_sources, " and "));
  }
  if (std::abs(status.wall_clock_offset_ms) > kNegligibleClockErrorMs) {
    fmt::print("Warning: {}: its wall clock differs from its peers' by {:+.3f} s\n", status.node,
               status.wall_clock_offset_ms / 1000.0);
  }
}

std::string summarize_group(const NodeStatus& status) {
  if (!status.primary) return "Not serving: " + status.reason;
  const std::string start = fmt::format("Primary {}, epoch {}", status.primary->name, status.epoch);
  if (!status.is_primary()) {
    return fmt::format("{}, at {}. Only the primary knows the state of both replicas.", start,
                       status.primary->address);
  }
  if (!status.is_serving) return fmt::format("{}: not serving: {}", start, status.reason);
  return start + (status.is_protected ? ": protected" : ": degraded: " + status.reason);
}

json build_json_output(const std::vector<NodeReply>& nodes, const NodeStatus& newest,
                       const std::optional<Rates>& rates) {
  json output = newest;
  output["rates"] = nullptr;
  if (rates) {
    output["rates"] = {{"received_packets", rates->received_packets},
                       {"emitted_packets", rates->emitted_packets},
                       {"created_connections", rates->created_connections},
                       {"log_bytes", rates->log_bytes}};
  }
  for (const NodeReply& entry : nodes) {
    output["nodes"].push_back(entry.status ? json(*entry.status)
                                           : json{{"node", entry.node.name}, {"error", entry.error}});
  }
  return output;
}

// An election between two queries, or a node's limit of clients, can leave a round without a primary's
// answer. Sets local_status to that of the newest node on this host.
std::vector<NodeReply> query_group(const OperatorOptions& options, NodeStatus& local_status) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + kPrimaryAnswerTimeoutNs;
  for (;; std::this_thread::sleep_for(kStatusRetryInterval)) {
    std::vector<NodeReply> nodes = query_nodes(options);
    const NodeReply& local = find_newest_node(nodes);
    local_status = local.status.value();
    query_other_hosts(nodes, local.node.admin_socket);
    const NodeStatus& newest = find_newest_node(nodes).status.value();
    const bool is_group_forwarding = std::ranges::any_of(
        nodes, [](const NodeReply& entry) { return entry.status && entry.status->is_forwarding(); });
    if (newest.pool || nodes.size() == 1 || (!newest.primary && !is_group_forwarding) ||
        get_monotonic_ns() >= deadline_ns)
      return nodes;
  }
}

void show_status(const OperatorOptions& options) {
  NodeStatus status;
  const std::vector<NodeReply> nodes = query_group(options, status);
  if (!options.is_json) status = find_newest_node(nodes).status.value();
  status.drops = sum_drops(nodes);
  const std::optional<Rates> rates = measure_total_rates(nodes);
  if (options.is_json) return print_json(build_json_output(nodes, status, rates));
  fmt::print("{}\n\n", summarize_group(status));
  json rows = json::array();
  for (const NodeReply& entry : nodes) rows.push_back(build_node_row(entry, status));
  print_table(rows, {"node", "role", "health", "forwards", "epoch", "timeout_ms", "pid", "lag_batches",
                     "replay_debt_mb", "snapshot_age_s", "memory_mb", "reason"});
  for (const NodeReply& entry : nodes) {
    if (entry.status) print_warnings(*entry.status);
  }
  print_usage(status, rates);
}

const CommandRegistration kStatusCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("status", "Show roles, protection, rates, pool use and drops");
  const auto options = std::make_shared<OperatorOptions>();
  add_admin_options(*command, *options);
  command->callback([options] { show_status(*options); });
});

}  // namespace
}  // namespace ftnat::cli

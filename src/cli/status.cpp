#include <fmt/format.h>

#include <thread>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "base/clock_error.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kRateInterval(250);
constexpr double kMegabyte = 1e6;

// The growth of the node's counters over kRateInterval, per second. Null if the node stops answering.
json measure_rates(const std::filesystem::path& socket_path) {
  const std::optional<json> first = admin::try_get_node_status(socket_path);
  const MonotonicNs start_ns = get_monotonic_ns();
  std::this_thread::sleep_for(kRateInterval);
  const std::optional<json> second = admin::try_get_node_status(socket_path);
  const double elapsed_s = (get_monotonic_ns() - start_ns) / 1e9;
  json rates;
  if (!first || !second || first->at("pid") != second->at("pid")) return rates;
  for (const char* key : {"received_packets", "emitted_packets", "created_connections", "log_bytes"}) {
    rates[key] = std::llround((second->at(key).get<double>() - first->at(key).get<double>()) / elapsed_s);
  }
  return rates;
}

// Local nodes describe themselves. The primary describes the others.
json build_node_rows(const std::vector<NodeStatus>& nodes, const json& newest) {
  json rows = json::array();
  for (const NodeStatus& entry : nodes) {
    json row = entry.status;
    if (row.is_null()) {
      const bool is_primary = newest.contains("primary") && newest["primary"]["name"] == entry.node.name;
      row = {{"node", entry.node.name},
             {"role", is_primary ? "primary" : "unknown"},
             {"reason", "no answer on this host"}};
    } else {
      row["replay_debt_mb"] = row["replay_debt_bytes"].get<double>() / kMegabyte;
      row["memory_mb"] = row["resident_bytes"].get<double>() / kMegabyte;
    }
    for (const json& peer : newest["role"] == "primary" ? newest["peers"] : json::array()) {
      if (peer["name"] != row["node"]) continue;
      row["lag_batches"] = peer["lag_batches"];
      if (entry.status.is_null() && peer["is_caught_up"] == true)
        row.update({{"role", "replica"}, {"reason", ""}});
    }
    rows.push_back(row);
  }
  return rows;
}

void print_counts(std::string_view heading, const json& counts, const std::string& key_name) {
  json rows = json::array();
  for (const auto& item : counts.items()) {
    if (item.value() != 0) rows.push_back({{key_name, item.key()}, {heading, item.value()}});
  }
  if (rows.empty()) return;
  std::stable_sort(rows.begin(), rows.end(),
                   [&](const json& left, const json& right) { return left[heading] > right[heading]; });
  fmt::print("\n");
  print_table(rows, {key_name, std::string(heading)});
}

void print_usage(const json& status, const json& rates) {
  const auto get_text = [](const json& object, const char* key) {
    return format_cell(object.value(key, json()));
  };
  fmt::print("\n");
  if (!rates.is_null()) {
    fmt::print("Each second  {} packets received, {} emitted, {} new connections, {} bytes of log\n",
               get_text(rates, "received_packets"), get_text(rates, "emitted_packets"),
               get_text(rates, "created_connections"), get_text(rates, "log_bytes"));
  }
  fmt::print("Table        {} of {} entries\n", get_text(status, "table_entries"),
             get_text(status, "table_capacity"));
  if (const json pool = status.value("pool", json()); !pool.is_null()) {
    fmt::print("Pool         {} of {} port blocks on {} addresses, and {} spare\n",
               get_text(pool, "used_blocks"), get_text(pool, "total_blocks"), get_text(pool, "addresses"),
               get_text(pool, "spare_blocks"));
    if (pool["draining_addresses"] != 0) {
      fmt::print("Draining     {} port blocks on {} addresses\n", get_text(pool, "draining_blocks"),
                 get_text(pool, "draining_addresses"));
    }
    if (const double remaining_s = pool.value("recovery_quarantine_s", 0.0); remaining_s > 0)
      fmt::print("Quarantine   {:.0f} s more for the ports that the recovery may have lost\n", remaining_s);
  }
  print_counts("packets", status["drops"], "drop_reason");
  print_counts("hits", status.value("firewall_hits", json::object()), "firewall_rule");
}

void print_warnings(const json& status) {
  if (status.is_null()) return;
  const std::string name = status["node"];
  if (status["is_disk_failing"] == true)
    fmt::print("Warning: {}: {}\n", name, format_cell(status["disk_error"]));
  if (status.value("/audit/gaps"_json_pointer, 0) != 0)
    fmt::print("Warning: {}: the audit trail has a gap\n", name);
  if (const double offset_ms = status.value("wall_clock_offset_ms", 0.0);
      std::abs(offset_ms) > kNegligibleClockErrorMs)
    fmt::print("Warning: {}: its wall clock differs from its peers' by {:+.3f} s\n", name, offset_ms / 1000);
}

std::string summarize_group(const json& status) {
  const std::string reason = status.value("reason", "");
  if (!status.contains("primary")) return "Not serving: " + reason;
  const std::string start = fmt::format("Primary {}, epoch {}", format_cell(status["primary"]["name"]),
                                        format_cell(status["epoch"]));
  if (status["role"] != "primary") {
    return fmt::format("{}, at {}. Only the primary knows the state of both replicas.", start,
                       format_cell(status["primary"]["address"]));
  }
  if (status["is_serving"] != true) return fmt::format("{}: not serving: {}", start, reason);
  return start + (status["is_protected"] == true ? ": protected" : ": degraded: " + reason);
}

void show_status(const OperatorOptions& options) {
  const std::vector<NodeStatus> nodes = query_nodes(options);
  const NodeStatus& newest = find_newest_node(nodes);
  const json rates = measure_rates(newest.node.admin_socket);
  if (options.is_json) {
    json output = newest.status;
    output["rates"] = rates;
    for (const NodeStatus& entry : nodes) {
      output["nodes"].push_back(
          entry.status.is_null() ? json{{"node", entry.node.name}, {"error", entry.error}} : entry.status);
    }
    return print_json(output);
  }
  fmt::print("{}\n\n", summarize_group(newest.status));
  print_table(build_node_rows(nodes, newest.status),
              {"node", "role", "epoch", "pid", "lag_batches", "replay_debt_mb", "snapshot_age_s", "memory_mb",
               "reason"});
  for (const NodeStatus& entry : nodes) print_warnings(entry.status);
  print_usage(newest.status, rates);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("status", "Show roles, protection, rates, pool use and drops");
  const auto options = std::make_shared<OperatorOptions>();
  add_admin_options(*command, *options);
  command->callback([options] { show_status(*options); });
});

}  // namespace
}  // namespace ftnat::cli

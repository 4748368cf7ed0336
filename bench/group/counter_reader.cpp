#include "bench/group/counter_reader.h"

#include <future>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "bench/traffic/ipv6_plan.h"

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kReplyTimeoutMs = 30'000;
// The delay before each attempt doubles, so the attempts span three seconds.
constexpr std::chrono::milliseconds kFirstDelay(50);
constexpr int kAttemptCount = 6;
constexpr int kMaxRolePollCount = 60;  // One late batch degrades the group for a second.

TrafficTotals read_counters(const config::NodeConfig& node) {
  TrafficTotals totals;
  admin::send_admin_request(
      node.admin_socket, {{"command", "counters"}}, kReplyTimeoutMs, [&](std::string_view text) {
        const auto line = nlohmann::json::parse(text);
        const Ipv4Address address = Ipv6Plan::parse_subscriber(line.at("address").get<std::string>());
        for (const bool is_inbound : {false, true}) {
          const nlohmann::json& counter = line.at(is_inbound ? "inbound" : "outbound");
          totals.add(address.value, is_inbound, {counter.at("packets"), counter.at("bytes")});
        }
      });
  return totals;
}

}  // namespace

CounterComparison compare_node_counters(const config::NodeConfig& node, const TrafficTotals& emitted,
                                        const CounterAllowance& allowance) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_ms_to_ns(kReplyTimeoutMs);
  for (int attempt = 0;; ++attempt) {
    std::this_thread::sleep_for(kFirstDelay * (1 << attempt));
    const bool is_last_attempt = attempt + 1 == kAttemptCount;
    try {
      const CounterComparison comparison(read_counters(node), emitted);
      if (comparison.is_within(allowance) || is_last_attempt) return comparison;
    } catch (const std::runtime_error&) {
      // A node refuses the request while it has no read lease, as after a stall of the host.
      if (is_last_attempt || get_monotonic_ns() >= deadline_ns) throw;
    }
  }
}

std::map<std::string, CounterComparison> compare_group_counters(LocalGroup& group,
                                                                const TrafficTotals& emitted,
                                                                const CounterAllowance& allowance) {
  const config::Config& config = group.get_config();
  // An election may be under way. A node that is down stays down.
  std::optional<NodeIndex> primary;
  bool is_protected = false;
  for (int attempt = 0; attempt < kMaxRolePollCount && !(primary && is_protected); ++attempt) {
    if (attempt > 0) std::this_thread::sleep_for(kFirstDelay);
    if (const std::optional<NodeIndex> node = group.find_primary()) primary = node;
    is_protected = group.get_monitor().is_protected(0);
  }
  if (!primary) throw std::runtime_error("no node is the primary");
  const bool includes_replicas = config.replication.standby == config::Standby::kHot && is_protected;
  std::map<std::string, std::future<CounterComparison>> tasks;
  for (NodeIndex node = 0; node < group.get_node_count(); ++node) {
    if (node != primary && !includes_replicas) continue;
    tasks[config.nodes[node].name] = std::async(std::launch::async, [&, node] {
      return compare_node_counters(config.nodes[node], emitted, allowance);
    });
  }
  std::map<std::string, CounterComparison> comparisons;
  for (auto& [name, task] : tasks) comparisons.emplace(name, task.get());
  return comparisons;
}

}  // namespace ftnat::bench

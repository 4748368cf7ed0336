#include "admin/drop_reports.h"

#include "admin/all_nodes.h"
#include "audit/wall_time.h"

namespace ftnat::admin {
namespace {

constexpr MonotonicNs kDropRequestTimeoutNs = 500 * kMillisecondNs;
constexpr std::size_t kMaxPoolDropAddressCount = 4096;

nlohmann::json describe_drop(const nat::Policy& policy, const datapath::DropEntry& entry) {
  const auto format_time = [now_ns = get_monotonic_ns(), now_ms = get_wall_time_ms()](MonotonicNs time_ns) {
    return audit::format_wall_time(now_ms - WallTimeMs{(now_ns - time_ns) / kMillisecondNs});
  };
  nlohmann::json drop = {{"reason", packet::get_name(entry.reason)},
                         {"direction", entry.is_inbound ? "inbound" : "outbound"},
                         {"packets", entry.packet_count},
                         {"is_estimate", entry.is_estimate},
                         {"first_time", format_time(entry.first_ns)},
                         {"last_time", format_time(entry.last_ns)},
                         {"protocol", packet::get_name(entry.protocol)},
                         {"remote", to_string(Endpoint{entry.remote_address, entry.remote_port})}};
  if (entry.rule != nat::kNoRule) drop["rule"] = find_rule_label(policy, entry.rule, entry.rule_name_hash);
  return drop;
}

// Pairs of an address's value and its count.
nlohmann::json sum_pool_drops(const datapath::DropTable& table, const nat::Policy& policy) {
  std::unordered_map<std::uint32_t, std::uint64_t> counts;
  table.visit_entries([&](const datapath::DropEntry& entry) {
    const Ipv4Address address = entry.address.get_address();
    if (entry.address == nat::SubscriberId::from_address(address) && policy.is_external(address))
      counts[address.value] += entry.packet_count;
  });
  std::vector<std::pair<std::uint32_t, std::uint64_t>> sorted(counts.begin(), counts.end());
  std::ranges::sort(sorted, std::greater(), [](const auto& pair) { return pair.second; });
  sorted.resize(std::min(sorted.size(), kMaxPoolDropAddressCount));
  return sorted;
}

NodeReplies request_drops(NodeControl& node, RequestForwarder& forwarder, nlohmann::json request) {
  request["command"] = kNodeDropsCommand;
  return ask_all_nodes(
      node, [&] { return list_node_drops(node, request); },
      [&](NodeIndex peer) { return forwarder.send_request(peer, request, {}, kDropRequestTimeoutNs); });
}

}  // namespace

std::string find_rule_label(const nat::Policy& policy, std::uint16_t rule, std::uint32_t name_hash) {
  const std::vector<nat::FirewallRule>& rules = policy.get_settings().firewall_rules;
  if (name_hash == datapath::hash_rule_name({})) return std::to_string(rule);
  if (rule < rules.size() && datapath::hash_rule_name(rules[rule]) == name_hash) return rules[rule].name;
  const auto moved = std::ranges::find(rules, name_hash, datapath::hash_rule_name);
  return moved != rules.end() ? moved->name : std::to_string(rule) + " (removed)";
}

nlohmann::json list_node_drops(NodeControl& node, const nlohmann::json& request) {
  const std::shared_ptr<const nat::Policy> policy = node.share_policy();
  if (!policy) throw std::runtime_error("this node has no state yet");
  const datapath::DropTable& table = node.get_diagnostics().get_drops();
  if (!request.contains("address")) return {{"drops", sum_pool_drops(table, *policy)}};
  nlohmann::json drops = nlohmann::json::array();
  for (const datapath::DropEntry& entry :
       table.find_entries(nat::parse_subscriber_id(*policy, request["address"].get<std::string>())))
    drops.push_back(describe_drop(*policy, entry));
  return {{"drops", drops}};
}

nlohmann::json collect_drops(NodeControl& node, RequestForwarder& forwarder, const std::string& address) {
  NodeReplies nodes = request_drops(node, forwarder, {{"address", address}});
  std::vector<nlohmann::json> node_drops;
  for (auto& [name, reply] : nodes.replies) {
    for (nlohmann::json& drop : reply.at("drops")) {
      drop["node"] = name;
      node_drops.push_back(drop);
    }
  }
  // The times sort as text.
  std::ranges::stable_sort(node_drops, std::greater(), [](const nlohmann::json& drop) {
    return drop.at("last_time").get<std::string>();
  });
  std::vector<nlohmann::json> drops;
  for (nlohmann::json& drop : node_drops) {
    const auto sum = std::ranges::find_if(drops, [&](nlohmann::json& other) {
      return other["reason"] == drop["reason"] && other["direction"] == drop["direction"];
    });
    if (sum == drops.end()) {
      drops.push_back(drop);
      continue;
    }
    (*sum)["packets"] = (*sum)["packets"].get<std::uint64_t>() + drop["packets"].get<std::uint64_t>();
    (*sum)["is_estimate"] = (*sum)["is_estimate"] == true || drop["is_estimate"] == true;
    if (drop["first_time"] < (*sum)["first_time"]) (*sum)["first_time"] = drop["first_time"];
  }
  return {{"drops", drops}, {"absent_nodes", nodes.absent_nodes}};
}

PoolDrops collect_pool_drops(NodeControl& node, RequestForwarder& forwarder) {
  const NodeReplies nodes = request_drops(node, forwarder, nlohmann::json::object());
  PoolDrops drops;
  drops.absent_nodes = nodes.absent_nodes;
  for (const auto& [name, reply] : nodes.replies) {
    for (const nlohmann::json& pair : reply.at("drops"))
      drops.packet_counts[{pair.at(0).get<std::uint32_t>()}] += pair.at(1).get<std::uint64_t>();
  }
  return drops;
}

}  // namespace ftnat::admin

// Reads the nodes' DropTables, and adds them up.
#pragma once

#include <map>

#include "admin/request_forwarder.h"

namespace ftnat::admin {

// With "address", that subscriber's or pool address's drops on one node. Otherwise the totals of its pool
// addresses with the most drops.
constexpr std::string_view kNodeDropsCommand = "node_drops";
nlohmann::json list_node_drops(NodeControl& node, const nlohmann::json& request);

// The members "drops", newest first, and "absent_nodes" of a reply.
nlohmann::json collect_drops(NodeControl& node, RequestForwarder& forwarder, const std::string& address);

struct PoolDrops {
  std::map<Ipv4Address, std::uint64_t> packet_counts;
  nlohmann::json absent_nodes;
};
PoolDrops collect_pool_drops(NodeControl& node, RequestForwarder& forwarder);

// The name or else the number of the rule that had the index `rule` and that hash_rule_name().
std::string find_rule_label(const nat::Policy& policy, std::uint16_t rule, std::uint32_t name_hash);

}  // namespace ftnat::admin

#include "cli/drop_output.h"

#include <fmt/format.h>

#include <set>

#include "cli/operator_options.h"
#include "packet/drop_reason.h"

namespace ftnat::cli {

std::string_view describe_drop_reason(std::string_view reason) {
  using enum packet::DropReason;
  static constexpr std::pair<packet::DropReason, std::string_view> kCauses[] = {
      {kFirewallDenied, "a firewall rule denies the connection"},
      {kFirewallRejected, "a firewall rule rejects the connection"},
      {kPortQuota, "the subscriber has reached max_ports_per_subscriber, or that protocol's port quota"},
      {kConnectionQuota,
       "the subscriber has reached max_connections_per_subscriber, or that protocol's connection quota"},
      {kConnectionRate, "the subscriber exceeds max_connection_rate_per_subscriber"},
      {kAddressExhausted, "the subscriber's external address has no free port block; see `ftnat pool`"},
      {kPoolExhausted, "no address of the pool has a free port block; see `ftnat pool`"},
      {kAddressDraining, "the mapping is on an address that a reload has removed or excluded"},
      {kTableFull, "the group has reached nat.max_connections"},
      {kTooBig, "the packet exceeds inside_mtu or outside_mtu, and has the Don't Fragment bit"},
      {kTtlExpired, "the packet's TTL ran out, as in a traceroute or a routing loop"},
      {kUnsolicited, "no connection, static mapping or filtering mode admits the inbound packet"},
      {kTcpNoState, "the segment's connection has expired or was ended"},
      {kTcpOutOfWindow, "the segment's sequence number does not fit its connection"},
      {kIcmpNoState, "the ICMP message belongs to no connection"},
      {kSourceNotInside, "the source is not in nat.inside_prefixes"},
      {kInvalidDestination, "the NAT does not forward to that destination"},
      {kInboundLimit, "too many inbound connections have not completed a handshake"},
      {kOverload, "a node is overloaded; see `ftnat status`"}};
  for (const auto& [known_reason, cause] : kCauses) {
    if (packet::get_name(known_reason) == reason) return cause;
  }
  return {};
}

void warn_of_absent_nodes(const nlohmann::json& reply, std::string_view missing_data) {
  for (const nlohmann::json& absent : reply.value("absent_nodes", nlohmann::json::array())) {
    fmt::print(stderr, "warning: the {} of node {} are missing: {}\n", missing_data,
               format_cell(absent.at("node")), format_cell(absent.at("error")));
  }
}

void print_drops(const nlohmann::json& reply) {
  warn_of_absent_nodes(reply, "drops");
  nlohmann::json drops = reply.value("drops", nlohmann::json::array());
  if (drops.empty()) return fmt::print("\nNo dropped packets.\n");
  std::set<std::string> reasons;
  for (nlohmann::json& drop : drops) {
    reasons.insert(format_cell(drop["reason"]));
    drop["dropped"] = (drop["is_estimate"] == true ? "~" : "") + format_cell(drop["packets"]);
  }
  fmt::print("\n");
  print_table(drops, {"reason", "direction", "dropped", "last_time", "protocol", "remote", "rule"});
  for (const std::string& reason : reasons) {
    if (const std::string_view cause = describe_drop_reason(reason); !cause.empty())
      fmt::print("{}: {}\n", reason, cause);
  }
}

}  // namespace ftnat::cli

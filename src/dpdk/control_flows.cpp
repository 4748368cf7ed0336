#include "dpdk/control_flows.h"

#include <rte_flow.h>

namespace ftnat::dpdk {
namespace {

// Matches an EtherType, or else IPv4 with a destination.
struct ControlFlow {
  bool is_tagged = false;
  std::uint16_t ether_type = 0;
  rte_be32_t destination = 0;
  rte_flow_item_type transport = RTE_FLOW_ITEM_TYPE_END;
};

std::vector<ControlFlow> list_control_flows(const SteeringConstants& constants) {
  std::vector<ControlFlow> flows;
  for (std::size_t side = 0; side < std::size(constants.side_tags); ++side) {
    if (constants.side_tags[side] == kAbsentSideTag) continue;
    const bool is_tagged = constants.side_tags[side] != 0;
    // Without a VLAN ID, one rule serves both sides of a trunk.
    if (flows.empty() || flows[0].is_tagged != is_tagged) {
      flows.push_back({is_tagged, RTE_ETHER_TYPE_ARP});
      flows.push_back({is_tagged, kEtherTypeProbe});
    }
    for (const rte_be32_t address : constants.host_addresses[side]) {
      if (address == 0) continue;
      // On i40e, a rule without a transport protocol matches neither TCP nor UDP.
      for (const auto transport : {RTE_FLOW_ITEM_TYPE_END, RTE_FLOW_ITEM_TYPE_TCP, RTE_FLOW_ITEM_TYPE_UDP})
        flows.push_back({is_tagged, 0, address, transport});
    }
  }
  return flows;
}

bool create_flow(QueueAddress queue, const ControlFlow& flow, rte_flow_error& error) {
  const rte_be16_t ether_type = rte_cpu_to_be_16(flow.ether_type);
  rte_flow_item_eth ethernet{};
  rte_flow_item_eth ethernet_mask{};
  ethernet.hdr.ether_type = ether_type;
  ethernet_mask.hdr.ether_type = UINT16_MAX;
  rte_flow_item_vlan vlan{};
  rte_flow_item_vlan vlan_mask{};
  vlan.hdr.eth_proto = ether_type;
  vlan_mask.hdr.eth_proto = UINT16_MAX;
  rte_flow_item_ipv4 ip{};
  rte_flow_item_ipv4 ip_mask{};
  ip.hdr.dst_addr = flow.destination;
  ip_mask.hdr.dst_addr = UINT32_MAX;

  std::vector<rte_flow_item> pattern = {{RTE_FLOW_ITEM_TYPE_ETH}};
  if (flow.is_tagged) pattern.push_back({RTE_FLOW_ITEM_TYPE_VLAN});
  if (flow.ether_type == 0) {
    pattern.push_back({RTE_FLOW_ITEM_TYPE_IPV4, &ip, nullptr, &ip_mask});
    pattern.push_back({flow.transport});
  } else if (flow.is_tagged) {
    pattern.back() = {RTE_FLOW_ITEM_TYPE_VLAN, &vlan, nullptr, &vlan_mask};
  } else {
    pattern.back() = {RTE_FLOW_ITEM_TYPE_ETH, &ethernet, nullptr, &ethernet_mask};
  }
  pattern.push_back({RTE_FLOW_ITEM_TYPE_END});
  rte_flow_attr attributes{};
  attributes.ingress = 1;
  const rte_flow_action_queue target{queue.queue_id};
  const std::array<rte_flow_action, 2> actions = {
      {{RTE_FLOW_ACTION_TYPE_QUEUE, &target}, {RTE_FLOW_ACTION_TYPE_END}}};
  return rte_flow_create(queue.port_id, &attributes, pattern.data(), actions.data(), &error) != nullptr;
}

}  // namespace

std::string install_control_flows(QueueAddress control_queue, const SteeringConstants& constants) {
  rte_flow_error error{};
  rte_flow_flush(control_queue.port_id, &error);
  for (const ControlFlow& flow : list_control_flows(constants)) {
    if (create_flow(control_queue, flow, error) || flow.transport != RTE_FLOW_ITEM_TYPE_END) continue;
    std::string reason = error.message != nullptr ? error.message : "no reason given";
    rte_flow_flush(control_queue.port_id, &error);
    return reason;
  }
  return {};
}

}  // namespace ftnat::dpdk

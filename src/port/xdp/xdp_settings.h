// The [datapath.xdp] configuration, validated. docs/deploy/segment.md describes each key.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace ftnat::port {

// The VLAN tags of a frame, outermost first. Each is its EtherType << 16 | its VLAN ID, or 0 if absent.
using VlanTags = std::array<std::uint32_t, 2>;

constexpr std::size_t kMaxVlanCount = 256;
constexpr std::uint16_t kEtherTypeVlan = 0x8100;
constexpr std::uint16_t kEtherTypeServiceVlan = 0x88A8;

constexpr std::uint32_t make_vlan_tag(std::uint16_t ether_type, std::uint16_t vlan_id) {
  return std::uint32_t{ether_type} << 16 | vlan_id;
}

// The network on one side of the group.
struct SegmentSettings {
  std::string interface;
  // On a shared segment:
  std::vector<Ipv4Address> addresses;        // The group's 1 to kGroupSize addresses. One node claims each.
  Ipv4Prefix subnet;                         // Contains `addresses` and `gateway`. Its addresses are on-link.
  std::optional<Ipv4Address> gateway;        // The next hop for every other destination.
  std::vector<Ipv4Address> probe_addresses;  // By the index of a node, or of a gateway. May be empty.
  // Routed: the kernel's table through which the node and the routing daemon exchange routes.
  std::uint32_t route_table = 0;

  [[nodiscard]] std::optional<Ipv4Address> get_probe_address(NodeIndex index) const {
    return index < probe_addresses.size() ? std::optional(probe_addresses[index]) : std::nullopt;
  }
};

// How the workers' AF_XDP sockets use the NICs. The switches that are off need a setting of the NIC or a
// recent kernel, and have not run on hardware (journal/af-xdp-on-nics.md).
struct SocketSettings {
  bool allows_zero_copy = true;
  bool requires_zero_copy = false;  // On: a driver that has only copy mode is an error, not a slow node.
  // The last queue of each device gets no socket. In zero-copy mode, the kernel's frames on the other queues
  // need a worker's buffers, so turn it on there, with the NIC's rules that steer those frames.
  bool has_control_queue = false;
  // Keeps XDP in the driver on an interface whose MTU exceeds a buffer. Needs Linux 6.6.
  bool has_multi_buffer = false;
  // Above 0, the workers run the drivers' receive loops, for up to this many frames a call, so that no
  // softirq competes with them. It gains nothing unless the NIC defers its interrupts.
  std::uint32_t busy_poll_budget = 0;
  std::uint32_t receive_ring_size = 0;  // A power of two. 0: by the number of a worker's sockets.
};

enum class AttachmentKind { kSegment, kRouted };

struct XdpSettings {
  AttachmentKind attachment = AttachmentKind::kSegment;
  // Indexed by Side.
  std::array<SegmentSettings, 2> segments = {{{.route_table = 101}, {.route_table = 102}}};
  std::vector<VlanTags> vlans = {{}};      // Where the group takes part in ARP. The default is untagged.
  std::uint8_t group_id = 1;               // Unique among the groups of a segment or router.
  bool requires_switch_filter = true;      // A node forwards only while the filter answers.
  bool is_switch_filter_optional = false;  // A gateway uses the filter only while it answers.
  bool has_other_gateways = false;         // Of a gateway: tunnel.gateway lists several.
  bool is_single_gateway = false;          // It lists only this one.
  SocketSettings sockets;
};

}  // namespace ftnat::port

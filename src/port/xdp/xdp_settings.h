// The [datapath.xdp] configuration, validated. docs/deployment.md describes the network that it assumes.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace ftnat::port {

// The VLAN tags of a frame, outermost first. Each is its EtherType << 16 | its VLAN ID, or 0 if absent.
using VlanTags = std::array<std::uint32_t, 2>;

constexpr std::uint16_t kEtherTypeVlan = 0x8100;
constexpr std::uint16_t kEtherTypeServiceVlan = 0x88A8;

constexpr std::uint32_t make_vlan_tag(std::uint16_t ether_type, std::uint16_t vlan_id) {
  return std::uint32_t{ether_type} << 16 | vlan_id;
}

// The Ethernet segment on one side of the group.
struct SegmentSettings {
  std::string interface;
  Ipv4Address address;                 // The group's virtual address. One node claims it.
  Ipv4Prefix subnet;                   // Contains `address` and `gateway`. Its addresses are on-link.
  std::optional<Ipv4Address> gateway;  // The next hop for every other destination.
};

struct XdpSettings {
  std::array<SegmentSettings, 2> segments;  // Indexed by Side.
  std::vector<VlanTags> vlans = {{}};       // Where the group takes part in ARP. The default is untagged.
  std::uint8_t group_id = 1;                // Unique among the groups on a segment.
  bool requires_switch_filter = true;       // A node forwards only while the filter answers.
  bool allows_zero_copy = true;
};

}  // namespace ftnat::port

// Ethernet headers, as the XDP and DPDK ports read and write them.
#pragma once

#include "base/frame.h"
#include "port/xdp/xdp_settings.h"

namespace ftnat::port {

using MacAddress = std::array<std::uint8_t, 6>;

// IEEE 802.1Q's "nearest bridge" address, which a switch does not forward.
constexpr MacAddress kNearestBridgeMac = {0x01, 0x80, 0xC2, 0x00, 0x00, 0x0E};

constexpr std::size_t kEtherTypeOffset = 12;
constexpr std::size_t kVlanTagBytes = 4;
constexpr std::size_t kMaxEthernetHeaderBytes = 22;  // With two VLAN tags.

struct EthernetHeader {
  MacAddress destination{};
  MacAddress source{};
  VlanTags tags{};  // Without priority bits, and without a tag that carries only a priority.
  std::uint16_t ether_type = 0;
};

struct EthernetFrame {
  EthernetHeader header;
  Bytes payload;
};

// `stripped_tag` is an outermost tag that the kernel has removed from `frame`, or 0.
std::optional<EthernetFrame> parse_ethernet(Bytes frame, std::uint32_t stripped_tag = 0);

// Turns a frame that a ring cannot take back into an empty probe, which no switch forwards.
void erase_frame(MutableBytes frame);

// Both move the start of the frame by the four bytes of its outermost tag.
void remove_vlan_tag(Frame& frame);
void insert_vlan_tag(Frame& frame, std::uint32_t tag);

}  // namespace ftnat::port

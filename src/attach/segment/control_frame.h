// The frames that a node itself exchanges on a segment: ARP packets and fence probes.
#pragma once

#include "port/xdp/ethernet.h"

namespace ftnat::attach {

constexpr port::MacAddress kBroadcastMac = {0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF};
constexpr std::size_t kMinFrameBytes = 60;

// Zero-padded to the minimum frame size, which `payload` must fit in.
using ControlFrame = std::array<std::uint8_t, kMinFrameBytes>;
ControlFrame build_control_frame(const port::EthernetHeader& header, Bytes payload);

// RFC 826, for IPv4 over Ethernet.
struct ArpPacket {
  bool is_request = true;
  port::MacAddress sender_mac{};
  Ipv4Address sender_address;
  port::MacAddress target_mac{};
  Ipv4Address target_address;
};

std::optional<ArpPacket> parse_arp(const port::EthernetFrame& frame);
// Sets the EtherType of `header`.
ControlFrame build_arp_frame(port::EthernetHeader header, const ArpPacket& packet);

}  // namespace ftnat::attach

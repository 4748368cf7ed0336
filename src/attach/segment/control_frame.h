// The frames that a node itself exchanges on a segment: ARP packets, heartbeats and fence probes.
#pragma once

#include "base/forwarding.h"
#include "port/xdp/ethernet.h"
#include "port/xdp/wire_format.h"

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

// The payload of a frame with kEtherTypeProbe, in the nodes' byte order.
struct SegmentHeartbeat {
  ProbeHeader header{};
  Health health = Health::kWithdrawn;
  std::uint8_t is_claiming = 0;
  // By node: the sender's count of its heartbeats, and the last count that it has received from each other
  // node.
  std::array<std::uint16_t, kGroupSize> sequences{};
  std::uint32_t steering_packet_count = 0;  // See Segment::get_steering_packet_count.
  Epoch primary_epoch = 0;
  MonotonicNs timeout_ns = 0;
};
static_assert(std::has_unique_object_representations_v<SegmentHeartbeat>);

// Empty unless `frame` is a heartbeat of this group with every field in range.
std::optional<SegmentHeartbeat> parse_segment_heartbeat(const port::EthernetFrame& frame,
                                                        std::uint8_t group_id);

struct FenceReply {
  std::uint32_t token = 0;
  Epoch epoch = 0;
};

ControlFrame build_fence_request(const port::MacAddress& source, std::uint8_t group_id, Epoch primary_epoch);
std::optional<FenceReply> parse_fence_reply(const port::EthernetFrame& frame, std::uint8_t group_id);

}  // namespace ftnat::attach

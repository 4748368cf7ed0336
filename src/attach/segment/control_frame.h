// The frames that a node itself exchanges on a segment: ARP packets, heartbeats, neighbour lists, and path,
// VLAN and fence probes.
#pragma once

#include <bitset>

#include "attach/segment/recent_neighbours.h"
#include "base/forwarding.h"
#include "peer/shared_key.h"
#include "port/ethernet/ethernet.h"
#include "port/ethernet/next_hop.h"
#include "port/xdp/wire_format.h"

namespace ftnat::attach {

constexpr port::MacAddress kBroadcastMac = {0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF};

// Zero-padded to the size of a heartbeat with two VLAN tags.
using ControlFrame = std::array<std::uint8_t, port::kMaxEthernetHeaderBytes + 152>;
// One for each key of the sender's ring, and then zeroes. A receiver needs to have one of those keys.
using MessageTags = std::array<std::uint64_t, peer::KeyRing::kMaxKeyCount>;
ControlFrame build_control_frame(const port::EthernetHeader& header, Bytes payload);
// The length to send of a frame that has `tags` and payload_bytes.
inline std::size_t count_frame_bytes(const port::VlanTags& tags, std::size_t payload_bytes) {
  constexpr std::size_t kMinPayloadBytes = 46;  // Ethernet's. An ARP packet and a fence probe fit.
  return port::kMaxEthernetHeaderBytes - std::ranges::count(tags, 0U) * port::kVlanTagBytes +
         std::max(payload_bytes, kMinPayloadBytes);
}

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

// What the owner's probes show about the router itself. See LinkEstimator. kSuspected: the sender's path to
// it has failed, and no node's has been intact since.
enum class RouterVerdict : std::uint8_t { kUnknown, kIntact, kFaulty, kSuspected };

// The payload of a frame with kEtherTypeProbe, in the nodes' byte order.
struct SegmentHeartbeat {
  ProbeHeader header{};
  Health health = Health::kWithdrawn;
  std::uint8_t claim_mask = 0;              // Bit i: the sender claims the group's address i.
  std::uint8_t side : 4 = 0;                // The index of the sender's Side.
  std::uint8_t has_undecided_loss : 2 = 0;  // These two are LinkProber's, on this side.
  std::uint8_t uses_ip_probes : 2 = 0;
  RouterVerdict router_verdict = RouterVerdict::kUnknown;          // On this side.
  std::array<std::uint32_t, kGroupSize> steering_packet_counts{};  // By address. See Segment.
  std::uint32_t spread_hash = 0;  // With SteeringMode::kSpread, of the group's addresses. Otherwise 0.
  NeighbourEntry neighbour;
  std::uint64_t session_id = 0;  // Of the sender's process. See ReplayFilter.
  // By node: the sender's sequence number, and the last one that it has received from each other node.
  std::array<std::uint64_t, kGroupSize> sequences{};
  Epoch primary_epoch = 0;
  MonotonicNs timeout_ns = 0;
  PathReport report;
  std::array<PathMeasurement, kGroupSize> peer_paths;  // By node, on this side. See LinkProber.
  MessageTags tags{};  // Authenticates the other fields and the frame's source address.
};
static_assert(std::has_unique_object_representations_v<SegmentHeartbeat>);

ControlFrame build_segment_heartbeat(port::EthernetHeader header, SegmentHeartbeat heartbeat,
                                     const peer::KeyRing& key);
// Empty unless `frame` is an authentic heartbeat of this group with every field in range.
std::optional<SegmentHeartbeat> parse_segment_heartbeat(const port::EthernetFrame& frame,
                                                        std::uint8_t group_id, const peer::KeyRing& key);

// A probe of a PathMeter, or its answer. See ip_probe.h.
struct PathProbe {
  ProbeHeader header{};
  // Of a kPathAnswer: the sender's part. See PathMeter::handle_answer(). A kRouterProbe has a ProbeTag here
  // and in header.node.
  std::uint32_t host_fault_count = 0;
  std::uint64_t sequence = 0;
  MessageTags tags{};  // As in a SegmentHeartbeat. A kRouterProbe has only its random sequence number.
};
static_assert(std::has_unique_object_representations_v<PathProbe>);

PathProbe sign_peer_probe(PathProbe probe, const port::MacAddress& source, const peer::KeyRing& key);
// Whether it is a kPathProbe or a kPathAnswer of this group from `source`.
bool is_authentic_peer_probe(const PathProbe& probe, const port::MacAddress& source, std::uint8_t group_id,
                             const peer::KeyRing& key);

using VlanMask = std::bitset<port::kMaxVlanCount>;  // By index in XdpSettings::vlans.

// A probe of a VlanProber, or its answer. Padding may follow it.
struct VlanProbe {
  ProbeHeader header{};
  std::uint32_t settings_hash = 0;  // Of the sender's side and VLANs.
  std::uint64_t round = 0;
  VlanMask working_mask;  // The sender's.
  MessageTags tags{};     // As in a SegmentHeartbeat.
};
static_assert(std::has_unique_object_representations_v<VlanProbe>);

ControlFrame build_vlan_probe(port::EthernetHeader header, VlanProbe probe, const peer::KeyRing& key);
// Empty unless `frame` is an authentic kVlanProbe or kVlanAnswer of this group.
std::optional<VlanProbe> parse_vlan_probe(const port::EthernetFrame& frame, std::uint8_t group_id,
                                          const peer::KeyRing& key);

// See NeighbourSharer.
struct NeighbourList {
  ProbeHeader header{};
  std::uint32_t count = 0;
  std::array<port::NextHop, 4> hops{};
  std::array<port::MacAddress, 4> macs{};
  MessageTags tags{};  // As in a SegmentHeartbeat.
};
static_assert(std::has_unique_object_representations_v<NeighbourList>);

ControlFrame build_neighbour_list(port::EthernetHeader header, const NeighbourList& list,
                                  const peer::KeyRing& key);
// Empty unless `frame` is an authentic list of this group.
std::optional<NeighbourList> parse_neighbour_list(const port::EthernetFrame& frame, std::uint8_t group_id,
                                                  const peer::KeyRing& key);

struct FenceReply {
  std::uint32_t token = 0;
  Epoch epoch = 0;
  MonotonicNs request_ns = 0;  // When the request was sent.
  bool fences_virtual_macs = false;
};

// Only the switch sees a request, so no other host can forge a reply with its nonce.
ControlFrame build_fence_request(const port::MacAddress& source, std::uint8_t group_id,
                                 const std::array<Ipv4Address, 2>& group_addresses, Epoch primary_epoch,
                                 std::uint64_t nonce, MonotonicNs now_ns);
std::optional<FenceReply> parse_fence_reply(const port::EthernetFrame& frame, std::uint8_t group_id,
                                            std::uint64_t nonce);

}  // namespace ftnat::attach

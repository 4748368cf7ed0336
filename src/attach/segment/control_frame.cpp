#include "attach/segment/control_frame.h"

#include <arpa/inet.h>
#include <netinet/if_ether.h>
#include <sodium.h>

#include <algorithm>

#include "base/errors.h"

namespace ftnat::attach {
namespace {

// A node counts its epochs on from the fence's. This leaves it room.
constexpr Epoch kMaxProbeEpoch{UINT32_MAX};

arphdr make_arp_header(bool is_request) {
  return {htons(ARPHRD_ETHER), htons(ETHERTYPE_IP), sizeof(port::MacAddress), sizeof(Ipv4Address),
          htons(is_request ? ARPOP_REQUEST : ARPOP_REPLY)};
}

Ipv4Address load_address(const std::uint8_t* data) { return {ntohl(load_unaligned<std::uint32_t>(data))}; }

template <class Value>
std::uint8_t* append_value(std::uint8_t* output, const Value& value) {
  return std::ranges::copy(get_object_bytes(value), output).out;
}

template <class Probe>
std::optional<Probe> parse_probe(const port::EthernetFrame& frame, std::uint8_t operation,
                                 std::uint8_t group_id) {
  if (frame.header.ether_type != kEtherTypeProbe || frame.payload.size() < sizeof(Probe)) return std::nullopt;
  const auto probe = load_unaligned<Probe>(frame.payload.data());
  const ProbeHeader& header = probe.header;
  if (header.version != kProbeVersion || header.operation != operation || header.group_id != group_id)
    return std::nullopt;
  return probe;
}

// The filter returns the bytes after the probe unchanged.
struct FenceMessage : FenceProbe {
  std::uint64_t nonce;
  MonotonicNs request_ns;
};

template <class Message>
MessageTags compute_message_tags(const port::MacAddress& source, Message message, const peer::KeyRing& ring) {
  static constexpr std::uint8_t kPurpose[crypto_generichash_blake2b_PERSONALBYTES] = "ftnat segment";
  message.tags = {};
  std::memcpy(message.tags.data(), source.data(), source.size());
  MessageTags tags{};
  for (std::size_t index = 0; index < ring.keys.size(); ++index) {
    const auto& key = ring.keys[index].bytes;
    std::array<std::uint8_t, crypto_generichash_blake2b_BYTES_MIN> hash{};
    crypto_generichash_blake2b_salt_personal(hash.data(), hash.size(), get_object_bytes(message).data(),
                                             sizeof message, key.data(), key.size(), nullptr, kPurpose);
    tags.at(index) = load_unaligned<std::uint64_t>(hash.data());
  }
  return tags;
}

template <class Message>
bool has_authentic_tag(const port::MacAddress& source, const Message& message, const peer::KeyRing& ring) {
  const MessageTags tags = compute_message_tags(source, message, ring);
  const auto own_tags = std::span(tags).first(ring.keys.size());
  return std::ranges::find_first_of(own_tags, message.tags) != own_tags.end();
}

template <class Message>
ControlFrame build_tagged_frame(port::EthernetHeader header, Message message, const peer::KeyRing& key) {
  header.ether_type = kEtherTypeProbe;
  message.tags = compute_message_tags(header.source, message, key);
  return build_control_frame(header, get_object_bytes(message));
}

}  // namespace

ControlFrame build_control_frame(const port::EthernetHeader& header, Bytes payload) {
  ControlFrame frame{};
  FTNAT_ASSERT(port::kMaxEthernetHeaderBytes + payload.size() <= frame.size());
  std::uint8_t* output = append_value(append_value(frame.data(), header.destination), header.source);
  for (const std::uint32_t tag : header.tags) {
    if (tag != 0) output = append_value(output, htonl(tag));
  }
  std::ranges::copy(payload, append_value(output, htons(header.ether_type)));
  return frame;
}

std::optional<ArpPacket> parse_arp(const port::EthernetFrame& frame) {
  if (frame.header.ether_type != ETHERTYPE_ARP || frame.payload.size() < sizeof(ether_arp)) return {};
  const auto fields = load_unaligned<ether_arp>(frame.payload.data());
  const bool is_request = fields.arp_op == htons(ARPOP_REQUEST);
  if (!std::ranges::equal(get_object_bytes(fields.ea_hdr), get_object_bytes(make_arp_header(is_request)))) {
    return std::nullopt;
  }
  return ArpPacket{is_request, std::to_array(fields.arp_sha), load_address(fields.arp_spa),
                   std::to_array(fields.arp_tha), load_address(fields.arp_tpa)};
}

ControlFrame build_arp_frame(port::EthernetHeader header, const ArpPacket& packet) {
  std::array<std::uint8_t, sizeof(ether_arp)> payload{};
  std::uint8_t* output = append_value(payload.data(), make_arp_header(packet.is_request));
  output = append_value(append_value(output, packet.sender_mac), htonl(packet.sender_address.value));
  append_value(append_value(output, packet.target_mac), htonl(packet.target_address.value));
  header.ether_type = ETHERTYPE_ARP;
  return build_control_frame(header, payload);
}

ControlFrame build_segment_heartbeat(port::EthernetHeader header, SegmentHeartbeat heartbeat,
                                     const peer::KeyRing& key) {
  return build_tagged_frame(header, heartbeat, key);
}

std::optional<SegmentHeartbeat> parse_segment_heartbeat(const port::EthernetFrame& frame,
                                                        std::uint8_t group_id, const peer::KeyRing& key) {
  constexpr MonotonicNs kMaxTimeoutNs = 3600 * kSecondNs;
  const auto heartbeat = parse_probe<SegmentHeartbeat>(frame, kSegmentHeartbeat, group_id);
  const bool is_valid = heartbeat && heartbeat->header.node < kGroupSize &&
                        heartbeat->health <= Health::kHealthy && heartbeat->primary_epoch <= kMaxProbeEpoch &&
                        heartbeat->timeout_ns >= 0 && heartbeat->timeout_ns <= kMaxTimeoutNs &&
                        has_authentic_tag(frame.header.source, *heartbeat, key);
  return is_valid ? heartbeat : std::nullopt;
}

PathProbe sign_peer_probe(PathProbe probe, const port::MacAddress& source, const peer::KeyRing& key) {
  probe.tags = compute_message_tags(source, probe, key);
  return probe;
}

bool is_authentic_peer_probe(const PathProbe& probe, const port::MacAddress& source, std::uint8_t group_id,
                             const peer::KeyRing& key) {
  const ProbeHeader& header = probe.header;
  return header.version == kProbeVersion &&
         (header.operation == kPathProbe || header.operation == kPathAnswer) && header.group_id == group_id &&
         header.node < kGroupSize && has_authentic_tag(source, probe, key);
}

ControlFrame build_vlan_probe(port::EthernetHeader header, VlanProbe probe, const peer::KeyRing& key) {
  return build_tagged_frame(header, probe, key);
}

std::optional<VlanProbe> parse_vlan_probe(const port::EthernetFrame& frame, std::uint8_t group_id,
                                          const peer::KeyRing& key) {
  std::optional<VlanProbe> probe = parse_probe<VlanProbe>(frame, kVlanProbe, group_id);
  if (!probe) probe = parse_probe<VlanProbe>(frame, kVlanAnswer, group_id);
  const bool is_valid =
      probe && probe->header.node < kGroupSize && has_authentic_tag(frame.header.source, *probe, key);
  return is_valid ? probe : std::nullopt;
}

ControlFrame build_neighbour_list(port::EthernetHeader header, const NeighbourList& list,
                                  const peer::KeyRing& key) {
  return build_tagged_frame(header, list, key);
}

std::optional<NeighbourList> parse_neighbour_list(const port::EthernetFrame& frame, std::uint8_t group_id,
                                                  const peer::KeyRing& key) {
  const auto list = parse_probe<NeighbourList>(frame, kNeighbourList, group_id);
  const bool is_valid =
      list && list->count <= list->hops.size() && has_authentic_tag(frame.header.source, *list, key);
  return is_valid ? list : std::nullopt;
}

ControlFrame build_fence_request(const port::MacAddress& source, std::uint8_t group_id,
                                 const std::array<Ipv4Address, 2>& group_addresses, Epoch primary_epoch,
                                 std::uint64_t nonce, MonotonicNs now_ns) {
  const FenceMessage probe{{{kProbeVersion, kFenceRequest, group_id},
                            0,
                            htobe64(primary_epoch.get_value()),
                            {htonl(group_addresses[0].value), htonl(group_addresses[1].value)}},
                           nonce,
                           now_ns};
  return build_control_frame({port::kNearestBridgeMac, source, {}, kEtherTypeProbe}, get_object_bytes(probe));
}

std::optional<FenceReply> parse_fence_reply(const port::EthernetFrame& frame, std::uint8_t group_id,
                                            std::uint64_t nonce) {
  const auto probe = parse_probe<FenceMessage>(frame, kFenceReply, group_id);
  if (!probe || probe->nonce != nonce) return std::nullopt;
  const FenceReply reply{ntohl(probe->token), Epoch{be64toh(probe->epoch)}, probe->request_ns,
                         probe->header.node == kFencesVirtualMacs};
  return reply.epoch <= kMaxProbeEpoch ? std::optional(reply) : std::nullopt;
}

}  // namespace ftnat::attach

#include "port/xdp/ethernet.h"

#include <arpa/inet.h>
#include <netinet/if_ether.h>

#include <algorithm>
#include <bit>

#include "base/errors.h"
#include "port/xdp/wire_format.h"

namespace ftnat::port {
namespace {

constexpr std::size_t kEtherTypeOffset = 12;
constexpr std::size_t kVlanTagBytes = 4;
constexpr std::uint32_t kVlanIdMask = 0x0FFF;
constexpr std::uint32_t kVlanPriorityMask = 0xF000;

arphdr make_arp_header(bool is_request) {
  return {htons(ARPHRD_ETHER), htons(ETHERTYPE_IP), sizeof(MacAddress), sizeof(Ipv4Address),
          htons(is_request ? ARPOP_REQUEST : ARPOP_REPLY)};
}

Ipv4Address load_address(const std::uint8_t* data) { return {ntohl(load_unaligned<std::uint32_t>(data))}; }

template <class Value>
std::uint8_t* append_value(std::uint8_t* output, const Value& value) {
  return std::ranges::copy(get_object_bytes(value), output).out;
}

}  // namespace

MacAddress make_epoch_mac(std::uint8_t group_id, Epoch epoch) {
  FTNAT_ASSERT(epoch <= kMaxMacEpoch);
  return std::bit_cast<MacAddress>(EpochMac{kEpochMacMarker, group_id, htonl(epoch)});
}

std::optional<Epoch> parse_epoch_mac(std::uint8_t group_id, const MacAddress& mac) {
  const auto fields = std::bit_cast<EpochMac>(mac);
  if (fields.marker != kEpochMacMarker || fields.group_id != group_id) return std::nullopt;
  return ntohl(fields.epoch);
}

std::optional<EthernetFrame> parse_ethernet(Bytes frame, std::uint32_t stripped_tag) {
  EthernetHeader header;
  std::size_t tag_count = 0;
  const auto add_tag = [&](std::uint32_t tag) {
    if ((tag & kVlanIdMask) != 0) header.tags[tag_count++] = tag & ~kVlanPriorityMask;
  };
  add_tag(stripped_tag);
  for (std::size_t offset = kEtherTypeOffset; offset + kVlanTagBytes <= frame.size();
       offset += kVlanTagBytes) {
    const std::uint32_t word = ntohl(load_unaligned<std::uint32_t>(&frame[offset]));
    header.ether_type = word >> 16;
    if (header.ether_type != kEtherTypeVlan && header.ether_type != kEtherTypeServiceVlan) {
      header.destination = load_unaligned<MacAddress>(frame.data());
      header.source = load_unaligned<MacAddress>(frame.data() + sizeof(MacAddress));
      return EthernetFrame{header, frame.subspan(offset + sizeof header.ether_type)};
    }
    if (tag_count == header.tags.size()) break;
    add_tag(word);
  }
  return std::nullopt;
}

ControlFrame build_control_frame(const EthernetHeader& header, Bytes payload) {
  ControlFrame frame{};
  FTNAT_ASSERT(kMaxEthernetHeaderBytes + payload.size() <= frame.size());
  std::uint8_t* output = append_value(append_value(frame.data(), header.destination), header.source);
  for (const std::uint32_t tag : header.tags) {
    if (tag != 0) output = append_value(output, htonl(tag));
  }
  std::ranges::copy(payload, append_value(output, htons(header.ether_type)));
  return frame;
}

std::optional<ArpPacket> parse_arp(const EthernetFrame& frame) {
  if (frame.header.ether_type != ETHERTYPE_ARP || frame.payload.size() < sizeof(ether_arp)) return {};
  const auto fields = load_unaligned<ether_arp>(frame.payload.data());
  const bool is_request = fields.arp_op == htons(ARPOP_REQUEST);
  if (!std::ranges::equal(get_object_bytes(fields.ea_hdr), get_object_bytes(make_arp_header(is_request)))) {
    return std::nullopt;
  }
  return ArpPacket{is_request, std::to_array(fields.arp_sha), load_address(fields.arp_spa),
                   std::to_array(fields.arp_tha), load_address(fields.arp_tpa)};
}

ControlFrame build_arp_frame(EthernetHeader header, const ArpPacket& packet) {
  std::array<std::uint8_t, sizeof(ether_arp)> payload{};
  std::uint8_t* output = append_value(payload.data(), make_arp_header(packet.is_request));
  output = append_value(append_value(output, packet.sender_mac), htonl(packet.sender_address.value));
  append_value(append_value(output, packet.target_mac), htonl(packet.target_address.value));
  header.ether_type = ETHERTYPE_ARP;
  return build_control_frame(header, payload);
}

}  // namespace ftnat::port

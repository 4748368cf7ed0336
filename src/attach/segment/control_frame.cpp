#include "attach/segment/control_frame.h"

#include <arpa/inet.h>
#include <netinet/if_ether.h>

#include <algorithm>

#include "base/errors.h"

namespace ftnat::attach {
namespace {

arphdr make_arp_header(bool is_request) {
  return {htons(ARPHRD_ETHER), htons(ETHERTYPE_IP), sizeof(port::MacAddress), sizeof(Ipv4Address),
          htons(is_request ? ARPOP_REQUEST : ARPOP_REPLY)};
}

Ipv4Address load_address(const std::uint8_t* data) { return {ntohl(load_unaligned<std::uint32_t>(data))}; }

template <class Value>
std::uint8_t* append_value(std::uint8_t* output, const Value& value) {
  return std::ranges::copy(get_object_bytes(value), output).out;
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

}  // namespace ftnat::attach

// Path probes inside IPv4 packets, so that they meet the same filters and queues as the traffic.
//
// The packet's source and destination are the group's address. Its TTL shows that it has passed at most one
// router.
#pragma once

#include <netinet/if_ether.h>
#include <netinet/ip.h>

#include "attach/segment/control_frame.h"
#include "packet/checksum.h"

namespace ftnat::attach {

// `frame` has a PathProbe. The caller pads the result's payload to packet_bytes.
inline ControlFrame encapsulate_probe(const ControlFrame& frame, Ipv4Address address,
                                      std::size_t packet_bytes) {
  auto [header, probe] = port::parse_ethernet(frame).value();
  std::array<std::uint8_t, sizeof(iphdr) + sizeof(PathProbe)> packet{};
  const iphdr ip{.ihl = 5,
                 .version = 4,
                 .tot_len = htons(std::max(packet_bytes, packet.size())),
                 .frag_off = htons(IP_DF),
                 .ttl = kProbeTtl,
                 .protocol = kIpProtocolProbe,
                 .saddr = htonl(address.value),
                 .daddr = htonl(address.value)};
  std::ranges::copy(probe.first(sizeof(PathProbe)),
                    std::ranges::copy(get_object_bytes(ip), packet.data()).out);
  packet::fill_checksum({packet.data(), sizeof ip}, offsetof(iphdr, check));
  header.ether_type = ETHERTYPE_IP;
  return build_control_frame(header, packet);
}

// For a frame of FrameClass::kProbes. Returns it unchanged unless it is an IPv4 packet.
inline port::EthernetFrame decapsulate_probe(port::EthernetFrame frame) {
  if (frame.header.ether_type != ETHERTYPE_IP || frame.payload.size() < sizeof(iphdr)) return frame;
  frame.header.ether_type = kEtherTypeProbe;
  return {frame.header, frame.payload.subspan(sizeof(iphdr))};
}

}  // namespace ftnat::attach

#include "attach/segment/ip_probe.h"

#include <netinet/if_ether.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>

#include "packet/checksum.h"

namespace ftnat::attach {

void send_ip_probe(PaddedFrameSender& sender, const port::MacAddress& next_hop, Ipv4Address source,
                   Ipv4Address destination, const PathProbe& probe, std::size_t packet_bytes) {
  port::EthernetHeader header = sender.create_header(next_hop);
  header.ether_type = ETHERTYPE_IP;
  std::array<std::uint8_t, sizeof(iphdr) + sizeof(icmphdr) + sizeof probe> packet{};
  packet_bytes = std::clamp(packet_bytes, packet.size(), sender.get_max_payload_bytes());
  const bool is_echo_request = source != destination;
  const iphdr ip{.ihl = 5,
                 .version = 4,
                 .tot_len = htons(packet_bytes),
                 .frag_off = htons(IP_DF),
                 .ttl = kProbeTtl,
                 .protocol = static_cast<std::uint8_t>(is_echo_request ? +IPPROTO_ICMP : +kIpProtocolProbe),
                 .saddr = htonl(source.value),
                 .daddr = htonl(destination.value)};
  packet::store_unaligned(packet.data(), ip);
  packet::fill_checksum(MutableBytes(packet).first(sizeof ip), offsetof(iphdr, check));
  const MutableBytes payload = MutableBytes(packet).subspan(sizeof ip);
  packet::store_unaligned(&payload[is_echo_request ? sizeof(icmphdr) : 0], probe);
  if (is_echo_request) {
    payload[offsetof(icmphdr, type)] = ICMP_ECHO;
    std::ranges::copy(std::span(header.source).last<4>(), &payload[offsetof(icmphdr, un)]);
    packet::fill_checksum(payload, offsetof(icmphdr, checksum));  // The padding adds nothing.
  }
  sender.send_frame(build_control_frame(header, packet), packet_bytes);
}

std::optional<PathProbe> parse_ip_probe(const port::EthernetFrame& frame) {
  if (frame.header.ether_type != ETHERTYPE_IP ||
      frame.payload.size() < sizeof(iphdr) + sizeof(icmphdr) + sizeof(PathProbe))
    return std::nullopt;
  const std::uint8_t protocol = load_unaligned<iphdr>(frame.payload.data()).protocol;
  const Bytes payload = frame.payload.subspan(sizeof(iphdr));
  if (protocol == kIpProtocolProbe) return load_unaligned<PathProbe>(payload.data());
  if (protocol != IPPROTO_ICMP || payload[offsetof(icmphdr, type)] != ICMP_ECHOREPLY) return std::nullopt;
  return load_unaligned<PathProbe>(&payload[sizeof(icmphdr)]);
}

}  // namespace ftnat::attach

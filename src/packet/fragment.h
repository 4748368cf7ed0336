// Fragmentation of IPv4 (RFC 791, section 3.2) and IPv6 (RFC 8200, section 4.5).
#pragma once

#include "packet/ipv6_parse.h"

namespace ftnat::packet {

// The bytes of its datagram's payload that a fragment carries.
struct FragmentRange {
  std::uint16_t begin = 0;
  std::uint16_t end = 0;
  bool is_last = false;
};

inline bool is_fragmented(const Frame& frame, const Packet& packet) {
  return is_ipv6(frame, packet)
             ? packet.kind == PacketKind::kFirstFragment || packet.kind == PacketKind::kLaterFragment
             : is_ip_fragment(frame.data + packet.ip_offset);
}

FragmentRange get_fragment_range(const Frame& frame, const Packet& packet);

// What all fragments of a datagram have in common. The identification is the key's local port, and
// the upper half of an IPv6 identification its remote port.
inline FlowKey get_datagram_key(const Frame& frame, const Packet& packet) {
  FlowKey key = packet.flow.key;
  const std::uint32_t identification =
      is_ipv6(frame, packet) ? get_header_chain(frame, packet).identification
                             : load_be16(frame.data + packet.ip_offset + kIpIdentificationOffset);
  key.local_port = identification;
  key.remote_port = identification >> 16;
  return key;
}

// A fragment's share of the sum that the transport checksum covers. The first fragment's includes the
// pseudo-header, and is empty for UDP without a checksum. A valid datagram's shares fold to 0xFFFF.
std::optional<std::uint16_t> sum_fragment(const Frame& frame, const Packet& packet);

// Whether the IP and the TCP checksum of an unfragmented segment are correct.
bool has_valid_tcp_checksums(const Frame& frame, const Packet& packet);

// Tells the datagrams of one flow apart, by fields that every ICMP error quotes.
struct DatagramLabel {
  std::uint16_t identification = 0;
  // UDP's length, or the low half of the sequence number of TCP or ICMP. Translation does not change it.
  std::uint16_t fingerprint = 0;
};

// `ip` is the header of a whole datagram or a first fragment, followed by at least 8 bytes. Of an IPv6
// identification, the label has the lower half.
DatagramLabel read_datagram_label(const std::uint8_t* ip);

// Writes the fragment of `frame` that starts payload_offset bytes into its IP payload into `fragment`, whose
// length is its capacity, and sets its length and side. `frame` may itself be a fragment. Returns the offset
// of the next fragment. `mtu` and the capacity must leave room for the headers and 8 bytes. An IPv6
// `frame` must have a Fragment header.
std::size_t build_fragment(const Frame& frame, const Packet& packet, std::size_t payload_offset,
                           std::size_t mtu, Frame& fragment);

}  // namespace ftnat::packet

// Stateless translation between IPv6 and IPv4 (RFC 7915), in place. The payload stays where it is, and
// frame.data moves: forward on the way to IPv4, and back by up to kFrameHeadroomBytes on the way to IPv6.
//
// An IPv4 address, the *stand-in*, represents the host while the packet is IPv4, so that the IPv4 code does
// everything else: ports, the TTL, the MSS and both legs of a hairpin.
//   Outbound: translate_to_ipv4(), then the IPv4 rewrite from the stand-in to the external endpoint.
//   Inbound:  check_ipv6_translation(), the IPv4 rewrite to the stand-in, then translate_to_ipv6().
// rewrite_outbound_ipv6() and rewrite_inbound_ipv6() do both steps for a steady packet.
//
// Checksums are updated incrementally, so a wrong one stays wrong.
#pragma once

#include "base/hash.h"
#include "packet/ipv6_parse.h"
#include "packet/rewrite.h"

namespace ftnat::packet {

struct Nat64Parameters {
  Ipv6Prefix prefix;
  std::uint16_t ipv4_mtu = 1500;
  std::uint16_t ipv6_mtu = 1500;
  std::uint16_t lowest_ipv6_mtu = kMinIpv6Mtu;  // For packets without DF. At most ipv6_mtu.
};

// RFC 7915, section 5.1: a longer IPv4 packet has DF, unless it is a fragment.
constexpr std::size_t kMaxFragmentableIpv4Bytes = kMinIpv6Mtu - kIpv6ExtraHeaderBytes;

// These two describe an IPv6 packet after translate_to_ipv4(). The length of an ICMP error is an upper bound.
inline std::size_t get_ipv4_length(const Packet& packet) {
  return kIpHeaderBytes + packet.get_transport_length();
}
bool has_ipv4_dont_fragment(const Frame& frame, const Packet& packet);

// Makes the IPv6 packet an IPv4 packet from stand_in, and updates `packet` as if parse_packet() had read it.
// An ICMPv6 error must have passed parse_icmpv6_error(). `identification` is for a packet that is no
// fragment. A fragment keeps the low 16 bits of its own.
void translate_to_ipv4(Frame& frame, Packet& packet, const Nat64Parameters& parameters, Ipv4Address stand_in,
                       std::uint16_t identification);

// Why an IPv4 packet cannot become IPv6, or kNone. For kTooBig, report get_inbound_ipv4_mtu() to its sender.
// An ICMP error must have passed parse_icmp_error().
DropReason check_ipv6_translation(const Frame& frame, const Packet& packet,
                                  const Nat64Parameters& parameters);
std::uint16_t get_inbound_ipv4_mtu(const Frame& frame, const Packet& packet,
                                   const Nat64Parameters& parameters);

// Makes an IPv4 packet that passed check_ipv6_translation() an IPv6 packet to `host`, and updates the offsets
// and ip_length of `packet`. Returns the packet's MTU. If ip_length exceeds that, build_fragment() must split
// the packet, which then has a Fragment header.
std::uint16_t translate_to_ipv6(Frame& frame, Packet& packet, const Nat64Parameters& parameters,
                                Ipv6Address host);

// These two are for a kFlow packet whose TTL is above 1. They tell whether it needs no more than the matching
// rewrite below. Like all functions here, that leaves frame.side and the MSS alone.
[[gnu::always_inline]] inline bool is_plain_outbound_ipv6(const Packet& packet,
                                                          const Nat64Parameters& parameters) {
  return (packet.transport_offset - packet.ip_offset == kIpv6HeaderBytes) &
         (packet.flow.key.protocol != Protocol::kIcmp) & (get_ipv4_length(packet) <= parameters.ipv4_mtu);
}
[[gnu::always_inline]] inline bool is_plain_inbound_ipv6(const Frame& frame, const Packet& packet,
                                                         const Nat64Parameters& parameters) {
  const bool has_dont_fragment =
      load_be16(frame.data + packet.ip_offset + kIpFragmentOffset) & kIpDontFragment;
  const Protocol protocol = packet.flow.key.protocol;
  const bool has_checksum =
      (load_unaligned<std::uint16_t>(frame.data + packet.transport_offset + kUdpChecksumOffset) != 0) |
      (protocol == Protocol::kTcp);
  std::uint64_t header_sum = 0;
#pragma GCC unroll 5
  for (std::size_t offset = 0; offset < kIpHeaderBytes; offset += 4)
    header_sum += load_unaligned<std::uint32_t>(frame.data + packet.ip_offset + offset);
  return (packet.transport_offset - packet.ip_offset == kIpHeaderBytes) & (protocol != Protocol::kIcmp) &
         (fold_sum(header_sum) == 0xFFFF) & has_checksum &
         (packet.ip_length + kIpv6ExtraHeaderBytes <=
          (has_dont_fragment ? parameters.ipv6_mtu : parameters.lowest_ipv6_mtu));
}

// For a lookup by the IPv4 rules. `ip` has an IPv6 header and at least kUdpHeaderBytes more, and ends with
// its frame. If the packet is TCP or UDP for nat64_prefix without extension headers, this writes the
// EtherType before proxy_ip and kMinCommonBytes from there: those of an IPv4 packet from stand_in, without
// right checksums. It then returns that packet's length, and otherwise 0. The transport header is not
// checked.
[[gnu::always_inline]] inline std::size_t build_ipv4_proxy(Bytes ip, const Ipv6Prefix& nat64_prefix,
                                                           Ipv4Address stand_in, std::uint8_t* proxy_ip) {
  const std::uint8_t protocol = ip[kIpv6NextHeaderOffset];
  const std::uint8_t* const transport = &ip[kIpv6HeaderBytes];
  const std::uint32_t transport_length = load_be16(&ip[kIpv6PayloadLengthOffset]);
  const auto remote = extract_ipv4_address(nat64_prefix, load_ipv6_address(&ip[kIpv6DestinationOffset]));
  if (!remote || !parse_detail::is_common_ipv6_header(ip, kUdpHeaderBytes) ||
      parse_detail::lacks_udp_checksum(protocol, transport)) [[unlikely]]
    return 0;
  const std::uint32_t length = kIpHeaderBytes + transport_length;
  store_be16(proxy_ip - 2, kEtherTypeIpv4);
  store_unaligned(proxy_ip, std::uint64_t{__builtin_bswap32(0x4500U << 16 | length)});
  store_unaligned(proxy_ip + kIpTtlOffset, std::uint32_t{ip[kIpv6HopLimitOffset]} | protocol << 8);
  store_be32(proxy_ip + kIpSourceOffset, stand_in.value);
  store_be32(proxy_ip + kIpDestinationOffset, remote->value);
  std::memcpy(proxy_ip + kIpHeaderBytes, transport, kUdpHeaderBytes);
  // A shorter packet is UDP or malformed, so the rest has no meaning.
  const bool is_long = ip.size() >= kIpv6HeaderBytes + kTcpHeaderBytes;
  std::memcpy(proxy_ip + kIpHeaderBytes + kUdpHeaderBytes, is_long ? transport + kUdpHeaderBytes : ip.data(),
              kTcpHeaderBytes - kUdpHeaderBytes);
  return length;
}

namespace nat64_detail {

struct Ipv4Header {
  std::uint8_t type_of_service = 0;
  std::uint16_t total_length = 0;
  std::uint16_t identification = 0;
  std::uint16_t fragment_field = 0;
  std::uint8_t ttl = 0;
  Protocol protocol = Protocol::kNone;
  Ipv4Address source;
  Ipv4Address destination;
};

// Returns what the addresses add to a transport checksum.
[[gnu::always_inline]] inline ChecksumDelta store_ipv4_header(std::uint8_t* ip, const Ipv4Header& header) {
  const std::uint32_t first =
      __builtin_bswap32((0x4500U | header.type_of_service) << 16 | header.total_length);
  const std::uint32_t second =
      __builtin_bswap32(std::uint32_t{header.identification} << 16 | header.fragment_field);
  const std::uint32_t third = header.ttl | static_cast<std::uint32_t>(header.protocol) << 8;
  const std::uint32_t source = __builtin_bswap32(header.source.value);
  const std::uint32_t destination = __builtin_bswap32(header.destination.value);
  const ChecksumDelta address_sum = std::uint64_t{source} + destination;
  const std::uint32_t checksum = fold_sum(address_sum + first + second + third) ^ 0xFFFFU;
  store_unaligned(ip, first | std::uint64_t{second} << 32);
  store_unaligned(ip + kIpTtlOffset, third | checksum << 16);
  store_unaligned(ip + kIpSourceOffset, source | std::uint64_t{destination} << 32);
  return address_sum;
}

// The delta that removes `sum`, which is below 2^40, from a checksum. The constant is a multiple of 0xFFFF.
inline ChecksumDelta negate_sum(ChecksumDelta sum) { return 0xFFFF'FFFF'FFFFULL - sum; }

// Moves the link header, which has ip_offset bytes, by shift_bytes, and sets its EtherType.
[[gnu::always_inline]] inline void move_link_header(Frame& frame, std::size_t ip_offset, int shift_bytes,
                                                    std::uint16_t ether_type) {
  std::uint8_t* const target = frame.data + shift_bytes;
  if (ip_offset == kEthernetHeaderBytes) [[likely]] {
    // The addresses as two words, since the compiler copies an array through the stack.
    const auto last_word = load_unaligned<std::uint32_t>(frame.data + 8);
    store_unaligned(target, load_unaligned<std::uint64_t>(frame.data));
    store_unaligned(target + 8, last_word);
  } else {
    std::memmove(target, frame.data, ip_offset);
  }
  store_be16(target + ip_offset - 2, ether_type);
  frame.data = target;
}

}  // namespace nat64_detail

// These two also decrement the TTL. They do not update `packet`.
[[gnu::always_inline]] inline void rewrite_outbound_ipv6(Frame& frame, const Packet& packet,
                                                         Endpoint external, std::uint16_t identification) {
  const std::uint8_t* ip = frame.data + packet.ip_offset;
  std::uint8_t* transport = frame.data + packet.transport_offset;
  const FlowKey& key = packet.flow.key;
  const std::uint16_t length = packet.ip_length - kIpv6ExtraHeaderBytes;
  const ChecksumDelta removed = nat64_detail::negate_sum(sum_ipv6_addresses(ip));
  const ChecksumDelta added = nat64_detail::store_ipv4_header(
      transport - kIpHeaderBytes,
      {get_traffic_class(ip), length, identification,
       static_cast<std::uint16_t>(length > kMaxFragmentableIpv4Bytes ? kIpDontFragment : 0),
       static_cast<std::uint8_t>(packet.ttl - 1), key.protocol, external.address, key.remote_address});
  adjust_transport_checksum(transport, get_transport_layout(key.protocol), removed + added,
                            replace_be16(transport, external.port));
  nat64_detail::move_link_header(frame, packet.ip_offset, kIpv6ExtraHeaderBytes, kEtherTypeIpv4);
  frame.length = packet.ip_offset + length;
}

[[gnu::always_inline]] inline void rewrite_inbound_ipv6(Frame& frame, const Packet& packet,
                                                        const Ipv6Prefix& nat64_prefix, Ipv6Address host,
                                                        std::uint16_t host_port) {
  std::uint8_t* transport = frame.data + packet.transport_offset;
  const FlowKey& key = packet.flow.key;
  const std::uint8_t type_of_service = frame.data[packet.ip_offset + 1];
  const ChecksumDelta removed = nat64_detail::negate_sum(sum_ipv4_addresses(frame.data + packet.ip_offset));
  nat64_detail::move_link_header(frame, packet.ip_offset, -static_cast<int>(kIpv6ExtraHeaderBytes),
                                 kEtherTypeIpv6);
  frame.length = packet.ip_offset + packet.ip_length + kIpv6ExtraHeaderBytes;
  std::uint8_t* ip = transport - kIpv6HeaderBytes;
  store_ipv6_header(ip, {type_of_service, static_cast<std::uint16_t>(packet.ip_length - kIpHeaderBytes),
                         static_cast<std::uint8_t>(key.protocol), static_cast<std::uint8_t>(packet.ttl - 1),
                         embed_ipv4_address(nat64_prefix, key.remote_address), host});
  adjust_transport_checksum(transport, get_transport_layout(key.protocol), removed + sum_ipv6_addresses(ip),
                            replace_be16(transport + 2, host_port));
}

// IPv4 identifications for unfragmented IPv6 packets, which routers may fragment (RFC 7915, section 5.1).
// Each worker has one. It returns only values that equal partition_index modulo partition_count, so workers
// and nodes do not collide. Counters are selected by a keyed hash of the addresses (RFC 7739, section 5.3).
class IdentificationGenerator {
 public:
  IdentificationGenerator(std::uint64_t seed, std::uint32_t partition_index, std::uint32_t partition_count);

  std::uint16_t generate_identification(Ipv4Address source, Ipv4Address destination) {
    std::uint16_t& last = counters_[reduce_hash(hash_(source.value, destination.value), counters_.size())];
    const std::uint32_t next = last + partition_count_;
    return last = next > UINT16_MAX ? partition_index_ : next;
  }

 private:
  TableHash hash_;
  std::uint32_t partition_index_;
  std::uint32_t partition_count_;
  std::array<std::uint16_t, 1024> counters_{};
};

}  // namespace ftnat::packet

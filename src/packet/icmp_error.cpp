#include "packet/icmp_error.h"

#include <algorithm>

#include "packet/ipv6_parse.h"
#include "packet/rewrite.h"

namespace ftnat::packet {
namespace {

MutableBytes get_icmp_bytes(const Frame& frame, const Packet& packet) {
  return {frame.data + packet.transport_offset, packet.get_transport_length()};
}

}  // namespace

DropReason parse_icmp_error(const Frame& frame, const Packet& packet, FlowKey& key) {
  const Bytes icmp = get_icmp_bytes(frame, packet);
  const Bytes quote = icmp.subspan(kIcmpHeaderBytes);
  if (quote.size() < kIpHeaderBytes || !is_ipv4_header_start(quote[0])) return DropReason::kMalformed;
  const std::size_t header_length = get_ip_header_length(quote.data());
  if (quote.size() < header_length + kMinQuotedPayloadBytes) return DropReason::kMalformed;
  if (compute_checksum(icmp) != 0 || compute_checksum(quote.first(header_length)) != 0) {
    return DropReason::kIcmpBadChecksum;
  }
  if (load_be32(&quote[kIpSourceOffset]) != load_be32(frame.data + packet.ip_offset + kIpDestinationOffset)) {
    return DropReason::kMalformed;
  }
  if (load_be16(&quote[kIpFragmentOffset]) & kIpFragmentUnitsMask) return DropReason::kIcmpNoState;

  const std::uint8_t* transport = &quote[header_length];
  const bool is_outbound = frame.side == Side::kInside;
  parse_detail::store_key(key, quote.data(), load_be32(transport), get_opposite(frame.side));
  key.side = frame.side;
  if (key.protocol == Protocol::kTcp || key.protocol == Protocol::kUdp) return DropReason::kNone;
  key.local_port = key.remote_port = 0;
  if (key.protocol != Protocol::kIcmp)
    return key.protocol == Protocol::kNone ? DropReason::kIcmpNoState : DropReason::kNone;
  const IcmpRole role = get_icmp_role(transport[0]);
  if (role != IcmpRole::kRequest && role != IcmpRole::kReply) return DropReason::kIcmpNoState;
  const bool is_local_query = (role == IcmpRole::kReply) == is_outbound;
  (is_local_query ? key.local_port : key.remote_port) = load_be16(transport + kIcmpIdentifierOffset);
  return DropReason::kNone;
}

void rewrite_icmp_error(const Frame& frame, const Packet& packet, Side side, Endpoint translated) {
  std::uint8_t* ip = frame.data + packet.ip_offset;
  adjust_checksum(ip + kIpChecksumOffset, replace_address(ip, get_local_end(side), translated.address));

  const MutableBytes icmp = get_icmp_bytes(frame, packet);
  std::uint8_t* quoted_ip = &icmp[kIcmpHeaderBytes];
  const MutableBytes transport = icmp.subspan(kIcmpHeaderBytes + get_ip_header_length(quoted_ip));
  adjust_checksum(quoted_ip + kIpChecksumOffset,
                  replace_any_endpoint(quoted_ip, transport, get_local_end(get_opposite(side)), translated));
  fill_checksum(icmp, kIcmpChecksumOffset);
}

DatagramLabel read_quoted_label(const Frame& frame, const Packet& packet) {
  return read_datagram_label(&get_icmp_bytes(frame, packet)[kIcmpHeaderBytes]);
}

void replace_quoted_identification(const Frame& frame, const Packet& packet, std::uint16_t identification) {
  // The quoted header's sum stays the same, and so does the ICMP checksum.
  std::uint8_t* quoted_ip = &get_icmp_bytes(frame, packet)[kIcmpHeaderBytes];
  adjust_checksum(quoted_ip + kIpChecksumOffset,
                  replace_be16(quoted_ip + kIpIdentificationOffset, identification));
}

bool may_cause_icmp_error(const Frame& frame, const Packet& packet) {
  const bool is_link_multicast = frame.data[0] & 1;
  return packet.kind != PacketKind::kIcmpError && packet.kind != PacketKind::kLaterFragment &&
         !is_link_multicast && is_unicast(packet.flow.key.remote_address) &&
         (is_ipv6(frame, packet) ? is_routable_unicast(get_ipv6_source(frame, packet))
                                 : is_unicast(packet.flow.key.local_address));
}

MutableBytes start_link_reply(const Frame& frame, const Packet& packet, std::size_t ip_length, Frame& reply) {
  reply.length = packet.ip_offset + ip_length;
  reply.side = frame.side;
  std::copy_n(frame.data, packet.ip_offset, reply.data);
  std::swap_ranges(reply.data, reply.data + kMacAddressBytes, reply.data + kMacAddressBytes);
  return {reply.data + packet.ip_offset, ip_length};
}

MutableBytes start_reply(const Frame& frame, const Packet& packet, Protocol protocol,
                         std::size_t payload_bytes, Ipv4Address source, Frame& reply) {
  const std::uint8_t* received_ip = frame.data + packet.ip_offset;
  const MutableBytes ip = start_link_reply(frame, packet, kIpHeaderBytes + payload_bytes, reply);
  std::fill_n(ip.data(), kIpHeaderBytes, 0);
  ip[0] = 0x45;
  ip[1] = received_ip[1] & kDiffservMask;  // RFC 5508 section 7.7.
  store_be16(&ip[kIpLengthOffset], ip.size());
  store_be16(&ip[kIpFragmentOffset], kIpDontFragment);  // So the identification may be 0 (RFC 6864).
  ip[kIpTtlOffset] = kInitialTtl;
  ip[kIpProtocolOffset] = static_cast<std::uint8_t>(protocol);
  store_be32(&ip[kIpSourceOffset], source.value);
  store_be32(&ip[kIpDestinationOffset], load_be32(received_ip + kIpSourceOffset));
  fill_checksum(ip.first(kIpHeaderBytes), kIpChecksumOffset);
  return ip.subspan(kIpHeaderBytes);
}

void build_icmp_error(const Frame& frame, const Packet& packet, IcmpMessage message, Ipv4Address source,
                      Frame& reply) {
  constexpr std::size_t kHeaderBytes = kIpHeaderBytes + kIcmpHeaderBytes;
  const std::size_t ip_length = std::min(
      {kHeaderBytes + packet.ip_length, kMaxErrorBytes, std::size_t{reply.length} - packet.ip_offset});
  const MutableBytes icmp =
      start_reply(frame, packet, Protocol::kIcmp, ip_length - kIpHeaderBytes, source, reply);
  std::fill_n(icmp.data(), kIcmpHeaderBytes, 0);
  icmp[0] = message.type;
  icmp[1] = message.code;
  store_be16(&icmp[kIcmpMtuOffset], message.next_hop_mtu);
  std::copy_n(frame.data + packet.ip_offset, ip_length - kHeaderBytes, icmp.data() + kIcmpHeaderBytes);
  fill_checksum(icmp, kIcmpChecksumOffset);
}

}  // namespace ftnat::packet

#include "packet/icmpv6_error.h"

#include <algorithm>

#include "packet/icmp_mapping.h"

namespace ftnat::packet {

DropReason parse_icmpv6_error(const Frame& frame, const Packet& packet, const Ipv6Prefix& nat64_prefix,
                              FlowKey& key, Ipv6Address& host) {
  const Bytes icmp(frame.data + packet.transport_offset, packet.get_transport_length());
  const Bytes quote = icmp.subspan(kIcmpHeaderBytes);
  if (quote.size() < kIpv6HeaderBytes || !is_ipv6_header_start(quote[0])) return DropReason::kMalformed;
  if (fold_sum((compute_checksum(icmp) ^ 0xFFFFU) +
               sum_ipv6_pseudo_header(frame.data + packet.ip_offset, kNextHeaderIcmpv6, icmp.size())) !=
      0xFFFF)
    return DropReason::kIcmpBadChecksum;
  Ipv6HeaderChain chain;
  if (const DropReason reason = parse_header_chain(quote, chain); reason != DropReason::kNone)
    return reason == DropReason::kMalformed ? reason : DropReason::kIcmpNoState;
  const std::size_t stated_length = kIpv6HeaderBytes + load_be16(&quote[kIpv6PayloadLengthOffset]);
  const Ipv4Address remote = packet.flow.key.remote_address;
  if (std::min(quote.size(), stated_length) < chain.length + kMinQuotedPayloadBytes ||
      stated_length - chain.length + kIpHeaderBytes > UINT16_MAX ||
      load_ipv6_address(&quote[kIpv6SourceOffset]) != embed_ipv4_address(nat64_prefix, remote))
    return DropReason::kMalformed;
  const std::uint8_t* transport = &quote[chain.length];
  const bool is_icmp = chain.protocol == Protocol::kIcmp;
  if ((chain.fragment_field & kIpv6FragmentBytesMask) != 0 || (is_icmp && transport[0] != kIcmpv6EchoReply))
    return DropReason::kIcmpNoState;
  host = load_ipv6_address(&quote[kIpv6DestinationOffset]);
  key = make_flow_key({{}, load_be16(transport + (is_icmp ? kIcmpIdentifierOffset : 2))},
                      {remote, is_icmp ? std::uint16_t{0} : load_be16(transport)}, chain.protocol,
                      Side::kInside);
  return DropReason::kNone;
}

MutableBytes start_ipv6_reply(const Frame& frame, const Packet& packet, std::uint8_t next_header,
                              std::size_t payload_bytes, Ipv6Address source, Frame& reply) {
  std::uint8_t* ip = start_link_reply(frame, packet, kIpv6HeaderBytes + payload_bytes, reply).data();
  const std::uint8_t traffic_class = get_traffic_class(frame.data + packet.ip_offset) & kDiffservMask;
  store_ipv6_header(ip, {traffic_class, static_cast<std::uint16_t>(payload_bytes), next_header, kInitialTtl,
                         source, get_ipv6_source(frame, packet)});
  return {ip + kIpv6HeaderBytes, payload_bytes};
}

void build_icmpv6_error(const Frame& frame, const Packet& packet, IcmpMessage message, Ipv6Address source,
                        Frame& reply) {
  constexpr std::size_t kHeaderBytes = kIpv6HeaderBytes + kIcmpHeaderBytes;
  constexpr IcmpHeader kAddressUnreachable = {kIcmpv6Unreachable, 3};
  IcmpHeader header = map_error_to_icmpv6({message.type, message.code}).value_or(kAddressUnreachable);
  // RFC 6146, section 3.5.1.1: this reports that no port is free.
  if (message.type == kHostUnreachable.type && message.code == kHostUnreachable.code)
    header = kAddressUnreachable;
  if (header.type == kIcmpv6PacketTooBig)
    header.parameter = std::max(kMinIpv6Mtu, message.next_hop_mtu + kIpv6ExtraHeaderBytes);
  const std::size_t quote_bytes =
      std::min({kHeaderBytes + packet.ip_length, kMinIpv6Mtu, std::size_t{reply.length} - packet.ip_offset}) -
      kHeaderBytes;
  const MutableBytes icmp =
      start_ipv6_reply(frame, packet, kNextHeaderIcmpv6, kIcmpHeaderBytes + quote_bytes, source, reply);
  store_icmp_header(icmp.data(), header);
  std::copy_n(frame.data + packet.ip_offset, quote_bytes, icmp.data() + kIcmpHeaderBytes);
  fill_icmpv6_checksum(reply.data + packet.ip_offset, icmp);
}

}  // namespace ftnat::packet

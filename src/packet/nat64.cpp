#include "packet/nat64.h"

#include <algorithm>

#include "packet/fragment.h"
#include "packet/icmp_error.h"
#include "packet/icmp_mapping.h"

namespace ftnat::packet {
namespace {

using nat64_detail::negate_sum;

// Applies address_delta to the checksum of TCP or UDP. An echo message also gets the other family's type.
void translate_transport(MutableBytes transport, Protocol protocol, bool is_to_ipv6,
                         ChecksumDelta address_delta, ChecksumDelta icmpv6_pseudo_header_sum) {
  const TransportLayout& layout = get_transport_layout(protocol);
  if (transport.size() < layout.checksum_offset + 2U) return;
  ChecksumDelta echo_delta = 0;
  if (protocol == Protocol::kIcmp) {
    const bool is_request = transport[0] == (is_to_ipv6 ? kIcmpEchoRequest : kIcmpv6EchoRequest);
    const std::uint8_t type = is_to_ipv6 ? (is_request ? kIcmpv6EchoRequest : kIcmpv6EchoReply)
                                         : (is_request ? kIcmpEchoRequest : kIcmpEchoReply);
    echo_delta = replace_be16(transport.data(), type << 8 | transport[1]) +
                 (is_to_ipv6 ? icmpv6_pseudo_header_sum : negate_sum(icmpv6_pseudo_header_sum));
  }
  adjust_transport_checksum(transport.data(), layout, address_delta, echo_delta);
}

std::size_t get_stated_transport_length(const std::uint8_t* ipv6, const Ipv6HeaderChain& chain) {
  return kIpv6HeaderBytes + load_be16(ipv6 + kIpv6PayloadLengthOffset) - chain.length;
}

// RFC 7915, sections 5.1 and 5.1.1.
nat64_detail::Ipv4Header make_ipv4_header(const std::uint8_t* ipv6, const Ipv6HeaderChain& chain,
                                          std::size_t transport_length, Ipv4Address source,
                                          Ipv4Address destination, std::uint16_t identification) {
  const std::uint16_t length = kIpHeaderBytes + transport_length;
  std::uint16_t fragment_field = length > kMaxFragmentableIpv4Bytes ? kIpDontFragment : 0;
  if (chain.has_fragment_header) {
    fragment_field = chain.fragment_field / kFragmentUnitBytes |
                     (chain.fragment_field & kIpv6MoreFragments ? kIpMoreFragments : 0);
  }
  // An atomic fragment (RFC 6946) is a whole packet, so its identification could collide with another host's.
  if (fragment_field & (kIpMoreFragments | kIpFragmentUnitsMask)) identification = chain.identification;
  return {get_traffic_class(ipv6),   length,         identification, fragment_field,
          ipv6[kIpv6HopLimitOffset], chain.protocol, source,         destination};
}

// Translates a packet or a quote, whose `transport` may be cut short. The new header ends at `transport`, and
// may overwrite the old one.
void convert_to_ipv4(const std::uint8_t* ipv6, const nat64_detail::Ipv4Header& header,
                     MutableBytes transport) {
  const ChecksumDelta removed = negate_sum(sum_ipv6_addresses(ipv6));
  const ChecksumDelta pseudo_header_sum =
      sum_ipv6_pseudo_header(ipv6, kNextHeaderIcmpv6, header.total_length - kIpHeaderBytes);
  const ChecksumDelta added = nat64_detail::store_ipv4_header(transport.data() - kIpHeaderBytes, header);
  if ((header.fragment_field & kIpFragmentUnitsMask) == 0)
    translate_transport(transport, header.protocol, false, removed + added, pseudo_header_sum);
}

// RFC 7915, section 4.1.
Ipv6Header make_ipv6_header(const std::uint8_t* ipv4, std::size_t transport_length, Ipv6Address source,
                            Ipv6Address destination) {
  const std::uint8_t protocol = ipv4[kIpProtocolOffset];
  return {ipv4[1],
          static_cast<std::uint16_t>(transport_length),
          static_cast<Protocol>(protocol) == Protocol::kIcmp ? kNextHeaderIcmpv6 : protocol,
          ipv4[kIpTtlOffset],
          source,
          destination};
}

// Like convert_to_ipv4(). The new headers have header_bytes, which may include a Fragment header.
void convert_to_ipv6(const std::uint8_t* ipv4, Ipv6Header header, std::size_t header_bytes,
                     MutableBytes transport) {
  const auto protocol = static_cast<Protocol>(ipv4[kIpProtocolOffset]);
  const std::uint16_t fragment_field = load_be16(ipv4 + kIpFragmentOffset);
  const std::uint16_t identification = load_be16(ipv4 + kIpIdentificationOffset);
  const std::uint16_t transport_length = header.payload_length;
  const ChecksumDelta removed = negate_sum(sum_ipv4_addresses(ipv4));
  std::uint8_t* ipv6 = transport.data() - header_bytes;
  if (header_bytes != kIpv6HeaderBytes) {
    std::uint8_t* fragment_header = ipv6 + kIpv6HeaderBytes;
    store_be32(fragment_header, std::uint32_t{header.next_header} << 24 |
                                    (fragment_field & kIpFragmentUnitsMask) * kFragmentUnitBytes |
                                    (fragment_field & kIpMoreFragments ? kIpv6MoreFragments : 0));
    store_be32(fragment_header + kFragmentIdentificationOffset, identification);
    header.next_header = kNextHeaderFragment;
    header.payload_length += kFragmentHeaderBytes;
  }
  store_ipv6_header(ipv6, header);
  if ((fragment_field & kIpFragmentUnitsMask) == 0) {
    translate_transport(transport, protocol, true, removed + sum_ipv6_addresses(ipv6),
                        sum_ipv6_pseudo_header(ipv6, kNextHeaderIcmpv6, transport_length));
  }
}

// Where an error states the length of a quote that an extension structure follows (RFC 4884, section 4).
struct ExtensionFormat {
  std::size_t length_offset;
  std::size_t unit_bytes;
  std::size_t max_message_bytes;
};
constexpr ExtensionFormat kIcmpv4Format = {5, 4, kMaxErrorBytes - kIpHeaderBytes};
constexpr ExtensionFormat kIcmpv6Format = {4, 8, kMinIpv6Mtu - kIpv6HeaderBytes};
constexpr std::size_t kMinExtendedQuoteBytes = 128;

// Builds the translation of an error apart from its frame, since the quote changes its length.
class ErrorMessage {
 public:
  // The quote in `icmp` has old_header_bytes before its transport header, and the new quote new_header_bytes.
  ErrorMessage(Bytes icmp, bool may_have_extension, const ExtensionFormat& old_format,
               std::size_t old_header_bytes, std::size_t new_header_bytes)
      : transport_offset_(kIcmpHeaderBytes + new_header_bytes) {
    Bytes quote = icmp.subspan(kIcmpHeaderBytes);
    const std::size_t stated_bytes = icmp[old_format.length_offset] * old_format.unit_bytes;
    if (may_have_extension && stated_bytes < quote.size() &&
        stated_bytes >= std::max(kMinExtendedQuoteBytes, old_header_bytes + kMinQuotedPayloadBytes)) {
      extension_ = quote.subspan(stated_bytes);
      quote = quote.first(stated_bytes);
    }
    const Bytes transport = quote.subspan(old_header_bytes);
    size_ = std::min(transport_offset_ + transport.size(), bytes_.size());
    std::copy_n(transport.begin(), size_ - transport_offset_, bytes_.begin() + transport_offset_);
  }

  MutableBytes get_quoted_transport() { return MutableBytes(bytes_).first(size_).subspan(transport_offset_); }

  // Returns the message, with a checksum of 0. An extension is omitted if `header` cannot have one, or if it
  // does not fit: its own checksum would not survive truncation.
  MutableBytes finish_message(const IcmpHeader& header, bool may_have_extension,
                              const ExtensionFormat& format) {
    store_icmp_header(bytes_.data(), header);
    const std::size_t quote_bytes =
        std::max(kMinExtendedQuoteBytes, (size_ - kIcmpHeaderBytes) / format.unit_bytes * format.unit_bytes);
    if (may_have_extension && !extension_.empty() &&
        kIcmpHeaderBytes + quote_bytes + extension_.size() <= format.max_message_bytes) {
      bytes_[format.length_offset] = quote_bytes / format.unit_bytes;
      std::ranges::copy(extension_, bytes_.begin() + kIcmpHeaderBytes + quote_bytes);
      size_ = kIcmpHeaderBytes + quote_bytes + extension_.size();
    }
    return MutableBytes(bytes_).first(std::min(size_, format.max_message_bytes));
  }

 private:
  std::array<std::uint8_t, kIcmpv6Format.max_message_bytes> bytes_{};
  std::size_t transport_offset_;
  std::size_t size_;
  Bytes extension_;
};

bool may_have_icmpv6_extension(std::uint8_t type) {
  return type == kIcmpv6Unreachable || type == kIcmpv6TimeExceeded;
}

// Makes `frame` the packet with `message` after header_bytes, which the caller writes. It ends where the old
// packet did.
void replace_message(Frame& frame, Packet& packet, std::size_t header_bytes, Bytes message,
                     std::uint16_t ether_type) {
  const int ip_length = static_cast<int>(header_bytes + message.size());
  nat64_detail::move_link_header(frame, packet.ip_offset, packet.ip_length - ip_length, ether_type);
  packet.ip_length = ip_length;
  packet.transport_offset = packet.ip_offset + header_bytes;
  frame.length = packet.ip_offset + ip_length;
  std::ranges::copy(message, frame.data + packet.transport_offset);
}

void translate_error_to_ipv4(Frame& frame, Packet& packet, const Nat64Parameters& parameters,
                             Ipv4Address stand_in, std::uint16_t identification) {
  constexpr std::size_t kMinIpv4Mtu = 68;
  const Bytes icmp(frame.data + packet.transport_offset, packet.get_transport_length());
  const Bytes quote = icmp.subspan(kIcmpHeaderBytes);
  const Ipv4Address remote = packet.flow.key.remote_address;
  Ipv6HeaderChain chain;
  parse_header_chain(quote, chain);
  ErrorMessage error(icmp, may_have_icmpv6_extension(icmp[0]), kIcmpv6Format, chain.length, kIpHeaderBytes);
  convert_to_ipv4(quote.data(),
                  make_ipv4_header(quote.data(), chain, get_stated_transport_length(quote.data(), chain),
                                   remote, stand_in, chain.identification),
                  error.get_quoted_transport());
  IcmpHeader header = *map_error_to_icmpv4(load_icmp_header(icmp.data()));
  if (icmp[0] == kIcmpv6PacketTooBig) {
    const std::size_t extra_bytes =
        kIpv6ExtraHeaderBytes + (chain.has_fragment_header ? kFragmentHeaderBytes : 0);
    const std::size_t ipv6_mtu =
        std::max(std::min<std::size_t>(header.parameter, parameters.ipv6_mtu), kMinIpv4Mtu + extra_bytes);
    header.parameter = std::min<std::size_t>(ipv6_mtu - extra_bytes, parameters.ipv4_mtu);
  }
  const MutableBytes message = error.finish_message(header, true, kIcmpv4Format);
  fill_checksum(message, kIcmpChecksumOffset);
  const auto outer = make_ipv4_header(frame.data + packet.ip_offset, {.protocol = Protocol::kIcmp},
                                      message.size(), stand_in, remote, identification);
  replace_message(frame, packet, kIpHeaderBytes, message, kEtherTypeIpv4);
  nat64_detail::store_ipv4_header(frame.data + packet.ip_offset, outer);
}

// RFC 7915, section 4.2, code 4. A router that states no MTU has the next lower plateau of RFC 1191.
std::uint32_t translate_mtu_to_ipv6(std::uint32_t mtu, std::uint16_t quoted_length,
                                    const Nat64Parameters& parameters) {
  for (const std::uint32_t plateau : {32000, 17914, 8166, 4352, 2002, 1492}) {
    if (mtu == 0 && plateau < quoted_length) mtu = plateau;
  }
  const std::size_t ipv4_mtu = std::min<std::size_t>(mtu, parameters.ipv4_mtu);
  return std::max(kMinIpv6Mtu, std::min<std::size_t>(ipv4_mtu + kIpv6ExtraHeaderBytes, parameters.ipv6_mtu));
}

void translate_error_to_ipv6(Frame& frame, Packet& packet, const Nat64Parameters& parameters,
                             Ipv6Address reporter, Ipv6Address host) {
  const Bytes icmp(frame.data + packet.transport_offset, packet.get_transport_length());
  const std::uint8_t* quote = &icmp[kIcmpHeaderBytes];
  const std::uint16_t quoted_length = load_be16(quote + kIpLengthOffset);
  const std::size_t header_bytes = kIpv6HeaderBytes + (is_ip_fragment(quote) ? kFragmentHeaderBytes : 0);
  ErrorMessage error(icmp, true, kIcmpv4Format, get_ip_header_length(quote), header_bytes);
  const Ipv6Address remote = embed_ipv4_address(parameters.prefix, {load_be32(quote + kIpDestinationOffset)});
  convert_to_ipv6(quote, make_ipv6_header(quote, quoted_length - get_ip_header_length(quote), host, remote),
                  header_bytes, error.get_quoted_transport());
  IcmpHeader header = *map_error_to_icmpv6(load_icmp_header(icmp.data()));
  if (header.type == kIcmpv6PacketTooBig)
    header.parameter = translate_mtu_to_ipv6(header.parameter, quoted_length, parameters);
  const MutableBytes message =
      error.finish_message(header, may_have_icmpv6_extension(header.type), kIcmpv6Format);
  const Ipv6Header outer = make_ipv6_header(frame.data + packet.ip_offset, message.size(), reporter, host);
  replace_message(frame, packet, kIpv6HeaderBytes, message, kEtherTypeIpv6);
  store_ipv6_header(frame.data + packet.ip_offset, outer);
  fill_icmpv6_checksum(frame.data + packet.ip_offset, {frame.data + packet.transport_offset, message.size()});
}

// RFC 7915, section 4.1.
bool has_unexpired_source_route(Bytes options) {
  constexpr std::uint8_t kLooseSourceRoute = 131;
  constexpr std::uint8_t kStrictSourceRoute = 137;
  while (const std::size_t length = get_option_length(options)) {
    if ((options[0] == kLooseSourceRoute || options[0] == kStrictSourceRoute) &&
        (length < 3 || options[2] <= length))
      return true;
    options = options.subspan(length);
  }
  return false;
}

bool is_echo(std::uint8_t type) { return type == kIcmpEchoRequest || type == kIcmpEchoReply; }

DropReason check_error_translation(const std::uint8_t* icmp) {
  const std::uint8_t* quote = icmp + kIcmpHeaderBytes;
  const std::size_t header_length = get_ip_header_length(quote);
  if (load_be16(quote + kIpLengthOffset) < header_length) return DropReason::kMalformed;
  const auto protocol = static_cast<Protocol>(quote[kIpProtocolOffset]);
  if (!is_translated_protocol(protocol)) return DropReason::kUnsupportedProtocol;
  return map_error_to_icmpv6(load_icmp_header(icmp)) &&
                 (protocol != Protocol::kIcmp || is_echo(quote[header_length]))
             ? DropReason::kNone
             : DropReason::kUnsupportedIcmp;
}

bool has_dont_fragment(const std::uint8_t* ipv4) {
  return load_be16(ipv4 + kIpFragmentOffset) & kIpDontFragment;
}

bool lacks_udp_checksum(const Frame& frame, const Packet& packet) {
  return packet.flow.key.protocol == Protocol::kUdp && packet.kind != PacketKind::kLaterFragment &&
         load_be16(frame.data + packet.transport_offset + kUdpChecksumOffset) == 0;
}

}  // namespace

bool has_ipv4_dont_fragment(const Frame& frame, const Packet& packet) {
  return get_ipv4_length(packet) > kMaxFragmentableIpv4Bytes && packet.kind != PacketKind::kIcmpError &&
         !get_header_chain(frame, packet).has_fragment_header;
}

void translate_to_ipv4(Frame& frame, Packet& packet, const Nat64Parameters& parameters, Ipv4Address stand_in,
                       std::uint16_t identification) {
  packet.flow.key.local_address = stand_in;
  if (packet.kind == PacketKind::kIcmpError)
    return translate_error_to_ipv4(frame, packet, parameters, stand_in, identification);
  const std::uint8_t* ipv6 = frame.data + packet.ip_offset;
  const Ipv6HeaderChain chain = get_header_chain(frame, packet);
  const MutableBytes transport(frame.data + packet.transport_offset, packet.get_transport_length());
  convert_to_ipv4(ipv6,
                  make_ipv4_header(ipv6, chain, transport.size(), stand_in, packet.flow.key.remote_address,
                                   identification),
                  transport);
  nat64_detail::move_link_header(frame, packet.ip_offset, chain.length - static_cast<int>(kIpHeaderBytes),
                                 kEtherTypeIpv4);
  packet.transport_offset = packet.ip_offset + kIpHeaderBytes;
  packet.ip_length = kIpHeaderBytes + transport.size();
  frame.length = packet.ip_offset + packet.ip_length;
}

std::uint16_t get_inbound_ipv4_mtu(const Frame& frame, const Packet& packet,
                                   const Nat64Parameters& parameters) {
  return parameters.ipv6_mtu - kIpv6ExtraHeaderBytes -
         (is_fragmented(frame, packet) ? kFragmentHeaderBytes : 0);
}

DropReason check_ipv6_translation(const Frame& frame, const Packet& packet,
                                  const Nat64Parameters& parameters) {
  const std::uint8_t* ip = frame.data + packet.ip_offset;
  const std::uint8_t* transport = frame.data + packet.transport_offset;
  if (compute_checksum({ip, transport}) != 0) return DropReason::kMalformed;  // No later hop could tell.
  if (!is_translated_protocol(packet.flow.key.protocol)) return DropReason::kUnsupportedProtocol;
  if (has_unexpired_source_route({ip + kIpHeaderBytes, transport}) ||
      packet.ip_offset + packet.ip_length + kFrameHeadroomBytes > UINT16_MAX)
    return DropReason::kUntranslatable;
  if (packet.kind == PacketKind::kIcmpError) return check_error_translation(transport);
  if (packet.flow.key.protocol == Protocol::kIcmp && (is_ip_fragment(ip) || !is_echo(transport[0])))
    return DropReason::kUnsupportedIcmp;
  // RFC 6146, section 3.4: the checksum would need the whole datagram.
  if (packet.kind == PacketKind::kFirstFragment && lacks_udp_checksum(frame, packet))
    return DropReason::kUntranslatable;
  return has_dont_fragment(ip) && get_ipv4_length(packet) > get_inbound_ipv4_mtu(frame, packet, parameters)
             ? DropReason::kTooBig
             : DropReason::kNone;
}

std::uint16_t translate_to_ipv6(Frame& frame, Packet& packet, const Nat64Parameters& parameters,
                                Ipv6Address host) {
  std::array<std::uint8_t, kIpHeaderBytes> ipv4;  // The link header may overwrite the original.
  std::copy_n(frame.data + packet.ip_offset, ipv4.size(), ipv4.begin());
  const Ipv6Address source = embed_ipv4_address(parameters.prefix, {load_be32(&ipv4[kIpSourceOffset])});
  if (packet.kind == PacketKind::kIcmpError) {
    translate_error_to_ipv6(frame, packet, parameters, source, host);
    return parameters.ipv6_mtu;
  }
  const MutableBytes transport(frame.data + packet.transport_offset, packet.get_transport_length());
  const std::uint16_t mtu = has_dont_fragment(ipv4.data()) ? parameters.ipv6_mtu : parameters.lowest_ipv6_mtu;
  const bool needs_fragment_header = is_ip_fragment(ipv4.data()) || kIpv6HeaderBytes + transport.size() > mtu;
  const std::size_t header_bytes = kIpv6HeaderBytes + (needs_fragment_header ? kFragmentHeaderBytes : 0);
  const bool needs_checksum = lacks_udp_checksum(frame, packet);
  nat64_detail::move_link_header(frame, packet.ip_offset,
                                 packet.transport_offset - packet.ip_offset - static_cast<int>(header_bytes),
                                 kEtherTypeIpv6);
  convert_to_ipv6(ipv4.data(), make_ipv6_header(ipv4.data(), transport.size(), source, host), header_bytes,
                  transport);
  packet.transport_offset = packet.ip_offset + header_bytes;
  packet.ip_length = header_bytes + transport.size();
  frame.length = packet.ip_offset + packet.ip_length;
  if (needs_checksum) {  // RFC 7915, section 4.5.
    const MutableBytes udp = transport.first(load_be16(&transport[kUdpLengthOffset]));
    fill_checksum(udp, kUdpChecksumOffset);
    const ChecksumDelta pseudo_header_sum = sum_ipv6_pseudo_header(
        frame.data + packet.ip_offset, static_cast<std::uint8_t>(Protocol::kUdp), udp.size());
    if (adjust_checksum(&udp[kUdpChecksumOffset], pseudo_header_sum) == 0)
      store_be16(&udp[kUdpChecksumOffset], 0xFFFF);
  }
  return mtu;
}

IdentificationGenerator::IdentificationGenerator(std::uint64_t seed, std::uint32_t partition_index,
                                                 std::uint32_t partition_count)
    : hash_(std::mt19937_64(seed)), partition_index_(partition_index), partition_count_(partition_count) {
  const std::uint32_t value_count = (UINT16_MAX - partition_index) / partition_count + 1;
  for (std::size_t index = 0; index < counters_.size(); ++index)
    counters_[index] = partition_index + reduce_hash(hash_(UINT64_MAX, index), value_count) * partition_count;
}

}  // namespace ftnat::packet

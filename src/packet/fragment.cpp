#include "packet/fragment.h"

#include <algorithm>

#include "packet/checksum.h"

namespace ftnat::packet {
namespace {

// Only options with the "copied" flag appear in later fragments. The others become no-operation options.
ChecksumDelta erase_uncopied_options(MutableBytes options) {
  constexpr std::uint8_t kCopiedFlag = 0x80;
  const ChecksumDelta removed = compute_checksum(options);
  MutableBytes rest = options;
  while (const std::size_t length = get_option_length(rest)) {
    if (!(rest[0] & kCopiedFlag)) std::fill_n(rest.data(), length, kOptionNoOperation);
    rest = rest.subspan(length);
  }
  return removed + (compute_checksum(options) ^ 0xFFFFU);
}

}  // namespace

FragmentRange get_fragment_range(const Frame& frame, const Packet& packet) {
  if (is_ipv6(frame, packet)) {
    const std::uint16_t field = get_header_chain(frame, packet).fragment_field;
    const std::uint16_t begin = field & kIpv6FragmentBytesMask;
    return {begin, static_cast<std::uint16_t>(begin + packet.get_transport_length()),
            !(field & kIpv6MoreFragments)};
  }
  const std::uint16_t field = load_be16(frame.data + packet.ip_offset + kIpFragmentOffset);
  const std::uint16_t begin = (field & kIpFragmentUnitsMask) * kFragmentUnitBytes;
  return {begin, static_cast<std::uint16_t>(begin + packet.get_transport_length()),
          !(field & kIpMoreFragments)};
}

// compute_checksum() adds 4 bytes at a time, which suits headers.
static std::uint64_t sum_payload(Bytes bytes) {
  using Words [[gnu::vector_size(16)]] = std::uint64_t;
  Words sums{};
#pragma GCC unroll 4
  for (; bytes.size() >= sizeof sums; bytes = bytes.subspan(sizeof sums)) {
    Words words;
    std::memcpy(&words, bytes.data(), sizeof words);
    sums += (words & 0xFFFFFFFF) + (words >> 32);
  }
  return fold_sum(sums[0] + sums[1] + (compute_checksum(bytes) ^ 0xFFFFU));
}

std::optional<std::uint16_t> sum_fragment(const Frame& frame, const Packet& packet) {
  const Bytes payload(frame.data + packet.transport_offset, packet.get_transport_length());
  const Protocol protocol = packet.flow.key.protocol;
  if (!is_translated_protocol(protocol)) return std::nullopt;
  std::uint64_t sum = sum_payload(payload);
  if (protocol == Protocol::kIcmp) return sum;
  sum += __builtin_bswap16(payload.size());  // The pseudo-header's length is the sum of the fragments'.
  if (packet.kind != PacketKind::kLaterFragment) {
    if (protocol == Protocol::kUdp && load_be16(&payload[kUdpChecksumOffset]) == 0) return std::nullopt;
    const std::uint8_t* ip = frame.data + packet.ip_offset;
    sum += (is_ipv6(frame, packet) ? sum_ipv6_addresses(ip) : sum_ipv4_addresses(ip)) +
           __builtin_bswap16(static_cast<std::uint8_t>(protocol));
  }
  return fold_sum(sum);
}

// Most segments that need this have nothing but the two headers, so those are summed without a loop.
bool has_valid_tcp_checksums(const Frame& frame, const Packet& packet) {
  const auto sum_header = [](const std::uint8_t* header, std::size_t size_bytes) {
    static_assert(kIpHeaderBytes == kTcpHeaderBytes);
    std::uint64_t sum =
        size_bytes > kIpHeaderBytes ? sum_payload({header + kIpHeaderBytes, header + size_bytes}) : 0;
#pragma GCC unroll 5
    for (std::size_t offset = 0; offset < kIpHeaderBytes; offset += 4)
      sum += load_unaligned<std::uint32_t>(header + offset);
    return sum;
  };
  const std::uint8_t* ip = frame.data + packet.ip_offset;
  if (is_ipv6(frame, packet)) [[unlikely]]
    return sum_fragment(frame, packet) == 0xFFFF;
  const std::uint16_t length = packet.get_transport_length();
  const std::uint64_t pseudo_header_sum = sum_ipv4_addresses(ip) + __builtin_bswap16(length) +
                                          __builtin_bswap16(static_cast<std::uint8_t>(Protocol::kTcp));
  return fold_sum(sum_header(ip, packet.transport_offset - packet.ip_offset)) == 0xFFFF &&
         fold_sum(sum_header(frame.data + packet.transport_offset, length) + pseudo_header_sum) == 0xFFFF;
}

DatagramLabel read_datagram_label(const std::uint8_t* ip) {
  const auto read_fingerprint = [](const std::uint8_t* transport, Protocol protocol) {
    return load_be16(transport + (protocol == Protocol::kUdp ? kUdpLengthOffset : kTcpSequenceOffset + 2));
  };
  if (is_ipv6_header_start(ip[0])) {
    Ipv6HeaderChain chain;
    parse_header_chain({ip, kIpv6HeaderBytes + load_be16(ip + kIpv6PayloadLengthOffset)}, chain);
    return {static_cast<std::uint16_t>(chain.identification),
            read_fingerprint(ip + chain.length, chain.protocol)};
  }
  return {load_be16(ip + kIpIdentificationOffset),
          read_fingerprint(ip + get_ip_header_length(ip), static_cast<Protocol>(ip[kIpProtocolOffset]))};
}

std::size_t build_fragment(const Frame& frame, const Packet& packet, std::size_t payload_offset,
                           std::size_t mtu, Frame& fragment) {
  const std::size_t header_length = packet.transport_offset - packet.ip_offset;
  const std::size_t room = std::min<std::size_t>(mtu, fragment.length - packet.ip_offset) - header_length;
  const std::size_t remaining = packet.get_transport_length() - payload_offset;
  const bool is_last = remaining <= room;
  const std::size_t payload_length = is_last ? remaining : room - room % kFragmentUnitBytes;
  fragment.length = packet.transport_offset + payload_length;
  fragment.side = frame.side;
  std::copy_n(frame.data, packet.transport_offset, fragment.data);
  std::copy_n(frame.data + packet.transport_offset + payload_offset, payload_length,
              fragment.data + packet.transport_offset);

  std::uint8_t* ip = fragment.data + packet.ip_offset;
  if (is_ipv6(frame, packet)) {
    std::uint8_t* field = ip + header_length - kFragmentHeaderBytes + kFragmentFieldOffset;
    store_be16(field, (load_be16(field) + payload_offset) | (is_last ? 0 : kIpv6MoreFragments));
    store_be16(ip + kIpv6PayloadLengthOffset, header_length - kIpv6HeaderBytes + payload_length);
    return payload_offset + payload_length;
  }
  const std::uint16_t field = (load_be16(ip + kIpFragmentOffset) + payload_offset / kFragmentUnitBytes) |
                              (is_last ? 0 : kIpMoreFragments);
  ChecksumDelta delta = replace_be16(ip + kIpFragmentOffset, field) +
                        replace_be16(ip + kIpLengthOffset, header_length + payload_length);
  if (payload_offset != 0) delta += erase_uncopied_options({ip + kIpHeaderBytes, ip + header_length});
  adjust_checksum(ip + kIpChecksumOffset, delta);
  return payload_offset + payload_length;
}

}  // namespace ftnat::packet

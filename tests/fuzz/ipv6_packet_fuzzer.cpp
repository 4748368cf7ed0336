// Parses arbitrary bytes as a frame of either family and translates it to the other. The result must parse,
// and its transport checksum must be as correct or as wrong as before.
#include "base/errors.h"
#include "packet/icmp_mapping.h"
#include "packet/tcp_segment.h"
#include "tests/packet/nat64_fixture.h"

namespace ftnat::test {
namespace {

using packet::DropReason;
using packet::PacketKind;

// The remainder that a receiver finds in an unfragmented packet. Empty if it has no checksum.
std::optional<std::uint16_t> sum_transport(const BufferedFrame& input) {
  const auto sum = packet::sum_fragment(input.frame, input.packet);
  if (!sum) return std::nullopt;
  const bool is_icmpv6 =
      packet::is_ipv6(input.frame, input.packet) && input.packet.flow.key.protocol == packet::Protocol::kIcmp;
  return (*sum + (is_icmpv6 ? packet::sum_ipv6_pseudo_header(input.frame.data + input.packet.ip_offset,
                                                             packet::kNextHeaderIcmpv6,
                                                             input.packet.get_transport_length())
                            : 0)) %
         0xFFFF;
}

MutableBytes get_transport(const BufferedFrame& input) {
  return {input.frame.data + input.packet.transport_offset, input.packet.get_transport_length()};
}

void check_replies(const BufferedFrame& input) {
  BufferedFrame reply(ByteVector(256), Side::kInside);
  packet::build_icmpv6_error(input.frame, input.packet, packet::kTtlExceeded, kServerIpv6, reply.frame);
  FTNAT_ASSERT(reply.frame.length <= 256);
  if (packet::may_cause_reset(input.frame, input.packet))
    packet::build_reset(input.frame, input.packet, reply.frame);
}

void check_ipv6_frame(Bytes bytes) {
  BufferedFrame input(bytes, Side::kInside);
  if (packet::parse_ipv6_packet(input.frame, kNat64.prefix, input.packet) != DropReason::kNone) return;
  check_replies(input);
  const PacketKind kind = input.packet.kind;
  const std::uint8_t* ip = input.frame.data + input.packet.ip_offset;
  packet::FlowKey expected_key = input.packet.flow.key;
  if (kind == PacketKind::kIcmpError) {
    packet::fill_icmpv6_checksum(ip, get_transport(input));
    Ipv6Address host;
    if (packet::parse_icmpv6_error(input.frame, input.packet, kNat64.prefix, expected_key, host) !=
        DropReason::kNone)
      return;
    packet::read_quoted_label(input.frame, input.packet);
  } else if (kind != PacketKind::kLaterFragment) {
    packet::read_datagram_label(ip);
  }
  expected_key.local_address = kHostIpv4.address;
  const Translation translation = translate_outbound(input.copy_bytes());
  BufferedFrame output(translation.frames.at(0), Side::kInside);
  FTNAT_ASSERT(packet::parse_packet(output.frame, output.packet) == DropReason::kNone &&
               output.packet.kind == kind);
  FTNAT_ASSERT(output.packet.ip_length <= packet::get_ipv4_length(input.packet));
  FTNAT_ASSERT(sum_transport(output) == sum_transport(input));
  packet::FlowKey key = output.packet.flow.key;
  if (kind == PacketKind::kIcmpError)
    FTNAT_ASSERT(packet::parse_icmp_error(output.frame, output.packet, key) == DropReason::kNone);
  FTNAT_ASSERT(key == expected_key);
}

void check_ipv4_frame(Bytes bytes) {
  BufferedFrame input(bytes, Side::kOutside);
  if (packet::parse_packet(input.frame, input.packet) != DropReason::kNone) return;
  if (input.packet.kind == PacketKind::kIcmpError) {
    const MutableBytes quote = get_transport(input).subspan(packet::kIcmpHeaderBytes);
    if (quote.empty() || !packet::is_ipv4_header_start(quote[0]) ||
        packet::get_ip_header_length(quote.data()) > quote.size())
      return;
    packet::fill_checksum(quote.first(packet::get_ip_header_length(quote.data())), packet::kIpChecksumOffset);
    packet::fill_checksum(get_transport(input), packet::kIcmpChecksumOffset);
  }
  const Translation translation = translate_inbound(input.copy_bytes());
  for (const ByteVector& frame : translation.frames) {
    BufferedFrame output(frame, Side::kInside);
    packet::Ipv6HeaderChain chain;
    const Bytes ip = Bytes(output.buffer).subspan(kFrameHeadroomBytes + input.packet.ip_offset);
    FTNAT_ASSERT(ip.size() <= kNat64.ipv6_mtu && packet::parse_header_chain(ip, chain) == DropReason::kNone);
    FTNAT_ASSERT(ip.size() == packet::kIpv6HeaderBytes + read_be(ip, packet::kIpv6PayloadLengthOffset, 2));
    output.packet = input.packet;
    output.packet.ip_length = ip.size();
    output.packet.transport_offset = input.packet.ip_offset + chain.length;
    if (translation.frames.size() == 1 && sum_transport(input))
      FTNAT_ASSERT(sum_transport(output) == sum_transport(input));
  }
}

// Mutation alone seldom finds a prefix or a consistent quote. So the input also edits a valid frame: its
// first byte selects the frame, and each further pair is an offset and a value.
ByteVector edit_valid_frame(Bytes edits) {
  const std::uint8_t selector = edits[0];
  constexpr std::array kProtocols = {packet::Protocol::kTcp, packet::Protocol::kUdp, packet::Protocol::kIcmp};
  const PacketSpec spec = {.protocol = kProtocols.at(selector / 16 % 3),
                           .ip_options = ByteVector(selector & 4 ? 8 : 0, 1),
                           .payload = make_payload(selector & 128 ? 1300 : 160)};
  const bool is_error = selector & 1;
  const bool is_ipv6 = selector & 2;
  PacketPair pair = is_error == is_ipv6 ? make_inbound_pair(spec) : make_outbound_pair(spec);
  if (selector & 4) pair.ipv6.extensions = {{0}, {43}};
  if (selector & 8) pair.ipv6.fragment_identification = 7;
  ByteVector bytes =
      is_ipv6 ? build_frame(is_error ? make_icmp_error(kHostIpv6, 1, 4, pair.ipv6) : pair.ipv6)
              : build_frame(is_error ? make_icmp_error(kServerIpv4.address, 3, 3, pair.ipv4) : pair.ipv4);
  for (std::size_t index = 1; index + 1 < edits.size() && index < 16; index += 2)
    bytes.at(edits[index] % 160) = edits[index + 1];
  return bytes;
}

}  // namespace
}  // namespace ftnat::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat::test;
  if (size == 0 || size > UINT16_MAX) return 0;
  const ftnat::Bytes input(data, size);
  for (const ByteVector& bytes : {ByteVector(data, data + size), edit_valid_frame(input),
                                  edit_valid_frame(input.first(std::min<std::size_t>(size, 3)))}) {
    check_ipv6_frame(bytes);
    check_ipv4_frame(bytes);
  }
  return 0;
}

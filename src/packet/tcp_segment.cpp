#include "packet/tcp_segment.h"

#include <utility>

#include "packet/checksum.h"
#include "packet/icmpv6_error.h"

namespace ftnat::packet {

void clamp_mss(const Frame& frame, const Packet& packet, std::uint16_t max_mss) {
  constexpr std::uint8_t kMssOption = 2;
  constexpr std::size_t kMssOptionBytes = 4;
  std::uint8_t* const header = frame.data + packet.transport_offset;
  MutableBytes options(header + kTcpHeaderBytes, header + (header[kTcpDataOffsetOffset] >> 4) * 4);
  while (const std::size_t length = get_option_length(options)) {
    const MutableBytes option = std::exchange(options, options.subspan(length));
    if (option[0] != kMssOption || length != kMssOptionBytes || load_be16(&option[2]) <= max_mss) continue;
    const std::uint16_t delta = fold_sum(replace_be16(&option[2], max_mss));
    // At an odd offset, each byte of the value is in the other half of a 16-bit word.
    const bool is_odd_offset = (option.data() - header) % 2 != 0;
    adjust_checksum(header + kTcpChecksumOffset, is_odd_offset ? __builtin_bswap16(delta) : delta);
  }
}

bool may_cause_reset(const Frame& frame, const Packet& packet) {
  return packet.kind == PacketKind::kFlow && packet.flow.key.protocol == Protocol::kTcp &&
         (packet.flow.tcp.flags & kTcpRst) == 0 && may_cause_icmp_error(frame, packet) &&
         has_valid_tcp_checksums(frame, packet);
}

void build_reset(const Frame& frame, const Packet& packet, Frame& reply) {
  constexpr auto kProtocol = static_cast<std::uint8_t>(Protocol::kTcp);
  const std::uint8_t* ip = frame.data + packet.ip_offset;
  const MutableBytes tcp = is_ipv6(frame, packet)
                               ? start_ipv6_reply(frame, packet, kProtocol, kTcpHeaderBytes,
                                                  load_ipv6_address(ip + kIpv6DestinationOffset), reply)
                               : start_reply(frame, packet, Protocol::kTcp, kTcpHeaderBytes,
                                             {load_be32(ip + kIpDestinationOffset)}, reply);
  const TcpSegment& segment = packet.flow.tcp;
  std::ranges::fill(tcp, 0);
  store_be32(tcp.data(), std::rotl(load_be32(frame.data + packet.transport_offset), 16));  // The ports.
  tcp[kTcpDataOffsetOffset] = kTcpHeaderBytes / 4 << 4;
  if ((segment.flags & kTcpAck) != 0) {
    store_be32(&tcp[kTcpSequenceOffset], segment.acknowledgment);
    tcp[kTcpFlagsOffset] = kTcpRst;
  } else {
    const auto control_count =
        static_cast<std::uint32_t>(std::popcount<unsigned>(segment.flags & (kTcpSyn | kTcpFin)));
    store_be32(&tcp[kTcpAcknowledgmentOffset], segment.sequence + segment.payload_length + control_count);
    tcp[kTcpFlagsOffset] = kTcpRst | kTcpAck;
  }
  fill_checksum(tcp, kTcpChecksumOffset);
  adjust_checksum(&tcp[kTcpChecksumOffset],  // The pseudo-header.
                  (is_ipv6(frame, packet) ? sum_ipv6_addresses(ip) : sum_ipv4_addresses(ip)) +
                      __builtin_bswap16(kProtocol + kTcpHeaderBytes));
}

}  // namespace ftnat::packet

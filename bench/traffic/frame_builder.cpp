#include "bench/traffic/frame_builder.h"

#include <fmt/format.h>

#include "bench/traffic/sampling.h"
#include "port/network_end.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kSourceMacOffset = 6;
constexpr std::size_t kIpOffset = 14;
constexpr std::size_t kIpHeaderBytes = 20;
constexpr std::size_t kTransportOffset = 34;
constexpr std::size_t kQuoteOffset = 42;
constexpr std::size_t kQuotedTransportOffset = 62;
constexpr std::uint32_t kTagBytes = 6;
constexpr std::uint64_t kTagPrefix = 0x06;  // A locally administered unicast MAC address.
constexpr std::uint8_t kIcmp = 1;
constexpr std::uint8_t kTcp = 6;
constexpr std::uint8_t kUdp = 17;
constexpr std::uint16_t kDontFragment = 0x4000;
constexpr std::uint16_t kMoreFragments = 0x2000;
constexpr std::uint16_t kFillWord = port::kBufferFillByte * 0x0101;

std::uint16_t read_16(const std::uint8_t* data) {
  return __builtin_bswap16(load_unaligned<std::uint16_t>(data));
}
std::uint32_t read_32(const std::uint8_t* data) {
  return __builtin_bswap32(load_unaligned<std::uint32_t>(data));
}

// The writers return their argument, which is its contribution to a one's complement sum.
std::uint64_t write_16(std::uint8_t* data, std::uint16_t value) {
  const std::uint16_t swapped = __builtin_bswap16(value);
  std::memcpy(data, &swapped, sizeof swapped);
  return value;
}

std::uint64_t write_32(std::uint8_t* data, std::uint32_t value) {
  const std::uint32_t swapped = __builtin_bswap32(value);
  std::memcpy(data, &swapped, sizeof swapped);
  return value;
}

std::uint64_t write_tag(std::uint8_t* data, std::uint64_t tag) {
  return write_16(data, kTagPrefix << 8 | tag >> 32) + write_32(data + 2, tag);
}

// A positive one's complement sum is congruent to the plain sum modulo 0xFFFF, and is never 0.
std::uint16_t finish_checksum(std::uint64_t sum) { return 0xFFFE - (sum - 1) % 0xFFFF; }

bool has_valid_checksum(Bytes bytes) {
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) sum += bytes[index] << (index % 2 == 0 ? 8 : 0);
  return finish_checksum(sum) == 0;
}

// Returns the sum of a payload of payload_bytes, which is 0 or at least kTagBytes.
std::uint64_t write_payload(std::uint8_t* data, std::uint32_t payload_bytes, std::uint64_t tag) {
  if (payload_bytes == 0) return 0;
  const std::uint64_t fill_bytes = payload_bytes - kTagBytes;
  return write_tag(data, tag) + fill_bytes / 2 * kFillWord + fill_bytes % 2 * (kFillWord & 0xFF00);
}

struct IpFields {
  std::uint16_t total_length;
  std::uint16_t identification;
  std::uint16_t fragment_word;
  std::uint8_t ttl;
  std::uint8_t protocol;
};

void write_ip_header(std::uint8_t* data, const Tuple& tuple, const IpFields& fields) {
  const std::uint64_t sum = write_32(data, 0x45000000 | fields.total_length) +
                            write_32(data + 4, fields.identification << 16 | fields.fragment_word) +
                            write_16(data + 8, fields.ttl << 8 | fields.protocol) +
                            write_32(data + 12, tuple.source_address) +
                            write_32(data + 16, tuple.destination_address);
  write_16(data + 10, finish_checksum(sum));
}

std::uint64_t write_ports(std::uint8_t* data, const Tuple& tuple) {
  return write_32(data, tuple.source_port << 16 | tuple.destination_port);
}

std::uint64_t sum_pseudo_header(const Tuple& tuple, std::uint8_t protocol, std::uint32_t segment_bytes) {
  return std::uint64_t{tuple.source_address} + tuple.destination_address + protocol + segment_bytes;
}

// Returns the IP protocol. A UDP datagram's payload begins where TCP has its acknowledgment number.
std::uint8_t write_tcp_or_udp(std::uint8_t* data, const PacketSpec& spec, std::uint32_t segment_bytes,
                              std::uint64_t tag) {
  constexpr std::uint32_t kFill = kFillWord * 0x10001U;
  const bool is_tcp = spec.form == PacketForm::kTcp;
  const auto select = [is_tcp](std::uint32_t tcp_value, std::uint32_t udp_value) {
    return select_value(is_tcp, tcp_value, udp_value);
  };
  const std::uint8_t protocol = select(kTcp, kUdp);
  const bool is_syn = select(spec.tcp_flags & kTcpSyn, 0) != 0;
  const std::uint32_t flags_and_window = (is_syn ? 7U : 5U) << 28 | spec.tcp_flags << 16 | 0xFFFF;
  std::uint64_t sum = sum_pseudo_header(spec.tuple, protocol, segment_bytes) +
                      select(spec.acknowledgment, 0) + select(flags_and_window, 0) +
                      write_ports(data, spec.tuple) +
                      write_32(data + 4, select(spec.sequence, segment_bytes << 16));
  write_32(data + 8, select(spec.acknowledgment, kFill));
  write_32(data + 12, select(flags_and_window, kFill));
  write_32(data + 16, select(0, kFill));
  if (is_syn) {  // Options: a maximum segment size of 1460, a no-op and the window scale.
    sum += write_32(data + 20, 0x020405B4) + write_32(data + 24, 0x01030300 | kTcpWindowScale);
  } else {
    const std::uint32_t header_bytes = select(20, 8);
    sum += write_payload(data + header_bytes, segment_bytes - header_bytes, tag);
  }
  const std::uint16_t checksum = finish_checksum(sum);
  write_16(data + select(16, 6), checksum == 0 ? select(0, 0xFFFF) : checksum);
  return protocol;
}

void write_echo(std::uint8_t* data, const PacketSpec& spec, std::uint64_t tag) {
  const bool is_request = spec.form == PacketForm::kEchoRequest;
  const std::uint64_t sum =
      write_16(data, is_request ? 0x0800 : 0) +
      write_16(data + 4, is_request ? spec.tuple.source_port : spec.tuple.destination_port) +
      write_16(data + 6, tag) + write_payload(data + 8, spec.length - kQuoteOffset, tag);
  write_16(data + 2, finish_checksum(sum));
}

// A quoted UDP header has no checksum. The quoted IP header sums to zero.
void write_icmp_error(std::uint8_t* frame, const PacketSpec& spec) {
  constexpr std::uint16_t kQuotedSegmentBytes = 100;
  const Tuple& tuple = spec.tuple;
  const Tuple quoted{tuple.destination_address, tuple.source_address, tuple.destination_port,
                     tuple.source_port};
  const bool is_tcp = spec.form == PacketForm::kErrorAboutTcp;
  write_ip_header(
      frame + kQuoteOffset, quoted,
      {kIpHeaderBytes + kQuotedSegmentBytes, 0, kDontFragment, kInitialTtl / 2, is_tcp ? kTcp : kUdp});
  const std::uint64_t sum =
      write_16(frame + kTransportOffset, 0x0303) + write_32(frame + kTransportOffset + 4, 0) +
      write_ports(frame + kQuotedTransportOffset, quoted) +
      write_32(frame + kQuotedTransportOffset + 4, is_tcp ? spec.acknowledgment : kQuotedSegmentBytes << 16);
  write_16(frame + kTransportOffset + 2, finish_checksum(sum));
}

}  // namespace

[[gnu::flatten]] void build_frame(const PacketSpec& spec, std::uint64_t tag, std::uint8_t ttl,
                                  std::uint8_t* __restrict frame) {
  std::memset(frame + 32, port::kBufferFillByte, kCacheLineBytes - 32);
  // Only an ICMP error writes the second cache line. A needless store would take it from other caches.
  constexpr std::uint64_t kFill = kFillWord * 0x0001000100010001ULL;
  if (load_unaligned<std::uint64_t>(frame + kCacheLineBytes) != kFill) {
    std::memset(frame + kCacheLineBytes, port::kBufferFillByte, kBuiltBytes - kCacheLineBytes);
  }
  write_16(frame, 0x0200);
  write_32(frame + 2, 1);
  write_tag(frame + kSourceMacOffset, tag);
  write_16(frame + 12, 0x0800);

  IpFields ip{static_cast<std::uint16_t>(spec.length - kIpOffset), static_cast<std::uint16_t>(tag),
              kDontFragment, ttl, kUdp};
  std::uint8_t* transport = frame + kTransportOffset;
  const std::uint32_t transport_bytes = spec.length - kTransportOffset;
  if (spec.form <= PacketForm::kUdp) [[likely]] {
    ip.protocol = write_tcp_or_udp(transport, spec, transport_bytes, tag);
  } else if (spec.form == PacketForm::kFirstFragment) {
    ip.identification = spec.sequence;
    ip.fragment_word = kMoreFragments;
    write_tcp_or_udp(transport, spec, 2 * transport_bytes, tag);
  } else if (spec.form == PacketForm::kLastFragment) {
    ip.identification = spec.sequence;
    ip.fragment_word = transport_bytes / 8;
  } else {
    ip.protocol = kIcmp;
    spec.form <= PacketForm::kEchoReply ? write_echo(transport, spec, tag) : write_icmp_error(frame, spec);
  }
  write_ip_header(frame + kIpOffset, spec.tuple, ip);
}

std::uint16_t malform_frame(std::uint8_t* frame, std::uint16_t length, std::uint8_t malformation) {
  switch (malformation) {
    case 0:  // Truncated inside the transport header.
      return kTransportOffset + 3;
    case 1:  // IP version 5.
      frame[kIpOffset] = 0x55;
      break;
    case 2:  // An IP header of 16 bytes.
      frame[kIpOffset] = 0x44;
      break;
    case 3:  // A total length beyond the frame.
      write_16(frame + kIpOffset + 2, length);
      break;
    default:  // A TCP header of 16 bytes, or a UDP length of 7.
      if (frame[kIpOffset + 9] == kTcp) {
        frame[kTransportOffset + 12] = 0x40;
      } else {
        write_16(frame + kTransportOffset + 4, 7);
      }
  }
  return length;
}

std::uint64_t read_tag(const std::uint8_t* frame) {
  if (frame[kSourceMacOffset] != kTagPrefix) return kNoTag;
  return std::uint64_t{frame[kSourceMacOffset + 1]} << 32 | read_32(frame + kSourceMacOffset + 2);
}

Endpoint read_source(const std::uint8_t* frame, PacketForm form, std::uint16_t fallback_port) {
  // Indexed by PacketForm. 0: the frame has no source port.
  constexpr std::array<std::uint8_t, 8> kPortOffsets = {34, 34, 38, 0, 34, 0, 64, 64};
  const std::uint8_t offset = kPortOffsets[static_cast<std::size_t>(form)];
  return {{read_32(frame + kIpOffset + 12)}, offset == 0 ? fallback_port : read_16(frame + offset)};
}

std::uint16_t read_identification(const std::uint8_t* frame) { return read_16(frame + kIpOffset + 4); }

std::optional<Ipv4Address> parse_host_unreachable(Bytes frame) {
  const std::uint8_t* ip = frame.data() + kIpOffset;
  const std::size_t end = kIpOffset + read_16(ip + 2);
  const bool is_valid = end >= kIcmpErrorFrameBytes && end <= frame.size() &&
                        read_32(ip - 2) >> 8 == 0x080045 && ip[9] == kIcmp &&
                        read_16(frame.data() + kTransportOffset) == 0x0301 &&
                        has_valid_checksum(frame.subspan(kIpOffset, kIpHeaderBytes)) &&
                        has_valid_checksum(frame.subspan(kTransportOffset, end - kTransportOffset)) &&
                        read_32(ip + 16) == read_32(frame.data() + kQuoteOffset + 12);
  return is_valid ? std::optional(Ipv4Address{read_32(ip + 16)}) : std::nullopt;
}

std::uint64_t compute_receive_hash(const PacketSpec& spec, bool hashes_fragment_ports) {
  const Tuple& tuple = spec.tuple;
  const bool has_ports =
      spec.form <= PacketForm::kUdp || (hashes_fragment_ports && spec.form == PacketForm::kFirstFragment);
  const std::uint64_t ports = has_ports ? tuple.source_port << 16 | tuple.destination_port : 0;
  return mix_bits((std::uint64_t{tuple.source_address} << 32 | tuple.destination_address) +
                  ports * 0x9E3779B97F4A7C15);
}

std::string to_string(const PacketSpec& spec) {
  constexpr std::array kFormNames = {"TCP",
                                     "UDP",
                                     "echo request",
                                     "echo reply",
                                     "first fragment",
                                     "last fragment",
                                     "ICMP error about TCP",
                                     "ICMP error about UDP"};
  return fmt::format("{} {} > {} (flags {:#04x}, {} bytes)",
                     kFormNames.at(static_cast<std::size_t>(spec.form)), to_string(spec.tuple.get_source()),
                     to_string(Endpoint{{spec.tuple.destination_address}, spec.tuple.destination_port}),
                     spec.tcp_flags, spec.length);
}

}  // namespace ftnat::bench

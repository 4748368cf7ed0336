#include "bench/traffic/frame_builder.h"

#include <fmt/format.h>

#include "bench/traffic/frame_bytes.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kSourceMacOffset = 6;
constexpr std::size_t kQuoteOffset = 42;
constexpr std::size_t kQuotedTransportOffset = 62;

void write_words(std::uint8_t* data, const FrameWords& words) {
#pragma GCC unroll 8
  for (std::size_t index = 0; index < words.size(); ++index) write_64(data + 8 * index, words[index]);
}

bool has_valid_checksum(Bytes bytes, std::uint64_t sum = 0) { return compute_checksum(bytes, sum) == 0; }

// Returns the sum of a payload of payload_bytes, which is at least kTagBytes.
std::uint64_t write_payload(std::uint8_t* data, std::uint32_t payload_bytes, std::uint64_t tag) {
  write_16(data, add_tag_prefix(tag) >> 32);
  write_32(data + 2, tag);
  return sum_payload(payload_bytes, tag);
}

void write_ip_header(std::uint8_t* data, const Tuple& tuple, const IpFields& fields) {
  std::array<std::uint8_t, kCacheLineBytes> frame;
  write_words(frame.data(), compute_ip_words(tuple, fields, 0));
  std::memcpy(data, &frame[kIpOffset], kIpHeaderBytes);
}

std::uint64_t write_ports(std::uint8_t* data, const Tuple& tuple) {
  return write_32(data, tuple.source_port << 16 | tuple.destination_port);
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

[[gnu::noinline]] void write_fragment_or_icmp(const PacketSpec& spec, std::uint64_t tag, std::uint8_t ttl,
                                              std::uint8_t* frame) {
  const auto total_length = static_cast<std::uint16_t>(spec.length - kIpOffset);
  const auto transport_bytes = static_cast<std::uint16_t>(spec.length - kTransportOffset);
  if (is_fragment(spec.form)) {
    IpFields ip{total_length, static_cast<std::uint16_t>(spec.sequence), kMoreFragments, ttl, kUdp};
    if (spec.form == PacketForm::kFirstFragment)
      return write_words(frame, compute_transport_words(spec, ip, 2ULL * transport_bytes, tag));
    ip.fragment_word = transport_bytes / 8;
    return write_words(frame, compute_ip_words(spec.tuple, ip, tag));
  }
  const IpFields ip{total_length, static_cast<std::uint16_t>(tag), kDontFragment, ttl, kIcmp};
  write_words(frame, compute_ip_words(spec.tuple, ip, tag));
  spec.form <= PacketForm::kEchoReply ? write_echo(frame + kTransportOffset, spec, tag)
                                      : write_icmp_error(frame, spec);
}

}  // namespace

[[gnu::flatten]] void build_frame(const PacketSpec& spec, std::uint64_t tag, std::uint8_t ttl,
                                  std::uint8_t* __restrict frame) {
  // Only an ICMP error writes the second cache line. A needless store would take it from other caches.
  if (load_unaligned<std::uint64_t>(frame + kCacheLineBytes) != kFillPattern)
    std::memset(frame + kCacheLineBytes, port::kBufferFillByte, kBuiltBytes - kCacheLineBytes);
  if (spec.form > PacketForm::kUdp) [[unlikely]]
    return write_fragment_or_icmp(spec, tag, ttl, frame);
  write_words(frame, compute_frame_words(spec, tag, ttl));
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

std::optional<PacketSpec> parse_empty_reset(Bytes frame) {
  constexpr std::size_t kSegmentBytes = 20;
  constexpr std::uint16_t kDataOffsetAndRst = 0x5004;
  constexpr std::uint16_t kAckFlag = 0x10;
  if (frame.size() < kTransportOffset + kSegmentBytes) return std::nullopt;
  const std::uint8_t* ip = frame.data() + kIpOffset;
  const std::uint64_t pseudo_header_sum =
      std::uint64_t{read_32(ip + 12)} + read_32(ip + 16) + kTcp + kSegmentBytes;
  const bool is_valid = read_32(ip - 2) >> 8 == 0x080045 &&
                        read_16(ip + 2) == kIpHeaderBytes + kSegmentBytes && ip[9] == kTcp &&
                        (read_16(frame.data() + kTransportOffset + 12) & ~kAckFlag) == kDataOffsetAndRst &&
                        has_valid_checksum(frame.subspan(kIpOffset, kIpHeaderBytes)) &&
                        has_valid_checksum(frame.subspan(kTransportOffset, kSegmentBytes), pseudo_header_sum);
  if (!is_valid) return std::nullopt;
  const std::uint8_t* tcp = frame.data() + kTransportOffset;
  return PacketSpec{
      .tuple = {read_32(ip + 16), read_32(ip + 12), static_cast<std::uint16_t>(read_16(tcp + 2)),
                static_cast<std::uint16_t>(read_16(tcp))},
      .acknowledgment = read_32(tcp + 4)};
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

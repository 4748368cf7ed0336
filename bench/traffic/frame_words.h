// The first cache line of a TCP or UDP frame, computed in registers. See frame_builder.h for the contents.
#pragma once

#include "bench/traffic/frame_builder.h"
#include "bench/traffic/sampling.h"
#include "port/network_end.h"

namespace ftnat::bench {

constexpr std::uint32_t kIpOffset = 14;
constexpr std::uint32_t kTransportOffset = 34;
constexpr std::uint32_t kTagBytes = 6;
constexpr std::uint64_t kTagPrefix = 0x06;  // A locally administered unicast MAC address.
constexpr std::uint8_t kTcp = 6;
constexpr std::uint8_t kUdp = 17;
constexpr std::uint16_t kDontFragment = 0x4000;
constexpr std::uint64_t kFillPattern = port::kBufferFillByte * 0x0101010101010101ULL;

// Each word is eight bytes of the frame as a big-endian number.
using FrameWords = std::array<std::uint64_t, kCacheLineBytes / 8>;

struct IpFields {
  std::uint16_t total_length;
  std::uint16_t identification;
  std::uint16_t fragment_word;
  std::uint8_t ttl;
  std::uint8_t protocol;
};

// A positive one's complement sum is congruent to the plain sum modulo 0xFFFF, and is never 0.
inline std::uint64_t finish_checksum(std::uint64_t sum) { return 0xFFFE - (sum - 1) % 0xFFFF; }

inline std::uint64_t add_tag_prefix(std::uint64_t tag) { return kTagPrefix << 40 | tag; }

// The sum of a payload that is empty, or the tag and then fill bytes.
inline std::uint64_t sum_payload(std::uint64_t payload_bytes, std::uint64_t tag) {
  const std::uint64_t fill_bytes = payload_bytes - kTagBytes;
  const std::uint64_t sum = add_tag_prefix(tag) + fill_bytes / 2 * (kFillPattern & 0xFFFF) +
                            fill_bytes % 2 * (kFillPattern & 0xFF00);
  return select_value(payload_bytes != 0, sum, 0);
}

// The Ethernet and IP headers, and fill bytes behind them.
[[gnu::always_inline]] inline FrameWords compute_ip_words(const Tuple& tuple, const IpFields& ip,
                                                          std::uint64_t tag) {
  const std::uint64_t first_fields = std::uint64_t{ip.total_length} << 16 | ip.identification;
  const std::uint64_t last_fields = std::uint64_t{ip.fragment_word} << 16 | ip.ttl << 8 | ip.protocol;
  const std::uint64_t source = tuple.source_address;
  const std::uint64_t destination = tuple.destination_address;
  const std::uint64_t checksum = finish_checksum(0x4500 + first_fields + last_fields + source + destination);
  return {0x020000000001ULL << 16 | add_tag_prefix(tag) >> 32,
          tag << 32 | 0x08004500,
          first_fields << 32 | last_fields,
          checksum << 48 | source << 16 | destination >> 16,
          destination << 48 | kFillPattern >> 16,
          kFillPattern,
          kFillPattern,
          kFillPattern};
}

// For a TCP segment or a UDP datagram of segment_bytes. It sets ip.protocol, and takes no branch.
[[gnu::always_inline]] inline FrameWords compute_transport_words(const PacketSpec& spec, IpFields ip,
                                                                 std::uint64_t segment_bytes,
                                                                 std::uint64_t tag) {
  // A maximum segment size of 1460, a no-op and the window scale.
  constexpr std::uint64_t kSynOptions = 0x020405B401030300 | kTcpWindowScale;
  constexpr std::uint64_t kWindow = 0xFFFF;
  const bool is_tcp = spec.form == PacketForm::kTcp;
  const auto select = [is_tcp](std::uint64_t tcp_value, std::uint64_t udp_value) {
    return select_value(is_tcp, tcp_value, udp_value);
  };
  const Tuple& tuple = spec.tuple;
  const bool is_syn = is_tcp & ((spec.tcp_flags & kTcpSyn) != 0);
  const std::uint64_t header_words = 5 + 2 * std::uint64_t{is_syn};
  const std::uint64_t flags = header_words << 12 | spec.tcp_flags;
  const std::uint64_t ports = std::uint64_t{tuple.source_port} << 16 | tuple.destination_port;
  const std::uint64_t sequence = spec.sequence;
  const std::uint64_t acknowledgment = spec.acknowledgment;
  const std::uint64_t payload_bytes = select_value(is_syn, std::uint64_t{0}, segment_bytes - select(20, 8));
  const std::uint64_t payload =
      select_value(payload_bytes != 0, add_tag_prefix(tag) << 16 | (kFillPattern & 0xFFFF), kFillPattern);
  const std::uint64_t tcp_end = select_value(is_syn, kSynOptions, payload);
  ip.protocol = select(kTcp, kUdp);
  const std::uint64_t checksum = finish_checksum(
      std::uint64_t{tuple.source_address} + tuple.destination_address + ip.protocol + segment_bytes + ports +
      select(sequence + acknowledgment + flags + kWindow, segment_bytes) +
      select_value(is_syn, kSynOptions % 0xFFFF, 0) + sum_payload(payload_bytes, tag));
  const std::uint64_t udp_checksum = select_value(checksum != 0, checksum, 0xFFFF);

  FrameWords words = compute_ip_words(tuple, ip, tag);
  words[4] = words[4] >> 48 << 48 | ports << 16 | select(sequence >> 16, segment_bytes);
  words[5] = select(sequence << 48 | acknowledgment << 16 | flags, udp_checksum << 48 | payload >> 16);
  words[6] = select(kWindow << 48 | checksum << 32 | tcp_end >> 48, kFillPattern);
  words[7] = select(tcp_end << 16 | (kFillPattern & 0xFFFF), kFillPattern);
  return words;
}

// Requires PacketForm::kTcp or PacketForm::kUdp.
[[gnu::always_inline]] inline FrameWords compute_frame_words(const PacketSpec& spec, std::uint64_t tag,
                                                             std::uint8_t ttl) {
  return compute_transport_words(spec,
                                 {static_cast<std::uint16_t>(spec.length - kIpOffset),
                                  static_cast<std::uint16_t>(tag), kDontFragment, ttl},
                                 spec.length - kTransportOffset, tag);
}

}  // namespace ftnat::bench

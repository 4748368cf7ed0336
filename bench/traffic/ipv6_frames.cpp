#include "bench/traffic/ipv6_frames.h"

#include "bench/traffic/frame_bytes.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kIpv6HeaderBytes = 40;
constexpr std::size_t kExtensionBytes = 8;  // Of the Fragment header.
constexpr std::size_t kIcmpHeaderBytes = 8;
constexpr std::uint8_t kIpv6Fragment = 44;
constexpr std::uint8_t kIcmpv6 = 58;
constexpr std::uint16_t kFragmentUnitsMask = 0x1FFF;
constexpr std::size_t kMaxLengthWithoutDontFragment = 1260;  // RFC 7915, section 5.1.

// The last byte of the destination MAC address tells whether a frame was sent as IPv6.
constexpr std::size_t kFamilyOffset = 5;
constexpr std::uint8_t kSentAsIpv4 = 1;
constexpr std::uint8_t kSentAsIpv6 = 6;
constexpr std::uint8_t kInvalidFamily = 0;

// The types and codes of ICMP and of ICMPv6: echo, port unreachable, and the NAT's refusal.
constexpr std::array<std::array<std::uint16_t, 2>, 4> kIcmpMessages = {
    {{0x0800, 0x8000}, {0x0000, 0x8100}, {0x0303, 0x0104}, {0x0301, 0x0103}}};
constexpr std::size_t kFirstErrorIndex = 2;

// An IP header of either family.
struct IpHeader {
  IpFields fields;
  std::uint32_t subscriber;
  std::uint32_t server;
  bool is_from_subscriber;

  [[nodiscard]] std::uint16_t get_transport_bytes() const { return fields.total_length - kIpHeaderBytes; }
  [[nodiscard]] bool is_fragment() const { return (fields.fragment_word & ~kDontFragment) != 0; }
  [[nodiscard]] Ipv6Address get_server_ipv6() const { return {Ipv6Plan::kNat64Prefix.address.high, server}; }
  [[nodiscard]] std::uint64_t sum_ipv6_addresses() const {
    const Ipv6Address host = Ipv6Plan::get_host({subscriber});
    return (host.high >> 32) + subscriber + (host.low >> 32) + (host.low & UINT32_MAX) +
           Ipv6Plan::kNat64Prefix.address.high % 0xFFFF + server;
  }
  [[nodiscard]] std::uint64_t sum_icmpv6_pseudo_header() const {
    return sum_ipv6_addresses() + kIcmpv6 + get_transport_bytes();
  }
};

IpHeader read_ipv4_header(const std::uint8_t* ip, bool is_from_subscriber) {
  return {{read_16(ip + 2), read_16(ip + 4), read_16(ip + 6), ip[8], ip[9]},
          read_32(ip + (is_from_subscriber ? 12 : 16)),
          read_32(ip + (is_from_subscriber ? 16 : 12)),
          is_from_subscriber};
}

// Reads the IPv6 header at the start of `bytes` and removes it from them. False if it is not exactly what an
// IPv4 header of the generator becomes.
bool read_ipv6_header(const Ipv6Plan& plan, MutableBytes& bytes, bool is_from_subscriber, IpHeader& header) {
  if (bytes.size() < kIpv6HeaderBytes + kExtensionBytes) return false;
  const std::uint8_t* ip = bytes.data();
  const Ipv6Address host = load_ipv6_address(ip + (is_from_subscriber ? 8 : 24));
  const Ipv6Address server = load_ipv6_address(ip + (is_from_subscriber ? 24 : 8));
  header = {{static_cast<std::uint16_t>(read_16(ip + 4) + kIpHeaderBytes), 0, kDontFragment, ip[7], ip[6]},
            Ipv6Plan::get_subscriber(host).value,
            static_cast<std::uint32_t>(server.low),
            is_from_subscriber};
  IpFields& fields = header.fields;
  bytes = bytes.subspan(kIpv6HeaderBytes);
  if (fields.protocol == kIpv6Fragment) {
    const std::uint16_t word = read_16(&bytes[2]);
    fields = {static_cast<std::uint16_t>(fields.total_length - kExtensionBytes), read_16(&bytes[6]),
              static_cast<std::uint16_t>(word / 8 | (word % 2 != 0 ? kMoreFragments : 0)), ip[7], bytes[0]};
    if (bytes[1] != 0 || (word & 6) != 0 || read_16(&bytes[4]) != 0) return false;
    bytes = bytes.subspan(kExtensionBytes);
  }
  if (fields.protocol == kIcmp) return false;
  if (fields.protocol == kIcmpv6) fields.protocol = kIcmp;
  return read_32(ip) == 0x60000000 && plan.is_ipv6({header.subscriber}) &&
         host == Ipv6Plan::get_host({header.subscriber}) && server == header.get_server_ipv6();
}

// These two write a header that ends at `end`, and return its start.
std::uint8_t* write_ipv4_header(std::uint8_t* end, const IpHeader& header) {
  const Tuple tuple = header.is_from_subscriber ? Tuple{header.subscriber, header.server}
                                                : Tuple{header.server, header.subscriber};
  const FrameWords words = compute_ip_words(tuple, header.fields, 0);
  std::uint8_t* ip = end - kIpHeaderBytes;
  write_16(ip, words[1]);
  write_64(ip + 2, words[2]);
  write_64(ip + 10, words[3]);
  write_16(ip + 18, words[4] >> 48);
  return ip;
}

std::uint8_t* write_ipv6_header(std::uint8_t* end, const IpHeader& header) {
  std::uint64_t next_header = header.fields.protocol == kIcmp ? kIcmpv6 : header.fields.protocol;
  std::uint64_t payload_bytes = header.get_transport_bytes();
  if (header.is_fragment()) {
    const std::uint16_t word = header.fields.fragment_word;
    const std::uint64_t offset_and_flag =
        (word & kFragmentUnitsMask) * 8 + ((word & kMoreFragments) != 0 ? 1 : 0);
    end -= kExtensionBytes;
    write_64(end, std::exchange(next_header, kIpv6Fragment) << 56 | offset_and_flag << 32 |
                      std::uint64_t{0xF00D} << 16 | header.fields.identification);
    payload_bytes += kExtensionBytes;
  }
  std::uint8_t* ip = end - kIpv6HeaderBytes;
  write_64(ip, 0x6ULL << 60 | payload_bytes << 16 | next_header << 8 | header.fields.ttl);
  store_ipv6_address(ip + (header.is_from_subscriber ? 8 : 24), Ipv6Plan::get_host({header.subscriber}));
  store_ipv6_address(ip + (header.is_from_subscriber ? 24 : 8), header.get_server_ipv6());
  return ip;
}

// A checksum that was wrong stays wrong. The sums are below 2^40.
std::uint16_t update_checksum(std::uint8_t* field, std::uint64_t removed_sum, std::uint64_t added_sum) {
  return write_16(field, finish_checksum(0xFFFF'FFFF'FFFFULL - read_16(field) - removed_sum + added_sum));
}

// For TCP, UDP and later fragments. False if UDP has no checksum.
bool convert_segment(std::uint8_t* transport, const IpHeader& header, bool is_to_ipv6) {
  if ((header.fields.fragment_word & kFragmentUnitsMask) != 0) return true;
  const bool is_udp = header.fields.protocol == kUdp;
  std::uint8_t* field = transport + (is_udp ? 6 : 16);
  if (is_udp & (read_16(field) == 0)) return false;
  const std::array sums = {std::uint64_t{header.subscriber} + header.server, header.sum_ipv6_addresses()};
  if ((update_checksum(field, sums[!is_to_ipv6], sums[is_to_ipv6]) == 0) & is_udp) write_16(field, 0xFFFF);
  return true;
}

// Makes `message` that of the other family, with the same end, and sets the length in `header`. False for a
// message that a workload does not have, or a wrong checksum. No quote has a transport checksum that is read.
[[gnu::noinline]] bool convert_icmp(const Ipv6Plan& plan, MutableBytes& message, IpHeader& header,
                                    bool is_to_ipv6) {
  std::size_t index = 0;
  while (index < kIcmpMessages.size() && kIcmpMessages[index][!is_to_ipv6] != read_16(message.data()))
    ++index;
  if (index == kIcmpMessages.size() ||
      compute_checksum(message, is_to_ipv6 ? 0 : header.sum_icmpv6_pseudo_header()) != 0)
    return false;
  if (index >= kFirstErrorIndex) {
    const std::uint32_t parameter = read_32(&message[4]);
    MutableBytes quote = message.subspan(kIcmpHeaderBytes);
    IpHeader quoted{};
    std::uint8_t* start = nullptr;
    if (is_to_ipv6) {
      start = write_ipv6_header(&quote[kIpHeaderBytes],
                                read_ipv4_header(quote.data(), !header.is_from_subscriber));
    } else if (read_ipv6_header(plan, quote, !header.is_from_subscriber, quoted)) {
      start = write_ipv4_header(quote.data(), quoted);
    } else {
      return false;
    }
    message = {start - kIcmpHeaderBytes, message.data() + message.size()};
    write_32(&message[4], parameter);
    header.fields.total_length = kIpHeaderBytes + message.size();
  }
  write_32(message.data(), std::uint32_t{kIcmpMessages[index][is_to_ipv6]} << 16);
  write_16(&message[2], compute_checksum(message, is_to_ipv6 ? header.sum_icmpv6_pseudo_header() : 0));
  return true;
}

// Converts `transport`, the payload of the frame's packet, and writes the headers before it.
[[gnu::always_inline]] inline bool convert_packet(const Ipv6Plan& plan, Frame& frame, MutableBytes transport,
                                                  IpHeader header, bool is_to_ipv6) {
  const auto macs = load_unaligned<std::array<std::uint8_t, 12>>(frame.data);
  if (header.fields.protocol == kIcmp ? !convert_icmp(plan, transport, header, is_to_ipv6)
                                      : !convert_segment(transport.data(), header, is_to_ipv6))
    return false;
  frame.data = (is_to_ipv6 ? write_ipv6_header : write_ipv4_header)(transport.data(), header) - kIpOffset;
  frame.length = transport.data() + transport.size() - frame.data;
  std::memcpy(frame.data, macs.data(), macs.size());
  write_16(frame.data + macs.size(), is_to_ipv6 ? 0x86DD : 0x0800);
  return true;
}

// The generator's identification is the end of the tag, which is the source MAC address.
std::uint16_t get_sent_identification(const Frame& frame) { return read_16(frame.data + 10); }

// A packet from IPv6 has an identification that the NAT chose, and DF only if it is long. Gives the header
// `identification` and DF, unless it is a fragment. False if its DF is wrong.
bool restore_dont_fragment(std::uint8_t* ip, std::uint16_t identification) {
  const std::uint32_t word = read_32(ip + 4);
  if ((word & (kMoreFragments | kFragmentUnitsMask)) != 0) return true;
  update_checksum(ip + 10, word, write_32(ip + 4, std::uint32_t{identification} << 16 | kDontFragment));
  return (word & UINT16_MAX) == (read_16(ip + 2) > kMaxLengthWithoutDontFragment ? kDontFragment : 0);
}

bool convert_emitted_ipv4(const Ipv6Plan& plan, Frame& frame, bool was_ipv6) {
  std::uint8_t* ip = frame.data + kIpOffset;
  if (frame.side == Side::kInside && plan.is_ipv6({read_32(ip + 16)})) return false;
  if (!was_ipv6) return true;
  const bool is_error = ip[9] == kIcmp && ip[kIpHeaderBytes] == kIcmpMessages[kFirstErrorIndex][0] >> 8;
  return frame.length == kIpOffset + read_16(ip + 2) &&
         restore_dont_fragment(ip, get_sent_identification(frame)) &&
         (!is_error || restore_dont_fragment(ip + kIpHeaderBytes + kIcmpHeaderBytes, 0));
}

bool convert_emitted_ipv6(const Ipv6Plan& plan, Frame& frame) {
  MutableBytes bytes(frame.data + kIpOffset, frame.length - kIpOffset);
  IpHeader header{};
  if (frame.side != Side::kInside || !read_ipv6_header(plan, bytes, false, header) ||
      bytes.size() != header.get_transport_bytes() || bytes.size() < kIcmpHeaderBytes)
    return false;
  if (header.fields.fragment_word == kDontFragment)
    header.fields.identification = get_sent_identification(frame);
  return convert_packet(plan, frame, bytes, header, false);
}

}  // namespace

[[gnu::flatten]] void convert_sent_frame(const Ipv6Plan& plan, Frame& frame) {
  std::uint8_t* ip = frame.data + kIpOffset;
  if (frame.side != Side::kInside || !plan.is_ipv6({read_32(ip + 12)})) return;
  const IpHeader header = read_ipv4_header(ip, true);
  if (ip[0] == 0x45 && kIpOffset + header.fields.total_length <= frame.length &&
      convert_packet(plan, frame, {ip + kIpHeaderBytes, header.get_transport_bytes()}, header, true))
    frame.data[kFamilyOffset] = kSentAsIpv6;
}

[[gnu::flatten]] void convert_emitted_frame(const Ipv6Plan& plan, Frame& frame) {
  if (frame.length < kIpOffset + kIpHeaderBytes) return;
  // In a reply of the NAT, the destination MAC address is a tag.
  const bool is_forwarded = read_tag(frame.data) != kNoTag;
  const bool was_ipv6 = is_forwarded && frame.data[kFamilyOffset] == kSentAsIpv6;
  const bool is_ipv6 = read_16(frame.data + kIpOffset - 2) == 0x86DD;
  if (!(is_ipv6 ? convert_emitted_ipv6(plan, frame) : convert_emitted_ipv4(plan, frame, was_ipv6))) {
    frame.data[kFamilyOffset] = kInvalidFamily;
    return;
  }
  if (was_ipv6) frame.data[kFamilyOffset] = kSentAsIpv4;
  // IPv6 has removed the padding.
  if (is_forwarded && (was_ipv6 || is_ipv6) && frame.length < kMinWireBytes) {
    std::memset(frame.data + frame.length, port::kBufferFillByte, kMinWireBytes - frame.length);
    frame.length = kMinWireBytes;
  }
}

}  // namespace ftnat::bench

// Field offsets of the IPv6 header, its Fragment header (RFC 8200), and the ICMPv6 types (RFC 4443).
#pragma once

#include "base/ipv6_address.h"
#include "packet/checksum.h"

namespace ftnat::packet {

constexpr std::size_t kMinIpv6Mtu = 1280;
constexpr std::size_t kIpv6HeaderBytes = 40;
constexpr std::size_t kIpv6ExtraHeaderBytes = kIpv6HeaderBytes - kIpHeaderBytes;
constexpr std::size_t kIpv6PayloadLengthOffset = 4;
constexpr std::size_t kIpv6NextHeaderOffset = 6;
constexpr std::size_t kIpv6HopLimitOffset = 7;
constexpr std::size_t kIpv6SourceOffset = 8;
constexpr std::size_t kIpv6DestinationOffset = 24;

constexpr std::uint8_t kNextHeaderHopByHop = 0;
constexpr std::uint8_t kNextHeaderRouting = 43;
constexpr std::uint8_t kNextHeaderFragment = 44;
constexpr std::uint8_t kNextHeaderIcmpv6 = 58;
constexpr std::uint8_t kNextHeaderDestinationOptions = 60;

constexpr std::size_t kFragmentHeaderBytes = 8;
constexpr std::size_t kFragmentFieldOffset = 2;
constexpr std::size_t kFragmentIdentificationOffset = 4;
// The bits of the field at kFragmentFieldOffset.
constexpr std::uint16_t kIpv6FragmentBytesMask = 0xFFF8;
constexpr std::uint16_t kIpv6MoreFragments = 1;

constexpr std::uint8_t kIcmpv6Unreachable = 1;
constexpr std::uint8_t kIcmpv6PacketTooBig = 2;
constexpr std::uint8_t kIcmpv6TimeExceeded = 3;
constexpr std::uint8_t kIcmpv6ParameterProblem = 4;
constexpr std::uint8_t kIcmpv6EchoRequest = 128;
constexpr std::uint8_t kIcmpv6EchoReply = 129;

inline bool is_ipv6_header_start(std::uint8_t first_byte) { return first_byte >> 4 == 6; }

inline std::uint8_t get_traffic_class(const std::uint8_t* ip) { return load_be16(ip) >> 4; }

// What the addresses of the header at `ip` add to a transport checksum.
inline ChecksumDelta sum_ipv6_addresses(const std::uint8_t* ip) {
  ChecksumDelta sum = 0;
#pragma GCC unroll 8
  for (std::size_t offset = kIpv6SourceOffset; offset < kIpv6HeaderBytes; offset += 4)
    sum += load_unaligned<std::uint32_t>(ip + offset);
  return sum;
}

// RFC 8200, section 8.1.
inline ChecksumDelta sum_ipv6_pseudo_header(const std::uint8_t* ip, std::uint8_t next_header,
                                            std::uint16_t transport_length) {
  return sum_ipv6_addresses(ip) + __builtin_bswap16(next_header) + __builtin_bswap16(transport_length);
}

// The flow label is 0 (RFC 7915, section 4.1).
struct Ipv6Header {
  std::uint8_t traffic_class = 0;
  std::uint16_t payload_length = 0;
  std::uint8_t next_header = 0;
  std::uint8_t hop_limit = 0;
  Ipv6Address source;
  Ipv6Address destination;
};

inline void store_ipv6_header(std::uint8_t* ip, const Ipv6Header& header) {
  store_unaligned(ip, __builtin_bswap64(std::uint64_t{0x600U | header.traffic_class} << 52 |
                                        std::uint64_t{header.payload_length} << 16 | header.next_header << 8 |
                                        header.hop_limit));
  store_ipv6_address(ip + kIpv6SourceOffset, header.source);
  store_ipv6_address(ip + kIpv6DestinationOffset, header.destination);
}

}  // namespace ftnat::packet

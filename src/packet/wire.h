// Field offsets of the Ethernet, IPv4, TCP, UDP and ICMP headers, and big-endian accessors.
// The accessors check no lengths: parse_packet() does that once.
#pragma once

#include <bit>

#include "base/types.h"

namespace ftnat::packet {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kMacAddressBytes = 6;
constexpr std::size_t kEthernetHeaderBytes = 14;
constexpr std::size_t kVlanTagBytes = 4;
constexpr std::size_t kMaxVlanTagCount = 2;
constexpr std::uint16_t kEtherTypeIpv4 = 0x0800;
constexpr std::uint16_t kEtherTypeIpv6 = 0x86DD;

constexpr std::size_t kIpHeaderBytes = 20;  // Without options.
constexpr std::size_t kIpLengthOffset = 2;
constexpr std::size_t kIpIdentificationOffset = 4;
constexpr std::size_t kIpFragmentOffset = 6;
constexpr std::size_t kIpTtlOffset = 8;
constexpr std::size_t kIpProtocolOffset = 9;
constexpr std::size_t kIpChecksumOffset = 10;
constexpr std::size_t kIpSourceOffset = 12;
constexpr std::size_t kIpDestinationOffset = 16;
// The bits of the field at kIpFragmentOffset.
constexpr std::uint16_t kIpDontFragment = 0x4000;
constexpr std::uint16_t kIpMoreFragments = 0x2000;
constexpr std::uint16_t kIpFragmentUnitsMask = 0x1FFF;
constexpr std::size_t kFragmentUnitBytes = 8;

constexpr std::size_t kTcpHeaderBytes = 20;  // Without options.
constexpr std::size_t kTcpSequenceOffset = 4;
constexpr std::size_t kTcpAcknowledgmentOffset = 8;
constexpr std::size_t kTcpDataOffsetOffset = 12;
constexpr std::size_t kTcpFlagsOffset = 13;
constexpr std::size_t kTcpChecksumOffset = 16;

constexpr std::size_t kUdpHeaderBytes = 8;
constexpr std::size_t kUdpLengthOffset = 4;
constexpr std::size_t kUdpChecksumOffset = 6;

constexpr std::size_t kIcmpHeaderBytes = 8;
constexpr std::size_t kIcmpChecksumOffset = 2;
constexpr std::size_t kIcmpIdentifierOffset = 4;
constexpr std::size_t kIcmpMtuOffset = 6;

// IP and TCP options share this encoding.
constexpr std::uint8_t kOptionEndOfList = 0;
constexpr std::uint8_t kOptionNoOperation = 1;

inline std::uint16_t load_be16(const std::uint8_t* data) {
  return __builtin_bswap16(load_unaligned<std::uint16_t>(data));
}
inline std::uint32_t load_be32(const std::uint8_t* data) {
  return __builtin_bswap32(load_unaligned<std::uint32_t>(data));
}
inline std::uint64_t load_be64(const std::uint8_t* data) {
  return __builtin_bswap64(load_unaligned<std::uint64_t>(data));
}

template <class Value>
void store_unaligned(std::uint8_t* data, Value value) {
  std::memcpy(data, &value, sizeof value);
}
inline void store_be16(std::uint8_t* data, std::uint16_t value) {
  store_unaligned(data, __builtin_bswap16(value));
}
inline void store_be32(std::uint8_t* data, std::uint32_t value) {
  store_unaligned(data, __builtin_bswap32(value));
}

// Version 4 and a header length of at least kIpHeaderBytes.
inline bool is_ipv4_header_start(std::uint8_t first_byte) { return first_byte >= 0x45 && first_byte <= 0x4F; }

inline bool is_ip_fragment(const std::uint8_t* ip) {
  return (load_be16(ip + kIpFragmentOffset) & (kIpMoreFragments | kIpFragmentUnitsMask)) != 0;
}

// The length of the first IP or TCP option in `options`; 0 at the end of the list or if it is inconsistent.
inline std::size_t get_option_length(Bytes options) {
  if (options.empty() || options[0] == kOptionEndOfList) return 0;
  if (options[0] == kOptionNoOperation) return 1;
  return options.size() >= 2 && options[1] >= 2 && options[1] <= options.size() ? options[1] : 0;
}

// The length of the IPv4 header at `ip`, options included.
inline std::size_t get_ip_header_length(const std::uint8_t* ip) { return (ip[0] & 0x0FU) * 4; }

}  // namespace ftnat::packet

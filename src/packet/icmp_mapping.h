// Which ICMPv6 error stands for which ICMP error (RFC 7915, sections 4.2 and 5.2).
#pragma once

#include <optional>

#include "packet/icmp_type.h"
#include "packet/ipv6_wire.h"

namespace ftnat::packet {

struct IcmpHeader {
  std::uint8_t type = 0;
  std::uint8_t code = 0;
  std::uint32_t parameter = 0;  // The second word: an MTU, a pointer, or RFC 4884's length.
};

inline IcmpHeader load_icmp_header(const std::uint8_t* icmp) {
  return {icmp[0], icmp[1], load_be32(icmp + 4)};
}

// The checksum is 0.
inline void store_icmp_header(std::uint8_t* icmp, const IcmpHeader& header) {
  store_be32(icmp, std::uint32_t{header.type} << 24 | header.code << 16);
  store_be32(icmp + 4, header.parameter);
}

constexpr std::uint8_t kIcmpFragmentationNeededCode = 4;

// These two are empty for a message that must be dropped. They translate a pointer, copy an MTU unchanged,
// and clear the rest of the parameter.
std::optional<IcmpHeader> map_error_to_icmpv6(const IcmpHeader& icmpv4);
std::optional<IcmpHeader> map_error_to_icmpv4(const IcmpHeader& icmpv6);

// Replaces the checksum of a whole ICMPv6 message, whose IPv6 header is at `ip`.
inline void fill_icmpv6_checksum(const std::uint8_t* ip, MutableBytes icmp) {
  fill_checksum(icmp, kIcmpChecksumOffset);
  adjust_checksum(&icmp[kIcmpChecksumOffset], sum_ipv6_pseudo_header(ip, kNextHeaderIcmpv6, icmp.size()));
}

}  // namespace ftnat::packet

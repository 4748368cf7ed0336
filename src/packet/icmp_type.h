// The ICMP types (RFC 792, RFC 950) that the NAT translates, by role.
#pragma once

#include <cstdint>

namespace ftnat::packet {

constexpr std::uint8_t kIcmpEchoReply = 0;
constexpr std::uint8_t kIcmpUnreachable = 3;
constexpr std::uint8_t kIcmpEchoRequest = 8;
constexpr std::uint8_t kIcmpTimeExceeded = 11;
constexpr std::uint8_t kIcmpParameterProblem = 12;
constexpr std::uint8_t kIcmpTimestampRequest = 13;
constexpr std::uint8_t kIcmpTimestampReply = 14;
constexpr std::uint8_t kIcmpMaskRequest = 17;
constexpr std::uint8_t kIcmpMaskReply = 18;

enum class IcmpRole : std::uint8_t { kRequest, kReply, kError, kUnsupported };

// Redirects and router discovery have meaning on one link only, and source quench is obsolete.
constexpr IcmpRole get_icmp_role(std::uint8_t type) {
  switch (type) {
    case kIcmpEchoRequest:
    case kIcmpTimestampRequest:
    case kIcmpMaskRequest:
      return IcmpRole::kRequest;
    case kIcmpEchoReply:
    case kIcmpTimestampReply:
    case kIcmpMaskReply:
      return IcmpRole::kReply;
    case kIcmpUnreachable:
    case kIcmpTimeExceeded:
    case kIcmpParameterProblem:
      return IcmpRole::kError;
    default:
      return IcmpRole::kUnsupported;
  }
}

}  // namespace ftnat::packet

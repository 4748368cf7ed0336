#include "packet/icmp_mapping.h"

#include <array>

namespace ftnat::packet {
namespace {

constexpr std::uint8_t kUnmapped = 0xFF;
constexpr std::uint8_t kProtocolUnreachableCode = 2;
constexpr std::uint8_t kUnknownNextHeaderCode = 1;

// Tables from the value in the received message to the translated one.
constexpr std::array<std::uint8_t, 16> kIcmpv6UnreachableCodes = {
    0, 0, kUnmapped, 4, kUnmapped, 0, 0, 0, 0, 1, 1, 0, 0, 1, kUnmapped, 1};
constexpr std::array<std::uint8_t, 5> kIcmpv4UnreachableCodes = {1, 10, 1, 1, 3};
// RFC 7915, figures 3 and 6.
constexpr std::array<std::uint8_t, kIpHeaderBytes> kIpv6Pointers = {
    0,         1,         4, 4, kUnmapped, kUnmapped, kUnmapped, kUnmapped, 7,  6,
    kUnmapped, kUnmapped, 8, 8, 8,         8,         24,        24,        24, 24};
constexpr auto kIpv4Pointers = [] {
  std::array<std::uint8_t, kIpv6HeaderBytes> pointers = {0, 1, kUnmapped, kUnmapped, 2, 2, 9, 8};
  for (std::size_t offset = kIpv6SourceOffset; offset < kIpv6HeaderBytes; ++offset)
    pointers[offset] = offset < kIpv6DestinationOffset ? kIpSourceOffset : kIpDestinationOffset;
  return pointers;
}();

std::optional<std::uint8_t> map_value(Bytes table, std::uint32_t value) {
  if (value >= table.size() || table[value] == kUnmapped) return std::nullopt;
  return table[value];
}

}  // namespace

std::optional<IcmpHeader> map_error_to_icmpv6(const IcmpHeader& icmpv4) {
  if (icmpv4.type == kIcmpTimeExceeded) return IcmpHeader{kIcmpv6TimeExceeded, icmpv4.code};
  if (icmpv4.type == kIcmpUnreachable) {
    if (icmpv4.code == kProtocolUnreachableCode)
      return IcmpHeader{kIcmpv6ParameterProblem, kUnknownNextHeaderCode, kIpv6NextHeaderOffset};
    if (icmpv4.code == kIcmpFragmentationNeededCode)
      return IcmpHeader{kIcmpv6PacketTooBig, 0, icmpv4.parameter & UINT16_MAX};
    if (const auto code = map_value(kIcmpv6UnreachableCodes, icmpv4.code))
      return IcmpHeader{kIcmpv6Unreachable, *code};
  }
  if (icmpv4.type == kIcmpParameterProblem && (icmpv4.code == 0 || icmpv4.code == 2)) {
    if (const auto pointer = map_value(kIpv6Pointers, icmpv4.parameter >> 24))
      return IcmpHeader{kIcmpv6ParameterProblem, 0, *pointer};
  }
  return std::nullopt;
}

std::optional<IcmpHeader> map_error_to_icmpv4(const IcmpHeader& icmpv6) {
  if (icmpv6.type == kIcmpv6TimeExceeded) return IcmpHeader{kIcmpTimeExceeded, icmpv6.code};
  if (icmpv6.type == kIcmpv6PacketTooBig)
    return IcmpHeader{kIcmpUnreachable, kIcmpFragmentationNeededCode, icmpv6.parameter};
  if (icmpv6.type == kIcmpv6Unreachable) {
    if (const auto code = map_value(kIcmpv4UnreachableCodes, icmpv6.code))
      return IcmpHeader{kIcmpUnreachable, *code};
  }
  if (icmpv6.type == kIcmpv6ParameterProblem) {
    if (icmpv6.code == kUnknownNextHeaderCode) return IcmpHeader{kIcmpUnreachable, kProtocolUnreachableCode};
    if (const auto pointer = map_value(kIpv4Pointers, icmpv6.parameter); pointer && icmpv6.code == 0)
      return IcmpHeader{kIcmpParameterProblem, 0, std::uint32_t{*pointer} << 24};
  }
  return std::nullopt;
}

}  // namespace ftnat::packet

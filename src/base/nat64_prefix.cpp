#include "base/nat64_prefix.h"

#include <algorithm>
#include <array>

namespace ftnat {

bool is_global_address(Ipv4Address address) {
  static constexpr std::array<Ipv4Prefix, 10> kLocalRanges = {{
      {{0x0A000000}, 8},   // 10.0.0.0, private
      {{0x64400000}, 10},  // 100.64.0.0, shared
      {{0xA9FE0000}, 16},  // 169.254.0.0, link-local
      {{0xAC100000}, 12},  // 172.16.0.0, private
      {{0xC0000000}, 24},  // 192.0.0.0, protocol assignments
      {{0xC0000200}, 24},  // 192.0.2.0, documentation
      {{0xC0A80000}, 16},  // 192.168.0.0, private
      {{0xC6120000}, 15},  // 198.18.0.0, benchmarking
      {{0xC6336400}, 24},  // 198.51.100.0, documentation
      {{0xCB007100}, 24},  // 203.0.113.0, documentation
  }};
  return is_unicast(address) &&
         std::none_of(kLocalRanges.begin(), kLocalRanges.end(),
                      [&](const Ipv4Prefix& range) { return range.contains(address); });
}

}  // namespace ftnat

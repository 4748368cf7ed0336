#pragma once

#include "nat/policy/policy.h"

namespace ftnat::nat {

// No router forwards to a link-local address (RFC 3927), and no exemption changes that.
inline bool is_valid_destination(const Policy& policy, Ipv4Address address) {
  constexpr std::uint32_t kLinkLocalPrefix = 0xA9FE;  // 169.254.0.0/16
  return is_unicast(address) && address.value >> 16 != kLinkLocalPrefix &&
         (!policy.is_inside(address) || policy.is_exempt(address));
}

// What an IPv6 host may talk to: RFC 6052, section 3.1, and nothing that is exempt from translation.
inline bool is_valid_ipv6_remote(const Policy& policy, Ipv4Address address) {
  return may_embed_address(policy.get_settings().nat64.prefix, address) && !policy.is_exempt(address);
}

}  // namespace ftnat::nat

// A subscriber as the operator names it. Unlike its index, it keeps its meaning after a reload.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

struct SubscriberId {
  static SubscriberId from_address(Ipv4Address address) { return {address.value}; }
  // The first 64 bits of the subscriber's prefix, whose first 32 are never all zero.
  static SubscriberId from_host(const Policy& policy, Ipv6Address host) {
    return {policy.get_settings().nat64.get_subscriber_prefix(host).address.high};
  }
  [[nodiscard]] Ipv4Address get_address() const { return {static_cast<std::uint32_t>(value)}; }
  auto operator<=>(const SubscriberId&) const = default;

  std::uint64_t value = 0;
};

// Throws InputError if `text` is no address. It need not be that of a subscriber.
SubscriberId parse_subscriber_id(const Policy& policy, std::string_view text);
// The first and the last of an address or a prefix. Throws InputError likewise.
std::pair<SubscriberId, SubscriberId> parse_subscriber_range(const Policy& policy, std::string_view text);

// The rest take no lock.
SubscriberId get_subscriber_id(const NatState& state, const Policy& policy, std::uint32_t index);
// The subscriber whose port block or static mapping has the local endpoint of outside_key, or whose own
// address that is. For GRE and ESP on a shared address, the subscriber of that connection.
std::optional<SubscriberId> find_endpoint_holder(const NatState& state, const Policy& policy,
                                                 const packet::FlowKey& outside_key);

}  // namespace ftnat::nat

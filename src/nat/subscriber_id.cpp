#include "nat/subscriber_id.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::nat {

SubscriberId parse_subscriber_id(const Policy& policy, std::string_view text) {
  if (const auto prefix = parse_ipv6_prefix(text)) return SubscriberId::from_host(policy, prefix->address);
  const std::optional<Ipv4Address> address = parse_address(text);
  if (!address)
    throw InputError(
        fmt::format("expected an IPv4 address, or an IPv6 address or prefix, found \"{:.100}\"", text));
  return SubscriberId::from_address(*address);
}

std::pair<SubscriberId, SubscriberId> parse_subscriber_range(const Policy& policy, std::string_view text) {
  if (const auto prefix = parse_ipv6_prefix(text)) {
    const std::uint64_t host_mask = prefix->length < 64 ? UINT64_MAX >> prefix->length : 0;
    const SubscriberId first = SubscriberId::from_host(policy, prefix->address);
    return {std::max(first, SubscriberId{std::uint64_t{UINT32_MAX} + 1}), {prefix->address.high | host_mask}};
  }
  const std::optional<Ipv4Prefix> prefix = parse_prefix(text);
  if (!prefix)
    throw InputError(
        fmt::format("expected an address or a prefix with no host bits set, found \"{:.100}\"", text));
  return {{prefix->address.value}, {prefix->address.value + prefix->get_address_count() - 1}};
}

SubscriberId get_subscriber_id(const NatState& state, const Policy& policy, std::uint32_t index) {
  if (const auto prefix = state.find_prefix(policy, index))
    return SubscriberId::from_host(policy, prefix->address);
  return SubscriberId::from_address(policy.get_numbering().get_address(index));
}

std::optional<SubscriberId> find_endpoint_holder(const NatState& state, const Policy& policy,
                                                 const packet::FlowKey& outside_key) {
  const Endpoint external{outside_key.local_address, outside_key.local_port};
  if (const auto mapping = policy.find_static_mapping(Side::kOutside, outside_key.protocol, external))
    return SubscriberId::from_address(mapping->inside.address);
  if (packet::is_shareable_protocol(outside_key.protocol)) {
    if (const auto [slot, version] = state.find_connection(outside_key); slot != kNoSlot)
      return SubscriberId::from_address(version.row.get_local_endpoint(Side::kInside).address);
  }
  const std::uint32_t block = policy.find_block(external);
  if (block == kNoIndex) {
    if (policy.is_inside(external.address)) return SubscriberId::from_address(external.address);
    return std::nullopt;
  }
  const std::uint32_t owner = state.pool.get_owner(block);
  if (owner == kNoIndex || state.pool.is_spare(block)) return std::nullopt;
  return get_subscriber_id(state, policy, owner);
}

}  // namespace ftnat::nat

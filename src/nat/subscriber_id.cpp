#include "nat/subscriber_id.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::nat {

SubscriberId parse_subscriber_id(const Policy& /*policy*/, std::string_view text) {
  const std::optional<Ipv4Address> address = parse_address(text);
  if (!address) throw InputError(fmt::format("expected an IPv4 address, found \"{:.100}\"", text));
  return SubscriberId::from_address(*address);
}

std::pair<SubscriberId, SubscriberId> parse_subscriber_range(const Policy& /*policy*/,
                                                             std::string_view text) {
  const std::optional<Ipv4Prefix> prefix = parse_prefix(text);
  if (!prefix)
    throw InputError(
        fmt::format("expected an address or a prefix with no host bits set, found \"{:.100}\"", text));
  return {{prefix->address.value}, {prefix->address.value + prefix->get_address_count() - 1}};
}

std::string format_subscriber_id(const Policy& /*policy*/, SubscriberId id) {
  return to_string(id.get_address());
}

SubscriberId get_subscriber_id(const NatState& /*state*/, const Policy& policy, std::uint32_t index) {
  return SubscriberId::from_address(policy.get_numbering().get_address(index));
}

std::optional<std::uint32_t> find_subscriber_index(const NatState& /*state*/, const Policy& policy,
                                                   SubscriberId id) {
  return policy.get_numbering().find_index(id.get_address());
}

std::optional<SubscriberId> find_endpoint_holder(const NatState& state, const Policy& policy,
                                                 packet::Protocol protocol, Endpoint external) {
  if (const auto mapping = policy.find_static_mapping(Side::kOutside, protocol, external))
    return SubscriberId::from_address(mapping->inside.address);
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

#include "nat/policy/policy_conflicts.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::nat {
namespace {

// Compares the two numberings at the start of each range of `ranges_of`, which is one of the two policies.
bool keeps_subscriber_indexes(const Policy& ranges_of, const Policy& previous, const Policy& policy) {
  const AddressRanges& before = previous.get_numbering();
  const AddressRanges& after = policy.get_numbering();
  std::uint32_t index = 0;
  for (const PoolRange& range : ranges_of.get_data().subscriber_ranges) {
    if (index < before.get_count() && before.get_address(index) != after.get_address(index)) return false;
    index += range.count;
  }
  return after.get_count() >= before.get_count();
}

// The first inside endpoint of `mapping` that has a translated connection and is none of `ignored`. For a
// static address, any connection counts.
std::optional<Endpoint> find_used_endpoint(const NatState& state, const StaticMapping& mapping,
                                           const StaticMappingIndex& ignored) {
  const auto policy = state.share_policy();
  const auto subscriber = policy ? policy->get_numbering().find_index(mapping.inside.address) : std::nullopt;
  if (!subscriber) return std::nullopt;
  SubscriberUsage& usage = state.subscribers.get_derived(*subscriber);
  const std::lock_guard guard(usage.lock);
  if (usage.connection_count.get() == state.subscriber_details.get_derived(*subscriber).untranslated_count)
    return std::nullopt;
  if (mapping.is_static_address()) return mapping.inside;
  for (unsigned port = mapping.inside.port; port <= mapping.get_last_port(Side::kInside); ++port) {
    const Endpoint inside{mapping.inside.address, static_cast<std::uint16_t>(port)};
    if (state.mappings.find(MappingKey::for_mapping(*subscriber, mapping.protocol, inside)) &&
        ignored.find_mapping(Side::kInside, mapping.protocol, inside) == nullptr)
      return inside;
  }
  return std::nullopt;
}

// Names `mapping` as its user knows it.
std::string_view get_origin(const Policy& policy, const StaticMapping& mapping) {
  if (std::ranges::count(policy.get_data().port_forwards, mapping) != 0) return "port forward";
  return mapping.is_static_address() ? "nat.static_address" : "nat.static_mapping";
}

void check_added_blocks(const NatState& state, const Policy& policy, const StaticMapping& mapping) {
  if (const auto index = policy.find_address_index(mapping.external.address);
      mapping.is_static_address() && index && state.pool.count_portless_connections(*index) != 0) {
    throw InputError(
        fmt::format("nat.static_address: {} has GRE or ESP connections; add the address to "
                    "excluded_addresses, and wait until it has drained",
                    to_string(mapping.external.address)));
  }
  for (auto [block, end] = policy.find_blocks(mapping); block < end; ++block) {
    const std::uint32_t owner = state.pool.get_owner(block);
    if (owner == kNoIndex) continue;
    const Endpoint external{mapping.external.address,
                            std::max(mapping.external.port, policy.get_blocks().get_first_port(block))};
    throw InputError(fmt::format(
        "{}: {} is in a port block that subscriber {} holds; {}", get_origin(policy, mapping),
        to_string(external), state.format_subscriber(policy, owner),
        mapping.is_static_address() ? "add the address to excluded_addresses, and wait until it has drained"
                                    : "choose another port"));
  }
}

}  // namespace

bool has_inside_endpoint_rows(const NatState& state, const StaticMapping& mapping) {
  return find_used_endpoint(state, mapping, {}).has_value();
}

void check_added_mappings(const NatState& state, const Policy& policy,
                          std::vector<StaticMapping> displacing_mappings) {
  const auto previous = state.share_policy();
  if (!previous) return;
  const std::vector<StaticMapping>& mappings = policy.get_data().added_mappings;
  for (const StaticMapping& mapping : subtract_mappings(mappings, std::move(displacing_mappings))) {
    // The rows of an endpoint that has another static mapping end with that one.
    const auto inside = find_used_endpoint(state, mapping, previous->get_static_index());
    if (!inside) continue;
    const std::string_view origin = get_origin(policy, mapping);
    throw InputError(
        fmt::format("{}: {} still has connections; {}", origin,
                    mapping.is_static_address() ? to_string(inside->address) : to_string(*inside),
                    origin.starts_with("nat.")
                        ? "end them, under a deny rule if it keeps sending, then reload again"
                        : "to end them, add --end-connections, or \"end_connections\" in the API"));
  }
  for (const StaticMapping& mapping : mappings) check_added_blocks(state, policy, mapping);
}

void check_policy_conflicts(const NatState& state, const Policy& policy) {
  const auto previous = state.share_policy();
  if (previous && policy.get_data().slot_numbering_id != previous->get_data().slot_numbering_id)
    throw InputError("the policy is of another numbering of the slots");
  if (previous && !(keeps_subscriber_indexes(*previous, *previous, policy) &&
                    keeps_subscriber_indexes(policy, *previous, policy)))
    throw InputError("the policy renumbers the subscribers");
  if (previous && policy.get_data().host_count < previous->get_data().host_count)
    throw InputError("the policy has fewer slots for IPv6 hosts");
  for (std::uint32_t index = 0; previous && index < previous->get_address_count(); ++index) {
    if (index >= policy.get_address_count() ||
        policy.get_blocks().find_address_range(index).block_size !=
            previous->get_blocks().find_address_range(index).block_size ||
        (policy.get_address(index) != previous->get_address(index) &&
         previous->get_address_state(index) != AddressState::kRetired)) {
      throw InputError("the policy renumbers the external addresses");
    }
  }
  for (const StaticMapping& mapping : policy.get_data().removed_mappings) {
    if (has_inside_endpoint_rows(state, mapping))
      throw InputError(fmt::format("{}: {} still has connections", get_origin(*previous, mapping),
                                   format_mapping_side(mapping, Side::kInside)));
  }
  check_added_mappings(state, policy);
}

}  // namespace ftnat::nat

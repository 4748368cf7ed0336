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

}  // namespace

bool has_inside_endpoint_rows(const NatState& state, const StaticMapping& mapping) {
  const auto policy = state.share_policy();
  const auto subscriber = policy ? policy->get_numbering().find_index(mapping.inside.address) : std::nullopt;
  if (!subscriber) return false;
  Connection connection{.protocol = mapping.protocol, .subscriber = *subscriber};
  connection.set_local_endpoint(Side::kInside, mapping.inside);
  const std::lock_guard guard(state.subscribers.get_derived(connection.subscriber).lock);
  return state.mappings.find(get_mapping_key(connection)).has_value();
}

void check_added_mappings(const NatState& state, const Policy& policy) {
  const auto previous = state.share_policy();
  for (const StaticMapping& mapping : policy.get_data().added_mappings) {
    // The rows of an endpoint that has another static mapping end with that one.
    const bool is_static =
        previous && previous->find_static_mapping(Side::kInside, mapping.protocol, mapping.inside) != nullptr;
    if (!is_static && has_inside_endpoint_rows(state, mapping)) {
      throw InputError(
          fmt::format("nat.static_mapping: {} still has connections; end them, under a deny rule if it keeps "
                      "sending, then reload again",
                      to_string(mapping.inside)));
    }
    const std::uint32_t block = policy.find_block(mapping.external);
    if (block != kNoIndex && state.pool.get_owner(block) != kNoIndex) {
      throw InputError(fmt::format(
          "nat.static_mapping: {} is in a port block that subscriber {} holds; choose another port",
          to_string(mapping.external),
          to_string(policy.get_numbering().get_address(state.pool.get_owner(block)))));
    }
  }
}

void check_policy_conflicts(const NatState& state, const Policy& policy) {
  const auto previous = state.share_policy();
  if (previous && policy.get_data().slot_numbering_id != previous->get_data().slot_numbering_id)
    throw InputError("the policy is of another numbering of the slots");
  if (previous && !(keeps_subscriber_indexes(*previous, *previous, policy) &&
                    keeps_subscriber_indexes(policy, *previous, policy)))
    throw InputError("the policy renumbers the subscribers");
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
      throw InputError(
          fmt::format("nat.static_mapping: {} still has connections", to_string(mapping.inside)));
  }
  check_added_mappings(state, policy);
}

}  // namespace ftnat::nat

#include "nat/policy/policy_conflicts.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::nat {

void check_policy_conflicts(const NatState& state, const Policy& policy) {
  const auto previous = state.share_policy();
  for (std::uint32_t index = 0; previous && index < previous->get_address_count(); ++index) {
    if (index >= policy.get_address_count() ||
        (policy.get_address(index) != previous->get_address(index) &&
         previous->get_address_state(index) != AddressState::kRetired)) {
      throw InputError("the policy renumbers the external addresses");
    }
  }
  const PolicyData& data = policy.get_data();
  for (const auto* mappings : {&data.added_mappings, &data.removed_mappings}) {
    for (const auto& [protocol, inside, external] : *mappings) {
      const std::uint32_t subscriber = state.numbering.find_index(inside.address).value_or(0);
      if (state.mappings.find(MappingKey::for_mapping(subscriber, protocol, inside.port))) {
        throw InputError(fmt::format(
            "nat.static_mapping: {} still has connections; end them, then reload again", to_string(inside)));
      }
      const std::uint32_t block = state.pool.find_block(policy, external);
      if (block != kNoIndex && state.pool.get_owner(block) != kNoIndex) {
        throw InputError(fmt::format(
            "nat.static_mapping: {} is in a port block that subscriber {} holds; choose another port",
            to_string(external), to_string(state.numbering.get_address(state.pool.get_owner(block)))));
      }
    }
  }
}

}  // namespace ftnat::nat

// The external addresses that an agent gives to one member, as they follow from the file and the ledger.
#pragma once

#include "fleet/desired_state.h"

namespace ftnat::fleet {

struct MemberPool {
  AddressSet configured;  // For the member's file. If it is empty, the node must not start or reload.
  AddressSet addable;     // What this member may add to its group's pool.
  AddressSet routed;      // `configured`, and what may still be draining.

  // Whether the primary may apply its file to a group whose active and draining addresses are current_pool.
  [[nodiscard]] bool may_reload(const AddressSet& current_pool) const {
    return !configured.is_empty() && (current_pool | addable).contains(configured);
  }
};

// desired.is_placed(shard) is true.
MemberPool get_member_pool(const DesiredState& desired, const std::string& shard, NodeIndex index);

// `settings` with `addresses` as its pool, and without the static mappings on other addresses.
nat::NatSettings restrict_to_addresses(nat::NatSettings settings, const AddressSet& addresses);

}  // namespace ftnat::fleet

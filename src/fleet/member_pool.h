// The external addresses that an agent gives to one member, as they follow from the file and the ledger.
#pragma once

#include "fleet/desired_state.h"
#include "nat/policy/policy.h"

namespace ftnat::fleet {

struct MemberPool {
  AddressSet configured;  // For the member's file. If it is empty, the node must not start or reload.
  AddressSet addable;     // What this member may add to its group's pool.
  AddressSet routed;      // `configured`, and what may still be draining.
  // Set while the shard keeps its running pools. These addresses stay only if they are active: the part of
  // `configured` that the file no longer has, and those of the file that are revoked, but still held.
  std::optional<AddressSet> retained;
  std::vector<nat::StaticMapping> awaited_mappings;  // Those of the file whose addresses are not granted.
  bool has_revoked_addresses = false;                // The group holds addresses that it must give up.
  bool is_complete = false;                          // `configured` has exactly the file's addresses.
  nat::SettingsVersion version;                      // Of the file, restricted to `configured`.

  // Whether the primary may apply its file to a group whose active and draining addresses are current_pool.
  [[nodiscard]] bool may_reload(const AddressSet& current_pool) const {
    return !configured.is_empty() && (current_pool | addable).contains(configured);
  }
};

// Whether `granted` lacks the address of a static mapping of `settings`, or every usable address of a pool.
// Until that ends, the shard keeps each of its addresses in its earlier pool, also one that its file no
// longer has.
bool awaits_pool_addresses(const nat::NatSettings& settings, const AddressSet& granted);

// desired.is_placed(shard) is true.
MemberPool get_member_pool(const DesiredState& desired, const std::string& shard, NodeIndex index);

// The addresses of `pool` that are granted to another group than group_id of `shard`, and in no claim of
// that.
AddressSet find_foreign_addresses(const AddressLedger& ledger, const std::string& shard, GroupId group_id,
                                  AddressSet pool);

}  // namespace ftnat::fleet

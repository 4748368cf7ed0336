#include "fleet/member_pool.h"

namespace ftnat::fleet {

MemberPool get_member_pool(const DesiredState& desired, const std::string& shard, NodeIndex index) {
  const ShardPlacement& placement = desired.placement.shards.at(shard);
  const AddressSet file_addresses(desired.fleet->shards.at(shard).config.nat.external_prefixes);
  MemberPool pool;
  AddressSet granted;
  for (const auto& [id, claim] : desired.ledger.claims) {
    if (!claim.is_granted || !claim.is_of_group(shard, placement.group_id)) continue;
    granted = granted | claim.usable;
    pool.routed = pool.routed | claim.held;
    if (placement.members[index].id <= claim.generation) pool.addable = pool.addable | claim.usable;
  }
  // A group that is older than the ledger must start, to report the pool that it has on disk.
  if (placement.group_id == 0 && !desired.ledger.is_complete && granted.is_empty()) {
    granted = pool.routed = file_addresses;
  }
  pool.configured = granted.overlaps(file_addresses) ? granted & file_addresses : granted;
  return pool;
}

nat::NatSettings restrict_to_addresses(nat::NatSettings settings, const AddressSet& addresses) {
  if (AddressSet(settings.external_prefixes) == addresses) return settings;
  settings.external_prefixes = addresses.get_prefixes();
  std::erase_if(settings.static_mappings, [&](const nat::StaticMapping& mapping) {
    return !addresses.contains(AddressSet({{mapping.external.address, 32}}));
  });
  return settings;
}

}  // namespace ftnat::fleet

#include "fleet/member_pool.h"

namespace ftnat::fleet {

bool awaits_pool_addresses(const nat::NatSettings& settings, const AddressSet& granted) {
  const auto is_awaited = [&](const std::vector<Ipv4Prefix>& prefixes) {
    return !prefixes.empty() && !granted.overlaps(AddressSet(prefixes));
  };
  return is_awaited(nat::list_default_prefixes(settings)) ||
         std::ranges::any_of(settings.pools, is_awaited, &nat::AddressPool::prefixes);
}

MemberPool get_member_pool(const DesiredState& desired, const std::string& shard, NodeIndex index) {
  const ShardPlacement& placement = desired.placement.shards.at(shard);
  const nat::NatSettings& settings = desired.fleet->shards.at(shard).config.nat;
  const AddressSet file_addresses(settings.external_prefixes);
  MemberPool pool;
  AddressSet granted;
  for (const auto& [id, claim] : desired.ledger.claims) {
    if (!claim.is_of_group(shard, placement.group_id)) continue;
    pool.has_revoked_addresses |= claim.held != claim.usable;
    if (!claim.is_granted) continue;
    granted = granted | claim.usable;
    pool.routed = pool.routed | claim.held;
    if (placement.members[index].id <= claim.generation) pool.addable = pool.addable | claim.usable;
  }
  // A group that is older than the ledger must start, to report the pool that it has on disk.
  if (placement.group_id == 0 && !desired.ledger.is_complete && granted.is_empty()) {
    granted = pool.routed = file_addresses;
  }
  if (awaits_pool_addresses(settings, granted)) pool.retained = granted - file_addresses;
  pool.configured = pool.retained ? granted : granted & file_addresses;
  pool.is_complete = pool.configured == file_addresses;
  pool.version.file_version = desired.file_version;
  for (const Ipv4Prefix& prefix : (granted & file_addresses).get_prefixes())
    pool.version.granted_address_count += prefix.get_address_count();
  return pool;
}

AddressSet find_foreign_addresses(const AddressLedger& ledger, const std::string& shard, GroupId group_id,
                                  AddressSet pool) {
  std::vector<Ipv4Prefix> prefixes;
  for (const auto& [id, claim] : ledger.claims) {
    if (claim.is_of_group(shard, group_id)) {
      pool = pool - claim.held;
    } else if (claim.is_granted) {
      std::ranges::copy(claim.held.get_prefixes(), std::back_inserter(prefixes));
    }
  }
  return AddressSet(std::move(prefixes)) & pool;
}

}  // namespace ftnat::fleet

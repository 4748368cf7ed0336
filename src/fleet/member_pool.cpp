#include "fleet/member_pool.h"

namespace ftnat::fleet {

MemberPool get_member_pool(const DesiredState& desired, const std::string& shard, NodeIndex index) {
  const ShardPlacement& placement = desired.placement.shards.at(shard);
  const AddressSet file_addresses(desired.fleet->shards.at(shard).config.nat.external_prefixes);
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
  pool.configured = granted.overlaps(file_addresses) ? granted & file_addresses : granted;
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

#include "fleet/member_pool.h"

namespace ftnat::fleet {

namespace {

std::vector<nat::StaticMapping> list_awaited_mappings(const nat::NatSettings& settings,
                                                      const AddressSet& granted) {
  std::vector<nat::StaticMapping> mappings = settings.static_mappings;
  std::erase_if(mappings, [&](const nat::StaticMapping& mapping) {
    return granted.contains(AddressSet({{mapping.external.address, 32}}));
  });
  return mappings;
}

}  // namespace

bool awaits_pool_addresses(const nat::NatSettings& settings, const AddressSet& granted) {
  const auto is_awaited = [&](const std::vector<Ipv4Prefix>& prefixes,
                              const std::vector<Ipv4Prefix>& excluded) {
    const AddressSet usable = AddressSet(prefixes) - AddressSet(excluded);
    return !prefixes.empty() && !granted.overlaps(usable.is_empty() ? AddressSet(prefixes) : usable);
  };
  return is_awaited(nat::list_default_prefixes(settings), settings.excluded_addresses) ||
         std::ranges::any_of(settings.pools,
                             [&](const nat::AddressPool& pool) {
                               return is_awaited(pool.prefixes, pool.excluded_addresses);
                             }) ||
         !list_awaited_mappings(settings, granted).empty();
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
  // An earlier file has had them revoked, and the shard may have refused that file.
  const AddressSet reclaimed = (file_addresses & pool.routed) - granted;
  if (awaits_pool_addresses(settings, granted) || !reclaimed.is_empty()) {
    pool.retained = (granted - file_addresses) | reclaimed;
    pool.awaited_mappings = list_awaited_mappings(settings, granted);
  }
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

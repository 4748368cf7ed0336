#include "nat/policy/pool_settings.h"

#include <map>

namespace ftnat::nat {
namespace {

void append_addresses(std::vector<Ipv4Prefix>& prefixes, const AddressSet& addresses) {
  if (!addresses.is_empty()) prefixes = (AddressSet(prefixes) | addresses).get_prefixes();
}

void remove_addresses(std::vector<Ipv4Prefix>& prefixes, const AddressSet& addresses) {
  if (addresses.overlaps(AddressSet(prefixes))) prefixes = (AddressSet(prefixes) - addresses).get_prefixes();
}

// Static mappings by their address on one side.
class MappingsBySide {
 public:
  MappingsBySide(const std::vector<StaticMapping>& mappings, Side side) : side_(side) {
    for (const StaticMapping& mapping : mappings)
      mappings_.emplace(mapping.get_endpoint(side).address, mapping);
  }

  [[nodiscard]] bool has_overlap(const StaticMapping& mapping) const {
    const auto [first, last] = mappings_.equal_range(mapping.get_endpoint(side_).address);
    return std::any_of(first, last, [&](const auto& entry) {
      const StaticMapping& other = entry.second;
      return other.contains(side_, mapping.protocol, mapping.get_endpoint(side_)) ||
             mapping.contains(side_, other.protocol, other.get_endpoint(side_));
    });
  }

 private:
  const Side side_;
  std::multimap<Ipv4Address, StaticMapping> mappings_;
};

// The pool of the class with that name, or else of the first subscribers. Empty if `running` has neither.
std::optional<std::string> find_running_pool(const NatSettings& running, const SubscriberClass& next_class) {
  const auto same_class = std::ranges::find(running.classes, next_class.name, &SubscriberClass::name);
  if (same_class != running.classes.end()) return same_class->pool;
  if (next_class.subscribers.empty()) return std::nullopt;
  const AddressSet subscribers({next_class.subscribers.front()});
  if (!subscribers.overlaps(AddressSet(running.inside_prefixes))) return std::nullopt;
  std::string pool(kDefaultName);
  std::uint64_t smallest_address_count = UINT64_MAX;
  for (const SubscriberClass& running_class : running.classes) {
    for (const Ipv4Prefix& prefix : running_class.subscribers) {
      if (prefix.get_address_count() >= smallest_address_count || !AddressSet({prefix}).contains(subscribers))
        continue;
      smallest_address_count = prefix.get_address_count();
      pool = running_class.pool;
    }
  }
  return pool;
}

}  // namespace

NatSettings keep_running_pools(NatSettings settings, const NatSettings& running, const AddressSet& retained) {
  // `running` has no pool for the others. Settings need at least one address.
  const AddressSet kept =
      (AddressSet(settings.external_prefixes) | retained) & AddressSet(running.external_prefixes);
  if (kept.is_empty() && retained.contains(AddressSet(settings.external_prefixes))) return settings;
  std::vector<Ipv4Prefix> default_prefixes =
      (AddressSet(list_default_prefixes(settings)) - retained - kept).get_prefixes();
  remove_addresses(settings.excluded_addresses, kept);
  for (AddressPool& pool : settings.pools) {
    remove_addresses(pool.prefixes, kept);
    remove_addresses(pool.excluded_addresses, kept);
  }
  append_addresses(default_prefixes, kept & AddressSet(list_default_prefixes(running)));
  append_addresses(settings.excluded_addresses, kept & AddressSet(running.excluded_addresses));
  const auto find_pool = [&](const std::string& name) {
    return std::ranges::find(settings.pools, name, &AddressPool::name);
  };
  for (const AddressPool& running_pool : running.pools) {
    const AddressSet addresses = kept & AddressSet(running_pool.prefixes);
    if (addresses.is_empty()) continue;
    auto pool = find_pool(running_pool.name);
    if (pool == settings.pools.end()) {
      if (settings.pools.size() + 1 >= kMaxPoolCount) continue;
      pool = settings.pools.insert(pool, {.name = running_pool.name,
                                          .port_block_size = running_pool.port_block_size,
                                          .pairing = running_pool.pairing});
    }
    append_addresses(pool->prefixes, addresses);
    append_addresses(pool->excluded_addresses, addresses & AddressSet(running_pool.excluded_addresses));
  }
  const auto has_addresses = [&](const std::string& name) {
    const auto pool = find_pool(name);
    return pool != settings.pools.end()
               ? !AddressSet(pool->excluded_addresses).contains(AddressSet(pool->prefixes))
               : name == kDefaultName &&
                     !AddressSet(settings.excluded_addresses).contains(AddressSet(default_prefixes));
  };
  for (SubscriberClass& next_class : settings.classes) {
    if (has_addresses(next_class.pool)) continue;
    if (const auto pool = find_running_pool(running, next_class); pool && has_addresses(*pool))
      next_class.pool = *pool;
  }
  set_external_prefixes(settings, std::move(default_prefixes));
  return settings;
}

void keep_replaced_mappings(NatSettings& settings, const NatSettings& running,
                            const std::vector<StaticMapping>& awaited) {
  const MappingsBySide replacements(awaited, Side::kInside);
  const MappingsBySide inside(settings.static_mappings, Side::kInside);
  const MappingsBySide outside(settings.static_mappings, Side::kOutside);
  const AddressSet addresses(settings.external_prefixes);
  for (const StaticMapping& mapping : running.static_mappings) {
    if (replacements.has_overlap(mapping) && !inside.has_overlap(mapping) && !outside.has_overlap(mapping) &&
        addresses.contains(AddressSet({{mapping.external.address, 32}})))
      settings.static_mappings.push_back(mapping);
  }
}

}  // namespace ftnat::nat

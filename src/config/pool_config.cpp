#include "config/pool_config.h"

#include <map>

#include "config/group_keys.h"
#include "config/nat64_config.h"
#include "config/nat_config.h"
#include "nat/policy/assignment.h"
#include "nat/policy/class_map.h"
#include "nat/policy/static_mappings.h"

namespace ftnat::config {
namespace {

constexpr std::size_t kMaxClassPrefixCount = 1U << 18;     // In all classes together.
constexpr std::size_t kMaxExcludedPrefixCount = 1U << 16;  // In each list.

// In these two, `keys` is the NatSettings, or an element of its list.
void bind_pool_keys(TomlTable& table, auto& keys) {
  table.bind_list("excluded_addresses", keys.excluded_addresses, make_prefix_type());
  table.bind_integer("port_block_size", keys.port_block_size, 1, nat::kDynamicPortCount);
  table.bind_enum("pairing", keys.pairing,
                  {{"strict", nat::Pairing::kStrict}, {"preferred", nat::Pairing::kPreferred}});
}

void bind_deterministic_keys(TomlTable& table, nat::AddressPool& pool) {
  table.require_keys({"ports_per_subscriber"});
  table.bind_list("excluded_addresses", pool.excluded_addresses, make_prefix_type());
  table.bind_integer("ports_per_subscriber", pool.port_block_size, 1, nat::kDynamicPortCount);
  if (table.has_key("port_block_size"))
    table.reject("port_block_size",
                 "a deterministic pool's blocks have ports_per_subscriber ports; remove this key");
  if (!table.is_writing()) pool.pairing = nat::Pairing::kStrict;
  table.bind_enum("pairing", pool.pairing, {{"strict", nat::Pairing::kStrict}});
}

void check_deterministic_pools(const TomlTable& root, const nat::NatSettings& settings) {
  for (std::size_t index = 0; index < settings.pools.size(); ++index) {
    if (settings.pools[index].allocation != nat::Allocation::kDeterministic) continue;
    const std::string path = fmt::format("nat.pool[{}]", index);
    const nat::Assignment assignment = nat::make_assignment(settings, settings.pools[index]);
    if (const std::string error = nat::find_assignment_error(assignment); !error.empty())
      root.reject(path + ".prefixes", error);
    const nat::AssignmentFormula formula(assignment);
    for (const nat::StaticMapping& mapping : settings.static_mappings) {
      if (formula.has_port_of(mapping))
        root.reject(path + ".prefixes", fmt::format("the pool assigns ports of the static mapping {}",
                                                    describe_mapping(mapping)));
    }
  }
}

void bind_class_keys(TomlTable& table, auto& keys) {
  constexpr std::int64_t kMaxPortQuota = 65536;
  bind_filtering(table, keys.filtering);
  table.bind_bool("log_connections", keys.log_connections);
  table.bind_bool("pcp", keys.pcp);
  table.bind_integer("max_ports_per_subscriber", keys.max_ports_per_subscriber, 1, kMaxPortQuota);
  table.bind_integer("max_connections_per_subscriber", keys.max_connections_per_subscriber, 1,
                     nat::kMaxConnectionsPerSubscriber);
  table.bind_integer("max_connection_rate_per_subscriber", keys.max_connection_rate_per_subscriber, 0,
                     1'000'000);
  for (const auto protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp, packet::Protocol::kIcmp}) {
    nat::Quota& quota = keys.protocol_quotas[nat::to_quota_index(protocol)];
    const std::string_view name = packet::get_name(protocol);
    table.bind_integer(fmt::format("max_{}_ports_per_subscriber", name), quota.max_ports, 0, kMaxPortQuota);
    table.bind_integer(fmt::format("max_{}_connections_per_subscriber", name), quota.max_connections, 0,
                       nat::kMaxConnectionsPerSubscriber);
  }
}

// `key` is "nat.pool" or "nat.class".
void check_names(const TomlTable& root, const std::string& key, const auto& elements, std::size_t max_count) {
  if (elements.size() > max_count) {
    root.reject(fmt::format("{}[{}]", key, max_count),
                fmt::format("expected at most {} such tables, found {}", max_count, elements.size()));
  }
  std::map<std::string, std::string> owners = {{std::string(nat::kDefaultName), "[nat]"}};
  for (std::size_t index = 0; index < elements.size(); ++index) {
    const std::string path = fmt::format("{}[{}]", key, index);
    if (const auto [owner, is_new] = owners.emplace(elements[index].name, path); !is_new)
      root.reject(path + ".name", fmt::format("{} already has the name \"{}\"", owner->second, owner->first));
  }
}

void check_exclusions(const TomlTable& root, const std::string& key_path,
                      const std::vector<Ipv4Prefix>& excluded, const std::vector<Ipv4Prefix>& prefixes,
                      std::string_view pool_description) {
  if (excluded.size() > kMaxExcludedPrefixCount) {
    root.reject(key_path, fmt::format("expected at most {} prefixes, found {}", kMaxExcludedPrefixCount,
                                      excluded.size()));
  }
  const AddressSet others = AddressSet(excluded) - AddressSet(prefixes);
  if (others.is_empty()) return;
  const Ipv4Address address = others.get_prefixes().front().address;
  const auto element =
      std::ranges::find_if(excluded, [&](const auto& prefix) { return prefix.contains(address); });
  root.reject(fmt::format("{}[{}]", key_path, element - excluded.begin()),
              fmt::format("expected addresses of {}, found {}", pool_description, to_string(*element)));
}

void check_class_prefixes(const TomlTable& root, const nat::NatSettings& settings) {
  std::map<Ipv4Prefix, std::size_t> owners;
  for (std::size_t index = 0; index < settings.classes.size(); ++index) {
    const std::vector<Ipv4Prefix>& prefixes = settings.classes[index].subscribers;
    for (std::size_t position = 0; position < prefixes.size(); ++position) {
      const auto [owner, is_new] = owners.emplace(prefixes[position], index);
      if (is_new && owners.size() <= kMaxClassPrefixCount) continue;
      root.reject(
          fmt::format("nat.class[{}].subscribers[{}]", index, position),
          is_new ? fmt::format("expected at most {} prefixes in all classes together", kMaxClassPrefixCount)
                 : fmt::format("nat.class[{}] already has {}", owner->second, to_string(owner->first)));
    }
  }
}

// By ClassInterval::class_number.
std::vector<std::uint64_t> count_class_subscribers(const nat::NatSettings& settings) {
  const std::vector<nat::ClassInterval> intervals = nat::list_class_intervals(settings);
  std::vector<std::uint64_t> counts(settings.classes.size() + 1);
  for (const Ipv4Prefix& prefix : settings.inside_prefixes) {
    auto next = std::ranges::upper_bound(intervals, prefix.address.value, {}, &nat::ClassInterval::first_key);
    const std::uint64_t end = prefix.address.value + prefix.get_address_count();
    for (std::uint64_t first = prefix.address.value; first < end;) {
      const std::uint32_t class_number = std::prev(next)->class_number;
      const std::uint64_t part_end =
          next == intervals.end() ? end : std::min<std::uint64_t>(end, (next++)->first_key);
      counts[class_number] += part_end - std::exchange(first, part_end);
    }
  }
  return counts;
}

std::uint64_t count_usable_blocks(const nat::NatSettings& settings, const nat::AddressPool& pool) {
  const AddressSet addresses = AddressSet(pool.prefixes) - AddressSet(pool.excluded_addresses) -
                               AddressSet(settings.excluded_addresses);
  return std::uint64_t{nat::AddressNumbering(addresses.get_prefixes()).get_count()} *
         (nat::kDynamicPortCount / pool.port_block_size);
}

std::vector<std::string> find_size_warnings(const TomlTable& root, const nat::NatSettings& settings) {
  std::vector<std::string> warnings;
  const std::vector<std::uint64_t> counts = count_class_subscribers(settings);
  for (std::size_t index = 0; index < settings.classes.size(); ++index) {
    if (counts[index + 1] != 0 || !settings.classes[index].ipv6_subscribers.empty()) continue;
    warnings.push_back(root.locate_problem(
        fmt::format("nat.class[{}].subscribers", index),
        "the class has no subscriber: each address is outside nat.inside_prefixes, or in a longer prefix"));
  }
  for (const LocatedPool& pool : list_pools(settings)) {
    // The inside prefixes are often far larger than their use, so only a class states a number of
    // subscribers.
    std::uint64_t subscriber_count = 0;
    std::vector<std::string> class_names;
    for (std::size_t index = 0; index < settings.classes.size(); ++index) {
      if (settings.classes[index].pool != pool.name) continue;
      subscriber_count += counts[index + 1];
      class_names.push_back(settings.classes[index].name);
    }
    const bool is_default = pool.name == nat::kDefaultName;
    const std::uint64_t block_count = count_usable_blocks(settings, pool);
    std::string problem;
    if (block_count < subscriber_count) {
      problem = fmt::format(
          "the pool is too small for class {}: {} subscribers need a port block each, and it has {}",
          fmt::join(class_names, " and "), subscriber_count, block_count);
    } else if (is_default && block_count == 0 && counts[0] != 0) {
      problem = fmt::format("the default pool has no usable address for the {} subscribers without a class",
                            counts[0]);
    } else if (!is_default && class_names.empty()) {
      problem = fmt::format("no class has pool = \"{}\", so only static mappings can use it", pool.name);
    }
    if (!problem.empty()) warnings.push_back(root.locate_problem(pool.key_path, problem));
  }
  return warnings;
}

}  // namespace

void bind_pool(TomlTable& table, nat::AddressPool& pool) {
  table.require_keys({"name", "prefixes"});
  table.bind("name", pool.name, make_name_type());
  table.bind_list("prefixes", pool.prefixes, make_prefix_type());
  table.bind_enum(
      "allocation", pool.allocation,
      {{"dynamic", nat::Allocation::kDynamic}, {"deterministic", nat::Allocation::kDeterministic}});
  if (pool.allocation == nat::Allocation::kDeterministic) return bind_deterministic_keys(table, pool);
  if (table.has_key("ports_per_subscriber"))
    table.reject("ports_per_subscriber", R"(only a pool with allocation = "deterministic" has this key)");
  bind_pool_keys(table, pool);
}

void bind_class(TomlTable& table, nat::SubscriberClass& subscriber_class) {
  table.require_keys({"name", "subscribers"});
  table.bind("name", subscriber_class.name, make_name_type());
  bind_class_subscribers(table, subscriber_class);
  table.bind("pool", subscriber_class.pool, make_name_type());
  bind_class_keys(table, subscriber_class);
  bind_idle_timeouts(table.bind_table("timeouts"), subscriber_class.timeouts);
}

void bind_default_pool_and_class(TomlTable& table, nat::NatSettings& settings) {
  std::vector<Ipv4Prefix> prefixes = list_default_prefixes(settings);
  table.bind_list("external_prefixes", prefixes, make_prefix_type());
  set_external_prefixes(settings, std::move(prefixes));
  bind_pool_keys(table, settings);
  bind_class_keys(table, settings);
}

void bind_pools_and_classes(TomlTable& table, nat::NatSettings& settings) {
  std::vector<Ipv4Prefix> default_prefixes = list_default_prefixes(settings);
  table.bind_tables("pool", settings.pools, [&](TomlTable& element, nat::AddressPool& pool) {
    if (!element.is_writing())
      pool = {.port_block_size = settings.port_block_size, .pairing = settings.pairing};
    bind_pool(element, pool);
  });
  set_external_prefixes(settings, std::move(default_prefixes));
  table.bind_tables("class", settings.classes,
                    [&](TomlTable& element, nat::SubscriberClass& subscriber_class) {
                      if (!element.is_writing()) subscriber_class = nat::make_class(settings);
                      bind_class(element, subscriber_class);
                    });
}

std::vector<LocatedPool> list_pools(const nat::NatSettings& settings) {
  std::vector<LocatedPool> pools = {{{std::string(nat::kDefaultName),
                                      list_default_prefixes(settings),
                                      {},
                                      settings.port_block_size,
                                      settings.pairing},
                                     "nat.external_prefixes"}};
  for (const nat::AddressPool& pool : settings.pools)
    pools.push_back({pool, fmt::format("nat.pool[{}].prefixes", pools.size() - 1)});
  return pools;
}

std::vector<std::string> validate_pools_and_classes(const TomlTable& root, const nat::NatSettings& settings) {
  check_names(root, "nat.pool", settings.pools, nat::kMaxPoolCount - 1);
  check_names(root, "nat.class", settings.classes, nat::kMaxClassCount - 1);
  check_exclusions(root, "nat.excluded_addresses", settings.excluded_addresses, settings.external_prefixes,
                   "a pool");
  std::vector<std::string> pool_names = {std::string(nat::kDefaultName)};
  for (const nat::AddressPool& pool : settings.pools) {
    check_exclusions(root, fmt::format("nat.pool[{}].excluded_addresses", pool_names.size() - 1),
                     pool.excluded_addresses, pool.prefixes, "this pool");
    pool_names.push_back(pool.name);
  }
  for (std::size_t index = 0; index < settings.classes.size(); ++index) {
    if (std::ranges::count(pool_names, settings.classes[index].pool) != 0) continue;
    root.reject(fmt::format("nat.class[{}].pool", index),
                fmt::format(R"(expected the name of a pool, one of "{}", found "{}")",
                            fmt::join(pool_names, R"(", ")"), settings.classes[index].pool));
  }
  check_class_prefixes(root, settings);
  check_deterministic_pools(root, settings);
  return find_size_warnings(root, settings);
}

}  // namespace ftnat::config

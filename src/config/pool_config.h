// The keys of [[nat.pool]] and [[nat.class]], and those of [nat] that are their defaults.
#pragma once

#include "config/toml_table.h"
#include "nat/policy/settings.h"

namespace ftnat::config {

// `table` is [nat]. Also binds external_prefixes, which in the file has only those of the default pool.
void bind_default_pool_and_class(TomlTable& table, nat::NatSettings& settings);
// Follows that. An absent key takes the value of [nat].
void bind_pools_and_classes(TomlTable& table, nat::NatSettings& settings);
void bind_pool(TomlTable& table, nat::AddressPool& pool);
void bind_class(TomlTable& table, nat::SubscriberClass& subscriber_class);

// A pool with the key of its prefixes, such as "nat.pool[0].prefixes".
struct LocatedPool : nat::AddressPool {
  std::string key_path;
};
// By PoolIndex.
std::vector<LocatedPool> list_pools(const nat::NatSettings& settings);

// The prefixes are disjoint. Returns the warnings, each with its file and line.
std::vector<std::string> validate_pools_and_classes(const TomlTable& root, const nat::NatSettings& settings);

}  // namespace ftnat::config

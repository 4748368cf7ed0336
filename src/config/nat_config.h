// The keys of [nat] and [firewall]. The fleet file shares them.
#pragma once

#include "config/toml_table.h"
#include "nat/policy/settings.h"

namespace ftnat::config {

void bind_filtering(TomlTable& table, nat::Filtering& filtering);
// All but port_block_quarantine.
void bind_idle_timeouts(TomlTable& table, nat::Timeouts& timeouts);
void bind_timeouts(TomlTable& table, nat::Timeouts& timeouts);
// Binds root's [nat] and [firewall].
void bind_nat_keys(TomlTable& root, nat::NatLayout& layout, nat::NatSettings& settings);
// Checks the invariants of nat/policy/settings.h that involve several values, then sorts inside_prefixes.
// Returns the warnings, each with its file and line.
std::vector<std::string> validate_nat(const TomlTable& root, nat::NatSettings& settings);

// The keys of one table on one line, such as `action = "deny", direction = "both", protocol = "any"`.
std::string format_firewall_rule(nat::FirewallRule rule);
std::string format_static_mapping(nat::StaticMapping mapping);

struct StaticMappingLists {
  std::vector<nat::StaticMapping> ranges;     // [[nat.static_mapping]]
  std::vector<nat::StaticMapping> addresses;  // [[nat.static_address]]
};
StaticMappingLists split_static_mappings(const std::vector<nat::StaticMapping>& mappings);

// Equal for equal settings.
std::string compute_settings_digest(const nat::NatSettings& settings);

}  // namespace ftnat::config

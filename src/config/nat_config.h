// The keys of [nat] and [firewall]. The fleet file shares them.
#pragma once

#include "config/toml_table.h"
#include "nat/settings.h"

namespace ftnat {

void bind_filtering(TomlTable& table, Filtering& filtering);
void bind_timeouts(TomlTable& table, Timeouts& timeouts);
// Binds root's [nat] and [firewall].
void bind_nat_keys(TomlTable& root, NatLayout& layout, NatSettings& settings);
// Checks the invariants of nat/settings.h that involve several values, then sorts inside_prefixes.
void validate_nat(const TomlTable& root, NatLayout& layout, const NatSettings& settings);

// Equal for equal settings.
std::string compute_settings_digest(const NatSettings& settings);

}  // namespace ftnat

// The keys of [nat64], and the IPv6 subscribers of classes.
#pragma once

#include "config/toml_table.h"
#include "nat/policy/settings.h"

namespace ftnat::config {

// Writes nothing if every key has its default.
void bind_nat64_keys(TomlTable& root, nat::Nat64Settings& settings);
// The key `subscribers`, a list of prefixes of both families.
void bind_class_subscribers(TomlTable& table, nat::SubscriberClass& subscriber_class);
// Checks the invariants that involve several values, then sorts nat64.inside_prefixes.
void validate_nat64(const TomlTable& root, nat::NatSettings& settings);

}  // namespace ftnat::config

// The checks across keys, without which no node could start or forward. They depend on the file alone, so
// `check-config`, `reload`, `run` and `fleet apply` agree on them. Each throws InputError through `root`.
#pragma once

#include "base/socket.h"
#include "config/config.h"
#include "config/toml_table.h"

namespace ftnat::config {

// `node` is null for the gateway. `path` is the table in which a name can be set.
void check_interfaces(const TomlTable& root, const Config& config, const NodeConfig* node,
                      const std::string& path);
// Whether two processes would bind one port of one machine.
bool is_same_endpoint(const HostPort& first, const HostPort& second);

// Ignores Config::nodes. Call it after validate_nat().
void validate_group(const TomlTable& root, const Config& config);
void validate_nodes(const TomlTable& root, const Config& config);

// Throws InputError if a collector has an IPv6 address. Only new files are checked, since a node translates
// all the same, and an upgrade must not keep it down.
void check_collector_addresses(const Config& config);

}  // namespace ftnat::config

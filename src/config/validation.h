// The checks across keys, without which no node could start or forward. They depend on the file alone, so
// `check-config`, `reload`, `run` and `fleet apply` agree on them. Each throws InputError through `root`.
#pragma once

#include "config/config.h"
#include "config/toml_table.h"

namespace ftnat::config {

// Ignores Config::nodes. Call it after validate_nat().
void validate_group(const TomlTable& root, const Config& config);
void validate_nodes(const TomlTable& root, const Config& config);

}  // namespace ftnat::config

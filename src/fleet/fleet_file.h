// Reads and validates the fleet file. Every error is an InputError.
#pragma once

#include "fleet/fleet.h"
#include "fleet/state.h"

namespace ftnat {

Fleet load_fleet(const std::filesystem::path& path);
// Parses `text` as if it were the contents of `path`.
Fleet parse_fleet(std::string text, const std::filesystem::path& path);

// Checks that `next` can replace `current` while the members of `placement` run.
void check_fleet_change(const Fleet& current, const Placement& placement, const Fleet& next);

// For a name that the user gave.
const Machine& get_machine(const Fleet& fleet, const std::string& name);
const Shard& get_shard(const Fleet& fleet, const std::string& name);

}  // namespace ftnat

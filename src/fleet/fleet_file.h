// Reads and validates the fleet file. Every error is an InputError.
#pragma once

#include "fleet/fleet.h"
#include "fleet/state.h"

namespace ftnat::fleet {

// kInUse skips the checks that an earlier release did not make, since a fleet may be running with the file.
// kStored, for etcd's file and its copies, also accepts a later release's keys: see Fleet::unknown_key_error.
enum class FileUse : std::uint8_t { kNew, kInUse, kStored };

Fleet load_fleet(const std::filesystem::path& path, FileUse use = FileUse::kNew);
// Only `path` and `local`. The rest of the file needs only valid syntax.
Fleet load_local_settings(const std::filesystem::path& path);
// Parses `text` as if it were the contents of `path`.
Fleet parse_fleet(std::string text, const std::filesystem::path& path, FileUse use = FileUse::kNew);

// Checks that `next` can replace `current` while the members of `placement` run.
void check_running_members(const Fleet& current, const Placement& placement, const Fleet& next);
// The same, and that `next` moves no external address between shards in one step.
void check_fleet_change(const Fleet& current, const Placement& placement, const Fleet& next);

// For a name that the user gave.
const Machine& get_machine(const Fleet& fleet, const std::string& name);
const Shard& get_shard(const Fleet& fleet, const std::string& name);

}  // namespace ftnat::fleet

// `ftnat fleet apply`.
#pragma once

#include "fleet/store.h"

namespace ftnat::fleet {

// Stores `next` and returns its version. Throws InputError if the running fleet cannot follow it, or if it
// changes a shard's StopKeys without may_restart.
std::int64_t apply_file(FleetStore& store, const Fleet& next, bool may_restart);

// Throws std::runtime_error unless every shard's primary reports `version`, or a later one, within timeout_s.
void wait_until_in_force(FleetStore& store, std::int64_t version, std::uint32_t timeout_s);

}  // namespace ftnat::fleet

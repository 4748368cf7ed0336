// `ftnat fleet apply`.
#pragma once

#include "fleet/store.h"

namespace ftnat::fleet {

// Stores `next`, and waits until the primary of each placed shard reports it in force; with wait_s, of every
// shard, or with 0 of none. Throws std::runtime_error on a timeout, and InputError if the running fleet
// cannot follow `next`, or if it changes a shard's StopKeys without may_restart.
void apply_file(FleetStore& store, const Fleet& next, bool may_restart, std::optional<std::uint32_t> wait_s);

}  // namespace ftnat::fleet

// Lets a clean stop follow its nodes if the configuration lists them in another order at the next start.
#pragma once

#include "group/member_options.h"

namespace ftnat::group {

// The upper 48 bits of CleanStopState::node_mask: a 16-bit hash of each name, by index.
std::uint64_t encode_node_names(const std::array<std::string, kGroupSize>& names);

// Returns `stop` with the indexes of `names`. It is unchanged unless it was saved with the same three names.
CleanStopState apply_node_order(const CleanStopState& stop, const std::array<std::string, kGroupSize>& names);

}  // namespace ftnat::group

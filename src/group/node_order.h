// Lets a clean stop follow its nodes if the configuration has other names, addresses or another order of the
// nodes at the next start.
#pragma once

#include <span>

#include "base/directory_owner.h"
#include "group/member_options.h"

namespace ftnat::group {

// Returns `stop`, which was saved with saved_nodes, with the indexes of `nodes`. It uses the assignment that
// keeps the most names and addresses, and among those the most indexes. A wrong one only fails the admission.
CleanStopState apply_node_order(const CleanStopState& stop, std::span<const NodeName> saved_nodes,
                                std::span<const NodeName> nodes);

}  // namespace ftnat::group

// Port forwards: the static mappings that the operator adds to a running group. They are part of the policy
// but not of its settings, so a reload keeps them.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// Those of `forwards` that the file of `settings` does not list itself. Throws InputError if one has an
// address outside the prefixes of `settings` or overlaps another static mapping, or if there are too many.
std::vector<StaticMapping> fit_port_forwards(const NatSettings& settings,
                                             std::vector<StaticMapping> forwards);

// Fills in the external address of `forward` if that is 0, and its port if that is 0. The address is the one
// that the subscriber uses, and the ports are the highest free ones, except after a recovery with unknown
// ports. For a writer. Throws InputError if there are none.
StaticMapping choose_external_endpoint(const NatState& state, StaticMapping forward, GroupTimeMs now);

}  // namespace ftnat::nat

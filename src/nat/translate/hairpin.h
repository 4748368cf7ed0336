// The *peer* of a hairpin's leg is the inside endpoint of the other subscriber. A leg's row has only the
// peer's external endpoint, and firewall rules match either one.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// The peer of the outbound leg with outbound_key, or nothing if no subscriber holds its destination. It has
// the external port if the destination does not admit the sender yet, since only a row or a permission leads
// back to the inside port. Takes each subscriber's lock in turn, so the caller holds none.
std::optional<Endpoint> find_hairpin_peer(const NatState& state, const packet::FlowKey& outbound_key);

}  // namespace ftnat::nat

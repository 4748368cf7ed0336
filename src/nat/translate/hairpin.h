// The *peer* of a hairpin's leg is the inside endpoint of the other subscriber. A leg's row has only the
// peer's external endpoint, and firewall rules match either one. The first row of a hairpin is judged with a
// predicted peer, and again when the second one opens.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// Whether a row with remote_address is a leg of a hairpin that the firewall must judge.
inline bool needs_hairpin_rules(const Policy& policy, Ipv4Address remote_address) {
  return !policy.get_settings().firewall_rules.empty() && policy.is_external(remote_address);
}

// The inbound key of the other row of the hairpin that has `row`.
inline packet::FlowKey make_other_leg_key(const Connection& row) {
  return packet::make_flow_key({row.remote_address, row.remote_port}, row.get_local_endpoint(Side::kOutside),
                               row.protocol, Side::kOutside);
}

// The peer of the outbound leg with outbound_key, or nothing if no subscriber holds its destination. It has
// the external port if the destination does not admit the sender yet, since only a row or a permission leads
// back to the inside port. Takes each subscriber's lock in turn, so the caller holds none.
std::optional<Endpoint> find_hairpin_peer(const NatState& state, const packet::FlowKey& outbound_key);

}  // namespace ftnat::nat

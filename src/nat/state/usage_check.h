// Checks of derived counts and of the NAT64 indexes against memory errors (transfer/index_checker.h). Each
// reads only what one subscriber's lock covers, so it holds however busy that subscriber is. The caller holds
// that lock, and need not be a writer.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// Whether the subscriber's counts agree with each other, with its blocks and with their bitmaps.
bool has_consistent_usage(const NatState& state, const Policy& policy, std::uint32_t subscriber);

// These two also need Bindings::lock.
// Whether the index finds the prefix of `subscriber`. True for an IPv4 subscriber and for a free index.
bool has_prefix_entry(const NatState& state, const Policy& policy, std::uint32_t subscriber);
// Whether the index finds the host of `connection`, which has Connection::kExtended, and the counts include
// both.
bool has_host_entry(const NatState& state, const Policy& policy, const Connection& connection);

}  // namespace ftnat::nat

// Names a connection for longer than its row may live. A flow key alone cannot: the slot behind an IPv6
// host's ID passes to another host (nat/state/bindings.h).
#pragma once

#include "base/ipv6_address.h"
#include "packet/flow.h"

namespace ftnat::primary {

struct ConnectionKey {
  packet::FlowKey flow;  // The outbound key. A host ID in it only means that `host` is valid.
  Ipv6Address host;
};

}  // namespace ftnat::primary

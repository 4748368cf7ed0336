// Partitions, and slow, lossy or throttled links without root: a decorator on one node's PeerNetwork.
//
// A cut direction loses its datagrams. Its streams behave as TCP does: they stall, and then either resume
// without a gap or are reset. Delayed data waits in the node's own memory, so a crash loses it.
#pragma once

#include "bench/faults/fault_control.h"
#include "group/peer_network.h"

namespace ftnat::bench {

// The most that waits in one direction of one message connection. Beyond it, send_message() returns false,
// and a receiving connection is reset.
constexpr std::size_t kMaxStalledStreamBytes = std::size_t{32} << 20;

// `control` must outlive the result.
std::unique_ptr<group::PeerNetwork> impair_network(std::unique_ptr<group::PeerNetwork> network,
                                                   FaultControl& control);

}  // namespace ftnat::bench

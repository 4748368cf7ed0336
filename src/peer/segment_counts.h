// The loss and the round trip of a TCP connection. It has a file of its own, since <linux/tcp.h> conflicts
// with <netinet/tcp.h>.
#pragma once

#include "group/peer_network.h"

namespace ftnat::peer {

// Zeroes if `descriptor` is no TCP socket.
group::SegmentCounts read_segment_counts(int descriptor);
// The least round trip that TCP has measured, or 0.
MonotonicNs read_min_round_trip_ns(int descriptor);

}  // namespace ftnat::peer

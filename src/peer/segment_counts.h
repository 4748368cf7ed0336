// The loss on a TCP connection. It has a file of its own, since <linux/tcp.h> conflicts with <netinet/tcp.h>.
#pragma once

#include "group/peer_network.h"

namespace ftnat::peer {

// Zeroes if `descriptor` is no TCP socket.
group::SegmentCounts read_segment_counts(int descriptor);

}  // namespace ftnat::peer

// The loss and the round trip of a TCP connection. It has a file of its own, since <linux/tcp.h> conflicts
// with <netinet/tcp.h>.
#pragma once

#include "group/peer_network.h"

namespace ftnat::peer {

// Zeroes if `descriptor` is no TCP socket.
group::SegmentCounts read_segment_counts(int descriptor);

// As TCP has measured them, or zeroes.
struct PathMeasurement {
  MonotonicNs min_round_trip_ns = 0;
  MonotonicNs smoothed_round_trip_ns = 0;
  std::size_t segment_bytes = 0;  // The sender's largest.
};
PathMeasurement read_path_measurement(int descriptor);

}  // namespace ftnat::peer

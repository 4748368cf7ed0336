// Limits what a bulk connection has in flight, so that a snapshot queues little ahead of the heartbeats and
// the log, and still reaches a target rate over a long round trip.
//
// Example: 250 MB/s needs 25 KB at a round trip of 0.1 ms, so the least window applies, and the link's own
// speed is the limit. At 20 ms it needs 5 MB. Those would be a burst of 40 ms at 1 Gbit/s, so they are paced.
#pragma once

#include "base/file_descriptor.h"
#include "base/types.h"

namespace ftnat::peer {

struct BulkWindow {
  std::uint64_t size_bytes = 0;
  bool is_paced = false;  // At the target rate.
};

BulkWindow compute_bulk_window(std::uint64_t rate_bytes_per_s, MonotonicNs round_trip_ns);
// Applies `share` of the window and of the rate to a connected TCP socket, for the least round trip that the
// socket has measured, and window_scale to the window alone. Returns the resulting window's size.
std::size_t limit_bulk_sender(const FileDescriptor& socket, std::uint64_t rate_bytes_per_s, double share,
                              double window_scale);

}  // namespace ftnat::peer

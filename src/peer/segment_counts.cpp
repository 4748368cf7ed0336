#include "peer/segment_counts.h"

#include <linux/tcp.h>
#include <netinet/in.h>

namespace ftnat::peer {

// A duplicate SACK shows that a retransmission was needless.
group::SegmentCounts read_segment_counts(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) return {};
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - info.tcpi_dsack_dups};
}

MonotonicNs read_min_round_trip_ns(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) return 0;
  return info.tcpi_min_rtt == UINT32_MAX ? 0 : convert_us_to_ns(info.tcpi_min_rtt);
}

}  // namespace ftnat::peer

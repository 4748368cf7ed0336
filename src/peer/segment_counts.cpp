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

PathMeasurement read_path_measurement(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) return {};
  return {convert_us_to_ns(info.tcpi_min_rtt == UINT32_MAX ? 0 : info.tcpi_min_rtt),
          convert_us_to_ns(info.tcpi_rtt), info.tcpi_snd_mss};
}

}  // namespace ftnat::peer

#include "peer/bulk_window.h"

#include <algorithm>

#include "base/socket.h"
#include "peer/segment_counts.h"

namespace ftnat::peer {
namespace {

constexpr std::uint64_t kMinBulkWindowBytes = 512 << 10;  // 4 ms at 1 Gbit/s.
constexpr MonotonicNs kMinDistantRoundTripNs =
    2 * kMillisecondNs;  // The target rate then applies, however low.
constexpr std::uint64_t kMaxBulkWindowBytes = 256 << 20;

}  // namespace

// The other half of the window is for the data that waits for its turn, and for a varying round trip.
BulkWindow compute_bulk_window(std::uint64_t rate_bytes_per_s, MonotonicNs round_trip_ns) {
  const double flight_bytes = static_cast<double>(rate_bytes_per_s) * convert_to_s(round_trip_ns);
  if (flight_bytes <= kMinBulkWindowBytes && round_trip_ns < kMinDistantRoundTripNs)
    return {kMinBulkWindowBytes};
  return {std::clamp(static_cast<std::uint64_t>(2 * flight_bytes), kMinBulkWindowBytes, kMaxBulkWindowBytes),
          true};
}

std::size_t limit_bulk_sender(const FileDescriptor& socket, std::uint64_t rate_bytes_per_s, double share,
                              double window_scale) {
  const BulkWindow window =
      compute_bulk_window(rate_bytes_per_s, read_path_measurement(socket.get()).min_round_trip_ns);
  const auto size_bytes =
      static_cast<std::size_t>(static_cast<double>(window.size_bytes) * share * window_scale);
  // Linux doubles it. A size beyond net.core.wmem_max needs CAP_NET_ADMIN. Without that the call fails, and
  // the kernel's own tuning applies, which gets further than a capped size would.
  set_socket_option(socket, SOL_SOCKET, window.is_paced ? SO_SNDBUFFORCE : SO_SNDBUF,
                    static_cast<int>(size_bytes / 2));
  if (window.is_paced) {
    const auto pacing_rate = static_cast<std::uint64_t>(static_cast<double>(rate_bytes_per_s) * share);
    setsockopt(socket.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &pacing_rate, sizeof pacing_rate);
  }
  return size_bytes;
}

}  // namespace ftnat::peer

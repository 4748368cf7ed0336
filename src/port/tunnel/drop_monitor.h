// Judges whether a gateway's thread keeps dropping frames because it falls behind. The drops of a single
// pause do not count. No I/O and no clock.
#pragma once

#include <bit>
#include <utility>

#include "base/types.h"

namespace ftnat::port {

class DropMonitor {
 public:
  // Totals of one queue.
  struct Counts {
    std::uint64_t overflow_count = 0;  // The drops of its sockets.
    std::uint64_t fenced_count = 0;
    std::uint32_t host_fault_count = 0;  // See DataSocket::count_host_faults().
  };

  [[nodiscard]] bool is_sample_due(MonotonicNs now_ns) const { return now_ns >= next_sample_ns_; }
  void add_sample(const Counts& counts, MonotonicNs now_ns) {
    next_sample_ns_ = now_ns + kSampleIntervalNs;
    const Counts previous = std::exchange(counts_, counts);
    // Without a backlog, a fenced datagram was delayed by its node or its path.
    const bool has_drops = counts.overflow_count != previous.overflow_count ||
                           (counts.fenced_count != previous.fenced_count &&
                            counts.host_fault_count != previous.host_fault_count);
    drop_mask_ = drop_mask_ << 1 | has_drops;
  }
  [[nodiscard]] bool is_overloaded() const { return std::popcount(drop_mask_) >= kMinDropSampleCount; }

 private:
  static constexpr MonotonicNs kSampleIntervalNs = 100 * kMillisecondNs;
  static constexpr int kMinDropSampleCount = 3;

  Counts counts_;
  MonotonicNs next_sample_ns_ = 0;
  std::uint8_t drop_mask_ = 0;  // Bit i: the sample before the last i had drops.
};

}  // namespace ftnat::port

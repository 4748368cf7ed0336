// Detects a connection that keeps retransmitting, as on a link that loses full packets but no heartbeats.
#pragma once

#include <bit>
#include <utility>

#include "group/peer_network.h"

namespace ftnat::group {

class RetransmissionMonitor {
 public:
  static constexpr MonotonicNs kSampleIntervalNs = 100 * kMillisecondNs;

  // One cut spoils at most two samples. A new connection's counts start again at 0.
  void add_sample(SegmentCounts counts) {
    const SegmentCounts last = std::exchange(last_counts_, counts);
    const auto sent_count = static_cast<std::int32_t>(counts.sent_count - last.sent_count);
    const auto lost_count = static_cast<std::int32_t>(counts.lost_count - last.lost_count);
    const bool has_loss = sent_count > 0 && lost_count > sent_count / 20;
    lossy_samples_ = lossy_samples_ << 1 | (has_loss ? 1 : 0);
    is_lossy_ = std::popcount(lossy_samples_) >= (is_lossy_ ? 1 : 4);
  }
  [[nodiscard]] bool is_lossy() const { return is_lossy_; }
  // An idle link has one full packet in each sample, which is too few to confirm a first loss soon, or
  // to show, before the last lossy sample expires, that the loss has ended.
  [[nodiscard]] bool needs_more_probes() const {
    return is_lossy_ ? (lossy_samples_ & 0xfff) == 0 : (lossy_samples_ & 0b11) != 0;
  }

 private:
  SegmentCounts last_counts_;
  std::uint16_t lossy_samples_ = 0;  // A bit for each of the last samples in which over 5% were lost.
  bool is_lossy_ = false;
};

}  // namespace ftnat::group

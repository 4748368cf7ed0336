// Repeats a new claim's announcements one frame at a time. No I/O and no clock.
//
// A router that limits ARP passes the same first frames of each burst. So each pass over the frames has half
// the rate of the one before it. The passes pause regularly, so that the nodes' probes of that router pass
// too.
#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace ftnat::attach {

class AnnouncementPacer {
 public:
  void start_passes(std::size_t frame_count, MonotonicNs now_ns) {
    frame_count_ = frame_count > kMaxUnpacedFrameCount ? frame_count : 0;
    sent_count_ = 0;
    deadline_ns_ = now_ns;
    pause_start_ns_ = now_ns + kActiveDurationNs;
  }
  // A burst of announcements may have exhausted the router's limit.
  void record_burst(MonotonicNs now_ns) {
    if (is_active()) deadline_ns_ = std::max(deadline_ns_, now_ns + get_interval_ns());
  }
  // The index of the frame to send, if one is due.
  std::optional<std::size_t> take_due_index(MonotonicNs now_ns) {
    if (!is_active() || now_ns < deadline_ns_) return std::nullopt;
    deadline_ns_ = now_ns + get_interval_ns();
    if (now_ns >= pause_start_ns_) {
      deadline_ns_ = now_ns + kPauseDurationNs;
      pause_start_ns_ = deadline_ns_ + kActiveDurationNs;
    }
    return sent_count_++ % frame_count_;
  }
  [[nodiscard]] bool is_active() const { return sent_count_ < kPassCount * frame_count_; }
  // Of the next frame, while it is active.
  [[nodiscard]] MonotonicNs get_deadline_ns() const { return deadline_ns_; }

 private:
  static constexpr std::size_t kMaxUnpacedFrameCount = 4;
  static constexpr std::size_t kPassCount = 6;
  static constexpr MonotonicNs kMinIntervalNs = 2 * kMillisecondNs;
  static constexpr MonotonicNs kActiveDurationNs = kSecondNs;
  static constexpr MonotonicNs kPauseDurationNs = 1500 * kMillisecondNs;  // Over a gateway probe's interval.

  [[nodiscard]] MonotonicNs get_interval_ns() const {
    return kMinIntervalNs * (std::int64_t{1} << (sent_count_ / frame_count_));
  }

  std::size_t frame_count_ = 0;
  std::size_t sent_count_ = 0;
  MonotonicNs deadline_ns_ = 0;
  MonotonicNs pause_start_ns_ = 0;
};

}  // namespace ftnat::attach

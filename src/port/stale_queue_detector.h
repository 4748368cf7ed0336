// Decides when the frames of a PortQueue are too old to forward. A frame has no arrival time, so after the
// queue has not been served for max_wait_ns, everything in it is stale until it has been emptied.
#pragma once

#include "port/port_queue.h"

namespace ftnat::port {

class StaleQueueDetector {
 public:
  StaleQueueDetector(const PortQueue& queue, MonotonicNs max_wait_ns, MonotonicNs served_ns = 0)
      : queue_(queue), max_wait_ns_(max_wait_ns), served_ns_(served_ns) {}

  // When the last receive() began that returned frames to forward, or emptied the queue.
  [[nodiscard]] MonotonicNs get_served_ns() const { return served_ns_; }
  [[nodiscard]] bool is_stale(MonotonicNs now_ns) const { return now_ns - served_ns_ >= max_wait_ns_; }

  // Follows each receive(), which returned frame_count of max_count frames. Returns whether they are stale.
  // start_ns precedes that call. If there are frames, end_ns follows it, since the thread may have stalled.
  [[nodiscard]] bool check_burst(std::size_t frame_count, std::size_t max_count, MonotonicNs start_ns,
                                 MonotonicNs end_ns) {
    if (end_ns - last_start_ns_ >= max_wait_ns_) stale_frame_count_ = 0;
    last_start_ns_ = start_ns;
    const bool is_burst_stale = is_stale(end_ns);
    stale_frame_count_ = is_burst_stale ? stale_frame_count_ + frame_count : 0;
    // A short burst alone proves nothing: the port also takes frames that it does not return.
    if ((frame_count != 0 && !is_burst_stale) || (frame_count < max_count && queue_.measure_backlog() == 0) ||
        (is_burst_stale && stale_frame_count_ >= kMaxFramesPerBuffer * queue_.get_buffer_count()))
      served_ns_ = start_ns;
    return is_burst_stale;
  }

 private:
  // An overloaded queue is never empty. None holds this many frames for each of its buffers.
  static constexpr std::size_t kMaxFramesPerBuffer = 256;

  const PortQueue& queue_;
  const MonotonicNs max_wait_ns_;
  MonotonicNs served_ns_;
  MonotonicNs last_start_ns_ = 0;
  std::size_t stale_frame_count_ = 0;  // Since the last stall.
};

}  // namespace ftnat::port

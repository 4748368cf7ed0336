// One transmit ring, and the frames that wait for room in it. One thread calls it.
#pragma once

#include <deque>

#include "dpdk/ethernet_device.h"

namespace ftnat::dpdk {

class TransmitQueue {
 public:
  // With erases_late_frames, no frame leaves after its expiry: one that the driver still has then is erased,
  // which costs two atomic operations for each frame. Otherwise the far end's fence judges and counts a late
  // frame.
  TransmitQueue(QueueAddress address, bool erases_late_frames)
      : address_(address), erases_late_frames_(erases_late_frames) {}
  TransmitQueue(const TransmitQueue&) = delete;
  TransmitQueue& operator=(const TransmitQueue&) = delete;
  ~TransmitQueue();

  // Takes a frame of one segment, which is dropped after expiry_ns if the ring has stopped accepting frames.
  // No earlier frame waits longer than that.
  void push_frame(rte_mbuf* mbuf, MonotonicNs expiry_ns) {
    for (std::size_t index = mbufs_.size(); index > first_index_ && expiry_times_ns_[index - 1] > expiry_ns;
         --index)
      expiry_times_ns_[index - 1] = expiry_ns;
    mbufs_.push_back(mbuf);
    expiry_times_ns_.push_back(expiry_ns);
  }
  [[nodiscard]] std::size_t get_waiting_count() const { return mbufs_.size() - first_index_; }
  // Whether flush() would do nothing.
  [[nodiscard]] bool is_idle() const { return mbufs_.empty() && sent_frames_.empty(); }
  // Passes as many waiting frames to the driver as it accepts. Returns how many no longer wait.
  std::size_t flush(MonotonicNs now_ns);
  void drop_waiting_frames();

 private:
  struct SentFrame {
    rte_mbuf* mbuf;  // With a reference of this queue's.
    MonotonicNs expiry_ns;
  };

  void drop_expired_frames(MonotonicNs now_ns);
  // Returns false if the ring is full.
  bool send_burst();
  void release_sent_frames(MonotonicNs now_ns);

  const QueueAddress address_;
  const bool erases_late_frames_;
  // These two have the waiting frames from first_index_ on.
  std::vector<rte_mbuf*> mbufs_;
  std::vector<MonotonicNs> expiry_times_ns_;
  std::size_t first_index_ = 0;
  MonotonicNs blocked_end_ns_ = 0;  // When the ring counts as stopped, while frames wait.
  std::deque<SentFrame> sent_frames_;
};

}  // namespace ftnat::dpdk

// The receive rings of one worker. It classifies each frame, and passes copies of the control frames to their
// device's control thread.
//
// The control frames that no flow rule matches are in these rings, behind NAT traffic. So that they
// still arrive, the rings are emptied even when the worker has no room, and by the control thread while the
// worker does not poll them.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>

#include "base/poll_waker.h"
#include "base/threads.h"
#include "dpdk/ethernet_device.h"

namespace ftnat::dpdk {

// Which device, and which of the worker's queues on it, a ring is.
struct ReceiveRing {
  QueueAddress address;
  std::uint8_t device_index = 0;
  std::uint8_t path_index = 0;
};

// What the workers and the control thread of one device share.
struct DeviceInput {
  SteeringConstants constants{};
  bool has_control_thread = false;
  bool has_control_frames_in_traffic = false;
  bool has_traffic_in_control_queue = false;  // Then a worker polls that ring, and not the control thread.
  PollWaker waker;                            // Of the control thread.
};

// A frame of NAT traffic, which still has its side's VLAN tag.
struct ReceivedFrame {
  rte_mbuf* mbuf = nullptr;
  std::uint8_t* data = nullptr;  // These two are as in the mbuf.
  std::uint16_t length = 0;
  Side side = Side::kInside;
  std::uint8_t path_index = 0;
};

class Receiver {
 public:
  // The most frames that the control thread keeps for a worker that does not poll.
  static constexpr std::size_t kMaxDeferredCount = 2048;
  static constexpr std::size_t kRingBurstSize = 64;

  Receiver(std::vector<ReceiveRing> rings, std::shared_ptr<std::deque<DeviceInput>> inputs);
  ~Receiver();

  // The worker calls it. Appends NAT frames while `frames` has fewer than max_count, which its capacity
  // covers. Returns false if it may have left frames waiting.
  [[nodiscard]] bool poll_rings(boost::circular_buffer<ReceivedFrame>& frames, std::size_t max_count);

  // A control thread calls these two. The first does nothing if the worker has polled since the last call,
  // whose result is last_poll_count.
  std::uint64_t poll_for_stalled_worker(std::uint64_t last_poll_count);
  // Returns whether there were any.
  bool take_control_frames(std::size_t device_index, const std::function<void(Bytes)>& handle_frame);

  // Any thread. NAT frames that were dropped for lack of room, or because they exceed a buffer.
  [[nodiscard]] std::uint64_t get_dropped_count() const { return dropped_count_.get(); }

 private:
  // Each element is a 16-bit length and that many bytes.
  using ControlFrames = boost::lockfree::spsc_queue<std::uint8_t>;

  void read_rings(boost::circular_buffer<ReceivedFrame>& frames, std::size_t max_count);
  bool read_ring(const ReceiveRing& ring, std::size_t frame_count, std::size_t max_count);
  void accept_frame(rte_mbuf* mbuf, const ReceiveRing& ring, const DeviceInput& input,
                    boost::circular_buffer<ReceivedFrame>& frames, std::size_t max_count);
  void pass_control_frame(std::size_t device_index, Bytes frame, bool is_for_host);

  const std::vector<ReceiveRing> rings_;
  const std::shared_ptr<std::deque<DeviceInput>> inputs_;  // By device.
  std::deque<ControlFrames> control_frames_;               // By device. The holder of lock_ is the producer.
  SpinLock lock_;                                          // Nobody waits for it.
  boost::circular_buffer<ReceivedFrame> deferred_ GUARDED_BY(lock_){kMaxDeferredCount};
  std::vector<const ReceiveRing*> busy_rings_ GUARDED_BY(lock_);
  // Of all rings, so that the cache misses of their headers overlap.
  std::vector<rte_mbuf*> polled_frames_ GUARDED_BY(lock_);  // The first polled_count_ are valid.
  std::size_t polled_count_ GUARDED_BY(lock_) = 0;
  // Each burst's ring, and its end in polled_frames_.
  std::vector<std::pair<const ReceiveRing*, std::size_t>> polled_bursts_ GUARDED_BY(lock_);
  std::vector<std::uint8_t> record_ GUARDED_BY(lock_);
  std::size_t first_ring_index_ GUARDED_BY(lock_) = 0;  // Rotates, so that no ring starves.
  bool has_skipped_ring_ GUARDED_BY(lock_) = false;     // In the last read_rings(), for lack of room.
  Counter poll_count_;
  Counter dropped_count_;
};

}  // namespace ftnat::dpdk

// The held first packets of one worker whose requests are *deferred*, so that a backlog of new connections
// delays no established one (journal/deferred-openings.md).
//
// An OverloadDetector needs 10 to 30 ms to tell an overload from a backlog that drains by itself, and nothing
// may be refused until then. Most of an opening's cost is its request. So once the receive queue is late, the
// requests wait here, and are sent in the steps that find the receive queue short.
//
// A deferred frame is plain, and is the only held frame of its flow. The worker requests it before it holds a
// second one, so the primary gets the requests of a flow in their order.
#pragma once

#include "datapath/request_client.h"

namespace ftnat::datapath {

class OpeningQueue {
 public:
  // The later packets of more openings would overload the worker again, so an overload refuses those.
  static constexpr std::size_t kMaxOverloadFrameCount = 2048;

  OpeningQueue(HoldQueue& held_frames, RequestClient& client);

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // An upper bound.
  [[nodiscard]] std::size_t get_frame_count() const { return entries_.size(); }
  // Whether it is about to reach a limit, beyond which it requests frames even without spare time.
  [[nodiscard]] bool is_exhausted(MonotonicNs now_ns) const;
  // Since construction.
  [[nodiscard]] std::uint64_t get_removed_count() const { return removed_count_; }

  void add_frame(HeldFrame& held) { entries_.push_back({&held, held.arrival_ns}); }
  // Precedes the holding of another frame of the flow.
  void request_flow(std::uint64_t flow_hash);
  // Call it in each step. Requests the oldest frames: a group of them if has_spare_time, and in any case
  // those that exceed the queue's limits. Drops those that arrived before min_arrival_ns instead. Returns
  // whether it removed any.
  bool request_frames(bool has_spare_time, bool is_overloaded, MonotonicNs now_ns,
                      MonotonicNs min_arrival_ns);

 private:
  // After request_flow(), `held` may be free or have another packet. At worst that one is requested early.
  struct Entry {
    HeldFrame* held;
    MonotonicNs arrival_ns;
  };

  HoldQueue& held_frames_;
  RequestClient& client_;
  const std::size_t max_frame_count_;
  RingQueue<Entry> entries_;
  std::uint64_t removed_count_ = 0;
};

}  // namespace ftnat::datapath

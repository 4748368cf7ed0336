// Lets the workers wake the link task when they have new records or requests for it, and passes them
// the batch that the peers' fragment reports depend on.
#pragma once

#include "base/threads.h"
#include "group/peer_network.h"

namespace ftnat::datapath {

class LinkFeedback {
 public:
  // The link task sleeps in network.poll().
  explicit LinkFeedback(group::PeerNetwork& network) : network_(network) {}

  // For the workers.
  void report_work() {
    if (is_link_asleep_ && is_link_asleep_.exchange(false)) network_.wake();
  }
  // A batch that a peer had released when it sent a fragment report, or 0. It may return to 0 once this node
  // has released a later one.
  [[nodiscard]] BatchIndex get_reported_batch() const { return reported_batch_; }

  // For the link task. Returns the previous value. Only while the value is true does a worker wake the link
  // task, so the task must look for records once more before it sleeps if the result is false.
  bool set_link_asleep(bool is_asleep) {
    const bool was_asleep = is_link_asleep_;
    if (was_asleep != is_asleep) is_link_asleep_ = is_asleep;
    return was_asleep;
  }
  void set_reported_batch(BatchIndex batch) {
    if (get_reported_batch() != batch) reported_batch_ = batch;
  }

 private:
  // Sequentially consistent: either the worker sees the flag, or the link task sees the worker's records.
  alignas(kCacheLineBytes) std::atomic<bool> is_link_asleep_{false};
  group::PeerNetwork& network_;
  alignas(kCacheLineBytes) std::atomic<BatchIndex> reported_batch_{0};
};

}  // namespace ftnat::datapath

// The requests that wait at one worker of the primary until two disks have a batch.
//
// Each holder's node has its own capacity. A subscriber may have three times as many waits as that has left,
// so one alone takes at most three quarters of it.
#pragma once

#include <map>

#include "datapath/messages.h"

namespace ftnat::datapath {

struct DiskWait {
  Holder holder;
  Request request;
  Ipv6Address host;
  MonotonicNs arrival_ns;
  std::optional<nat::Route> decided_route;  // Without it, the request runs again after its wait.
  std::uint32_t subscriber = 0;
};

class DiskWaitQueue {
 public:
  explicit DiskWaitQueue(std::size_t node_capacity) : node_capacity_(node_capacity) {}

  [[nodiscard]] bool is_empty() const { return waits_.empty(); }
  [[nodiscard]] bool has_durable_wait(BatchIndex durable_batch) const {
    return !is_empty() && waits_.begin()->first <= durable_batch;
  }

  // Returns false if its node or its subscriber has too many.
  bool add_wait(BatchIndex required_batch, const DiskWait& wait) {
    constexpr std::size_t kMinSubscriberShare = 16;
    std::size_t& node_count = node_counts_.at(wait.holder.node);
    if (node_count == node_capacity_) return false;
    std::size_t& subscriber_count = subscriber_counts_[{wait.holder.node, wait.subscriber}];
    if (subscriber_count >= std::max(kMinSubscriberShare, 3 * (node_capacity_ - node_count))) return false;
    ++node_count;
    ++subscriber_count;
    waits_.emplace(required_batch, wait);
    return true;
  }
  // The one with the earliest batch, and among those the first that was added. The queue is not empty.
  DiskWait take_wait() {
    const DiskWait wait = waits_.extract(waits_.begin()).mapped();
    --node_counts_.at(wait.holder.node);
    const auto entry = subscriber_counts_.find({wait.holder.node, wait.subscriber});
    if (--entry->second == 0) subscriber_counts_.erase(entry);
    return wait;
  }
  void clear() { *this = DiskWaitQueue(node_capacity_); }

 private:
  std::size_t node_capacity_;
  std::multimap<BatchIndex, DiskWait> waits_;
  std::array<std::size_t, kGroupSize> node_counts_{};
  std::map<std::pair<std::uint16_t, std::uint32_t>, std::size_t>
      subscriber_counts_;  // By node and subscriber.
};

}  // namespace ftnat::datapath

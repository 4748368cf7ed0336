// What the workers tell the link task, which seals their records into batches: that there are new records
// or requests,
// and that packets are queueing up.
#pragma once

#include "base/threads.h"
#include "group/peer_network.h"

namespace ftnat::datapath {

class LinkFeedback {
 public:
  // The link task sleeps in network.poll().
  explicit LinkFeedback(group::PeerNetwork& network) : network_(network) {}

  // Workers call these two.
  void report_work() {
    if (is_link_asleep_ && is_link_asleep_.exchange(false)) network_.wake();
  }
  void report_backlog(MonotonicNs now_ns) {
    if (!has_backlog(now_ns + kBacklogNs / 2)) backlog_end_ns_.set(now_ns + kBacklogNs);
  }

  // The link task calls these two.
  // Returns the previous value. Only while the value is true does a worker wake the link task, so the task
  // must look for records once more before it sleeps if the result is false.
  bool set_link_asleep(bool is_asleep) {
    const bool was_asleep = is_link_asleep_;
    if (was_asleep != is_asleep) is_link_asleep_ = is_asleep;
    return was_asleep;
  }
  // Whether a worker had a backlog recently. Packets then wait in its queue anyway, so the link task seals
  // fewer, larger batches and sleeps in between (journal/link-batching.md).
  [[nodiscard]] bool has_backlog(MonotonicNs now_ns) const { return now_ns < backlog_end_ns_.get(); }

 private:
  static constexpr MonotonicNs kBacklogNs = 2 * kMillisecondNs;

  // Sequentially consistent: either the worker sees the flag, or the link task sees the worker's records.
  alignas(kCacheLineBytes) std::atomic<bool> is_link_asleep_{false};
  Relaxed<MonotonicNs> backlog_end_ns_;
  group::PeerNetwork& network_;
};

}  // namespace ftnat::datapath

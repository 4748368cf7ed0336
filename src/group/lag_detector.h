// Detects that one batch index, the follower, has not reached the value that another, the leader, had a
// timeout ago. So it detects a follower that advances too slowly as well as one that has stopped.
#pragma once

#include "log/delayed_batch.h"

namespace ftnat::group {

class LagDetector {
 public:
  // A follower that falls, as while its value is unknown, keeps what it had reached.
  void update_lag(BatchIndex follower, BatchIndex leader, MonotonicNs now_ns, MonotonicNs timeout_ns) {
    reached_batch_ = std::min(std::max(reached_batch_, follower), leader);
    overdue_batch_ = delayed_leader_.add_sample(leader, now_ns, timeout_ns);
  }
  [[nodiscard]] bool is_lagging() const { return reached_batch_ < overdue_batch_; }

 private:
  log::DelayedBatch delayed_leader_;
  BatchIndex reached_batch_ = 0;
  BatchIndex overdue_batch_ = 0;
};

}  // namespace ftnat::group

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

// Detects that a backlog keeps shrinking, from restart() until it first fails to for a whole timeout.
class DrainDetector {
 public:
  void restart() { min_backlog_ = kMaxBatchIndex; }
  void update_backlog(BatchIndex backlog, MonotonicNs now_ns, MonotonicNs timeout_ns) {
    if (backlog < min_backlog_) {
      min_backlog_ = backlog;
      progress_ns_ = now_ns;
    } else if (now_ns - progress_ns_ > timeout_ns) {
      min_backlog_ = 0;
    }
  }
  [[nodiscard]] bool is_draining() const { return min_backlog_ != 0; }

 private:
  BatchIndex min_backlog_ = 0;
  MonotonicNs progress_ns_ = 0;
};

}  // namespace ftnat::group

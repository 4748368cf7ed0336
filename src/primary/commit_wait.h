// A wait, in any role, until a batch that this node has logged is committed. Its owner polls it.
#pragma once

#include "primary/log_writer.h"

namespace ftnat::primary {

constexpr MonotonicNs kCommitTimeoutNs = 5 * kSecondNs;
constexpr MonotonicNs kCommitPollIntervalNs = 100 * kMicrosecondNs;

class CommitWait {
 public:
  explicit CommitWait(LogPosition position) : position_(position) {}

  // Returns whether `position` is committed. Throws NotPrimaryError if a later epoch commits first, and
  // std::runtime_error kCommitTimeoutNs after the first call.
  bool poll_commit(const replica::CommitHistory& history, MonotonicNs now_ns) {
    const bool has_epoch_ended = history.has_epoch_after(position_.epoch);
    const std::optional<bool> is_committed = history.find_outcome(position_);
    if (!is_committed && has_epoch_ended)
      throw NotPrimaryError("the primary changed; the change may or may not have taken effect");
    if (is_committed == false) throw NotPrimaryError("the primary changed before the change was committed");
    deadline_ns_ = std::min(deadline_ns_, now_ns + kCommitTimeoutNs);
    if (!is_committed && now_ns >= deadline_ns_)
      throw std::runtime_error("no replica confirmed the change; it may or may not have taken effect");
    return is_committed.has_value();
  }

 private:
  LogPosition position_;
  MonotonicNs deadline_ns_{INT64_MAX};
};

}  // namespace ftnat::primary

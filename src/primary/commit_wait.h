// A wait on the primary until a replica has stored a batch. Its owner polls it.
#pragma once

#include "primary/log_writer.h"

namespace ftnat::primary {

constexpr MonotonicNs kCommitTimeoutNs = 5 * kSecondNs;
constexpr MonotonicNs kCommitPollIntervalNs = 100 * kMicrosecondNs;

class CommitWait {
 public:
  explicit CommitWait(LogPosition position) : position_(position) {}

  // Returns whether `position` is committed. Throws std::runtime_error if its epoch has ended, or
  // kCommitTimeoutNs after the first call.
  bool poll_commit(const LogWriter& writer, MonotonicNs now_ns) {
    if (writer.is_committed(position_)) return true;
    deadline_ns_ = std::min(deadline_ns_, now_ns + kCommitTimeoutNs);
    if (!writer.is_epoch_open(position_.epoch) || now_ns >= deadline_ns_)
      throw std::runtime_error("no replica confirmed the change; it may or may not have taken effect");
    return false;
  }

 private:
  LogPosition position_;
  MonotonicNs deadline_ns_{INT64_MAX};
};

}  // namespace ftnat::primary

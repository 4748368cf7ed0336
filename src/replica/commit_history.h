// Tells whether a position that this node has logged was committed, also after the log has evicted it or a
// later epoch has replaced it. Any thread may call its functions.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/threads.h"

namespace ftnat::replica {

class CommitHistory {
 public:
  // `position` is committed, and follows the previous one.
  void record_commit(LogPosition position) {
    const std::lock_guard guard(mutex_);
    ranges_.try_emplace(position.epoch, Range{position.batch}).first->second.last_batch = position.batch;
    if (ranges_.size() > kMaxEpochCount) ranges_.erase(ranges_.begin());
  }

  // Whether `position` is committed. Empty while that is undecided, or if a snapshot has skipped the answer.
  [[nodiscard]] std::optional<bool> find_outcome(LogPosition position) const {
    if (position.batch == 0) return true;
    const std::lock_guard guard(mutex_);
    const auto own = ranges_.find(position.epoch);
    if (own != ranges_.end() && own->second.last_batch >= position.batch) return true;
    const auto next = ranges_.upper_bound(position.epoch);
    if (next != ranges_.end() && next->second.first_batch <= position.batch) return false;
    return std::nullopt;
  }

  [[nodiscard]] bool has_epoch_after(Epoch epoch) const {
    const std::lock_guard guard(mutex_);
    return ranges_.upper_bound(epoch) != ranges_.end();
  }

 private:
  static constexpr std::size_t kMaxEpochCount = 1024;

  struct Range {
    BatchIndex first_batch = 0;
    BatchIndex last_batch = 0;
  };

  mutable std::mutex mutex_;
  std::map<Epoch, Range> ranges_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::replica

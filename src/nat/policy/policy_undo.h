// The policy that the last policy batch replaced. A node whose log loses that batch installs it again, and so
// needs no snapshot. Any thread may call the functions.
#pragma once

#include "base/threads.h"
#include "nat/policy/policy.h"
#include "nat/policy/rule_stage.h"

namespace ftnat::nat {

class PolicyUndo {
 public:
  struct Entry {
    std::shared_ptr<const Policy> replaced;
    std::shared_ptr<const Policy> installed;
    StagedRules staged_rules;  // As they were before the batch.
  };

  void save_entry(Entry entry) {
    const std::lock_guard guard(mutex_);
    std::swap(entry_, entry);  // The old entry is freed after the lock.
  }

  // Whether `current` can be undone to the policy of last_batch. A group's first policy and a recovery
  // cannot, since they change the history.
  [[nodiscard]] bool can_undo(const Policy& current, BatchIndex last_batch) const {
    const std::lock_guard guard(mutex_);
    return entry_.installed.get() == &current && entry_.replaced &&
           entry_.replaced->get_batch() <= last_batch &&
           entry_.replaced->get_data().history.get_id() == current.get_data().history.get_id();
  }

  // Removes the entry if its policy batch is at most last_batch. Otherwise the result is empty.
  Entry take_entry(BatchIndex last_batch = kMaxBatchIndex) {
    const std::lock_guard guard(mutex_);
    return entry_.installed && entry_.installed->get_batch() <= last_batch ? std::exchange(entry_, {})
                                                                           : Entry();
  }

 private:
  mutable WatchedMutex mutex_;
  Entry entry_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::nat

// The port forwards whose removal has failed with an error that does not deny its effect, such as "not
// durable". The repetition finds no forward, and must succeed all the same. Any thread may call its
// functions.
#pragma once

#include <algorithm>
#include <deque>
#include <mutex>

#include "base/threads.h"
#include "nat/policy/settings.h"

namespace ftnat::admin {

class UnconfirmedRemovals {
 public:
  // Beyond this count, the oldest is forgotten.
  static constexpr std::size_t kMaxRemovalCount = 4096;

  // Each `mapping` is from parse_removed_mapping().
  void add_removal(const nat::StaticMapping& mapping) {
    const std::scoped_lock lock(mutex_);
    if (mappings_.size() == kMaxRemovalCount) mappings_.pop_front();
    mappings_.push_back(mapping);
  }
  // Forgets the mapping's removals, and returns whether there was one.
  bool confirm_removal(const nat::StaticMapping& mapping) {
    const std::scoped_lock lock(mutex_);
    return std::erase(mappings_, mapping) != 0;
  }

 private:
  std::mutex mutex_;
  std::deque<nat::StaticMapping> mappings_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::admin

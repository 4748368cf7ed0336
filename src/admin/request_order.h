// Orders a fleet agent's requests that set the same value. One that has timed out may still wait for a lock
// or a CPU, and must not undo a later one.
#pragma once

#include <mutex>
#include <nlohmann/json.hpp>

#include "base/threads.h"

namespace ftnat::admin {

class RequestOrder {
 public:
  // The caller sets the value while it holds the result. That owns no mutex if a request with a higher
  // "sequence" has been admitted. A request without that key, as from an operator, is always admitted.
  [[nodiscard]] std::unique_lock<std::mutex> admit_request(const nlohmann::json& request) {
    std::unique_lock lock(mutex_);
    const std::uint64_t sequence = request.value("sequence", last_sequence_);
    if (sequence < last_sequence_) return {};
    last_sequence_ = sequence;
    return lock;
  }

 private:
  std::mutex mutex_;
  std::uint64_t last_sequence_ GUARDED_BY(mutex_) = 0;
};

}  // namespace ftnat::admin

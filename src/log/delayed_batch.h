// The value that a batch index had a given time ago.
#pragma once

#include <algorithm>
#include <deque>

#include "base/types.h"

namespace ftnat::log {

class DelayedBatch {
 public:
  // The index is `batch` at now_ns. Returns a value that it has not been below for delay_ns: that of at most
  // delay_ns / kSampleCount earlier, or 0 at first.
  BatchIndex add_sample(BatchIndex batch, MonotonicNs now_ns, MonotonicNs delay_ns) {
    delayed_batch_ = std::min(delayed_batch_, batch);
    while (!samples_.empty() && samples_.back().batch > batch) samples_.pop_back();
    if (samples_.empty() || now_ns - samples_.back().time_ns >= delay_ns / kSampleCount)
      samples_.push_back({now_ns, batch});
    for (; !samples_.empty() && now_ns - samples_.front().time_ns >= delay_ns; samples_.pop_front())
      delayed_batch_ = samples_.front().batch;
    return delayed_batch_;
  }

 private:
  static constexpr int kSampleCount = 512;

  struct Sample {
    MonotonicNs time_ns;
    BatchIndex batch;
  };

  std::deque<Sample> samples_;
  BatchIndex delayed_batch_ = 0;
};

}  // namespace ftnat::log

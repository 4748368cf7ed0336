// Measures the time from a batch's commit until a replica has replayed it.
#pragma once

#include <algorithm>
#include <array>

#include "base/threads.h"
#include "base/types.h"

namespace ftnat::replica {

class ReplayLagMeter {
 public:
  // The link thread. The batches from first_batch on have become committed.
  void record_commit(BatchIndex first_batch, MonotonicNs now_ns) {
    const std::uint64_t end = end_.load(std::memory_order_relaxed);  // Relaxed: written only here.
    if (now_ns < next_sample_ns_ || end - begin_ == samples_.size()) return;
    next_sample_ns_ = now_ns + kSampleIntervalNs;
    samples_[end % samples_.size()].batch.set(first_batch);
    samples_[end % samples_.size()].commit_ns.set(now_ns);
    end_.store(end + 1, std::memory_order_release);  // Release: the sample.
  }

  // The replay thread.
  void record_replay(BatchIndex applied_batch, MonotonicNs now_ns) {
    std::uint64_t index = begin_;
    const std::uint64_t end = end_;
    if (index == end || samples_[index % samples_.size()].batch.get() > applied_batch) return;
    const MonotonicNs lag_ns = now_ns - samples_[index % samples_.size()].commit_ns.get();
    Window& window = windows_[now_ns / kWindowNs % windows_.size()];
    if (window.number.get() != now_ns / kWindowNs || lag_ns > window.max_lag_ns.get())
      window.max_lag_ns.set(lag_ns);
    window.number.set(now_ns / kWindowNs);
    while (index != end && samples_[index % samples_.size()].batch.get() <= applied_batch) ++index;
    begin_ = index;
  }
  // The replay thread, while the node is not expected to replay.
  void discard_samples() { begin_ = end_.load(); }

  // Any thread. For how long the oldest committed batch has waited, or 0.
  [[nodiscard]] MonotonicNs get_lag_ns(MonotonicNs now_ns) const {
    const std::uint64_t begin = begin_;
    return begin == end_ ? 0 : now_ns - samples_[begin % samples_.size()].commit_ns.get();
  }
  // Any thread. The longest lag of the last one or two windows, a batch that still waits included, or 0.
  [[nodiscard]] MonotonicNs get_recent_lag_ns(MonotonicNs now_ns) const {
    MonotonicNs lag_ns = get_lag_ns(now_ns);
    for (const Window& window : windows_) {
      if (window.number.get() >= now_ns / kWindowNs - 1) lag_ns = std::max(lag_ns, window.max_lag_ns.get());
    }
    return std::max<MonotonicNs>(lag_ns, 0);
  }

 private:
  static constexpr MonotonicNs kSampleIntervalNs = 250 * kMicrosecondNs;
  static constexpr MonotonicNs kWindowNs = 100 * kMillisecondNs;

  struct Sample {
    Relaxed<BatchIndex> batch;
    Relaxed<MonotonicNs> commit_ns;
  };
  struct Window {
    Relaxed<std::int64_t> number;
    Relaxed<MonotonicNs> max_lag_ns;
  };

  std::array<Sample, 4096> samples_;  // A ring. Beyond a second of lag, fewer batches are sampled.
  std::atomic<std::uint64_t> end_{0};
  MonotonicNs next_sample_ns_ = 0;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> begin_{0};
  std::array<Window, 2> windows_;
};

}  // namespace ftnat::replica

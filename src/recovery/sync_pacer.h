// Decides when a snapshot that is being written, or a file that is being freed, is synced. A sync of the log
// waits for all such work that is in the device's queue or write cache. The *window* bounds those bytes.
//
// The window is what the disk stores in 3 to 6 ms, or in one to two times its latency if that is longer. So
// a disk with a long latency still spends half of its time on data.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace ftnat::recovery {

class SyncPacer {
 public:
  static constexpr std::size_t kMinWindowBytes = std::size_t{256} << 10;
  static constexpr std::size_t kMaxWindowBytes = std::size_t{32} << 20;
  static constexpr MonotonicNs kTargetDelayNs = 3 * kMillisecondNs;
  static constexpr int kLatencySampleCount = 4;
  static constexpr int kMaxSlowSyncCount = 4;

  explicit SyncPacer(std::size_t min_window_bytes = kMinWindowBytes)
      : min_window_bytes_(min_window_bytes), window_bytes_(min_window_bytes) {}

  void restart() { *this = SyncPacer(min_window_bytes_); }
  [[nodiscard]] std::size_t get_free_bytes() const { return window_bytes_ - unsynced_bytes_; }
  // Returns how many of size_bytes may be written before the next sync, and counts them.
  std::size_t take_bytes(std::size_t size_bytes) {
    size_bytes = std::min(size_bytes, get_free_bytes());
    unsynced_bytes_ += size_bytes;
    return size_bytes;
  }
  [[nodiscard]] bool is_sync_due() const { return unsynced_bytes_ == window_bytes_; }
  // duration_ns is that of the window's writes and of its sync.
  void record_sync(MonotonicNs duration_ns) {
    unsynced_bytes_ = 0;
    if (sample_count_ < kLatencySampleCount) {
      latency_ns_ = (sample_count_++ == 0 ? 0 : latency_ns_) + duration_ns / kLatencySampleCount;
      return;
    }
    const MonotonicNs delay_ns = duration_ns - latency_ns_;
    const MonotonicNs target_ns = std::max(latency_ns_, kTargetDelayNs);
    const bool is_slow = delay_ns > 2 * target_ns;
    // If even the smallest window stays slow, the disk's latency has risen.
    slow_sync_count_ = is_slow && window_bytes_ == min_window_bytes_ ? slow_sync_count_ + 1 : 0;
    if (slow_sync_count_ == kMaxSlowSyncCount) sample_count_ = slow_sync_count_ = 0;
    is_starting_ = is_starting_ && delay_ns < kTargetDelayNs / 4;
    if (delay_ns < target_ns)
      window_bytes_ = std::min((is_starting_ ? 4 : 2) * window_bytes_, kMaxWindowBytes);
    if (is_slow) window_bytes_ = std::max(window_bytes_ / 2, min_window_bytes_);
  }

 private:
  std::size_t min_window_bytes_;
  std::size_t window_bytes_;
  std::size_t unsynced_bytes_ = 0;
  bool is_starting_ = true;  // No window has yet taken a noticeable time.
  int slow_sync_count_ = 0;
  int sample_count_ = 0;
  MonotonicNs latency_ns_ = 0;  // The mean of kLatencySampleCount syncs of the smallest window.
};

}  // namespace ftnat::recovery

// Whether an overloaded worker refuses new connections yet (journal/storm-refusals.md).
//
// The OverloadDetector also reports the burst that follows a stall of the sender or of the log, and a thread
// that its host slows for some tens of milliseconds. A deferred opening takes little more of the worker's
// time than a refused one, and saves its client a second. So the worker refuses only once deferral no longer
// suffices, and from then until the overload ends.
#pragma once

#include "base/types.h"

namespace ftnat::datapath {

class RefusalLatch {
 public:
  struct Signs {
    bool is_overloaded = false;
    bool is_burst_full = false;
    bool is_deferral_exhausted = false;  // See OpeningQueue::is_exhausted().
    double port_backlog = 0;             // 1 for a full port.
  };

  // Call it in each step. Outside of an overload, only the first two signs are read.
  void update(MonotonicNs now_ns, const Signs& signs) {
    if (!signs.is_burst_full || short_burst_ns_ == 0) short_burst_ns_ = now_ns;
    is_set_ = signs.is_overloaded &&
              (is_set_ || signs.is_deferral_exhausted || signs.port_backlog >= kMaxPortBacklog ||
               now_ns - short_burst_ns_ >= kMaxFullBurstNs);
  }
  [[nodiscard]] bool is_set() const { return is_set_; }

 private:
  // These two are for loads that deferral does not relieve, such as openings that are not plain.
  static constexpr double kMaxPortBacklog = 0.75;
  static constexpr MonotonicNs kMaxFullBurstNs = 60 * kMillisecondNs;

  MonotonicNs short_burst_ns_ = 0;  // Of the last burst that was not full.
  bool is_set_ = false;
};

}  // namespace ftnat::datapath

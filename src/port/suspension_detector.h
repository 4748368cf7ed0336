// Notices that this machine was suspended with its monotonic clock stopped, from the fence's clock running
// ahead of it. No I/O and no clock.
//
// Such a node believes that its read lease still runs, and that its held frames are recent. So it must take
// no new fence token until both have ended by its own clock.
#pragma once

#include <algorithm>
#include <optional>

#include "base/forwarding.h"

namespace ftnat::port {

constexpr std::string_view kSuspensionFault = "its machine was suspended with its clock stopped";

class SuspensionDetector {
 public:
  static constexpr MonotonicNs kDistrustNs =
      std::max(ForwardingLimits().read_lease_ns, ForwardingLimits().hold_limit_ns);

  // The fence's clock had reached fence_ns by local_ns. Call it before add_upper_bound() for the same
  // message.
  void check_lower_bound(MonotonicNs fence_ns, MonotonicNs local_ns) {
    if (is_fence_ahead(fence_ns, local_ns)) distrust_end_ns_ = local_ns + kDistrustNs;
  }
  [[nodiscard]] bool is_fence_ahead(MonotonicNs fence_ns, MonotonicNs local_ns) const {
    if (!upper_bound_) return false;
    const MonotonicNs max_elapsed_ns =
        (local_ns - upper_bound_->local_ns) / ForwardingLimits::kUsablePercent * 100;
    return fence_ns > upper_bound_->fence_ns + max_elapsed_ns + kToleranceNs;
  }
  // The fence's clock was at most fence_ns at local_ns, as an answer shows for the time at which its request
  // was sent.
  void add_upper_bound(MonotonicNs fence_ns, MonotonicNs local_ns) { upper_bound_ = {fence_ns, local_ns}; }
  // The fence may be on another machine from now on.
  void discard_upper_bound() { upper_bound_.reset(); }

  [[nodiscard]] bool was_suspended(MonotonicNs now_ns) const { return now_ns < distrust_end_ns_; }

 private:
  // The part of the lease's margin that drift does not need.
  static constexpr MonotonicNs kToleranceNs = ForwardingLimits().read_lease_ns / 100;

  struct Bound {
    MonotonicNs fence_ns;
    MonotonicNs local_ns;
  };

  std::optional<Bound> upper_bound_;
  MonotonicNs distrust_end_ns_ = 0;
};

}  // namespace ftnat::port

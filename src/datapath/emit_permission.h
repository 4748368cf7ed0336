// What a node's workers may emit. A frame leaves only if all of these hold:
//
//   the lease has not expired                  may_emit()
//   the far end has fenced this node's epoch   may_emit()
//   the batch that it depends on is released   get_released_batch()
//
// Only the EmitController that contains it can change it. Any thread may read it.
#pragma once

#include <atomic>

#include "base/types.h"

namespace ftnat::datapath {

class EmitPermission {
 public:
  [[nodiscard]] bool may_emit(MonotonicNs now_ns) const { return has_lease(now_ns) && is_fenced(); }
  [[nodiscard]] bool has_lease(MonotonicNs now_ns) const { return now_ns < lease_deadline_ns_; }
  // Whether the port's far end has confirmed the fence at get_epoch().
  [[nodiscard]] bool is_fenced() const { return fenced_epoch_ == epoch_; }
  // The last epoch in which this node was the primary, or 0.
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  // Output commit: frames that depend on no later batch may leave.
  [[nodiscard]] BatchIndex get_released_batch() const { return released_batch_; }
  // A port that was reserved up to this batch may be used. See StateHost::set_durable_batch.
  [[nodiscard]] BatchIndex get_durable_batch() const { return durable_batch_; }

 private:
  friend class EmitController;
  EmitPermission() = default;

  // Each cache line has fields that change at a similar rate. Sequentially consistent: a worker that sees a
  // command sees the permission that was set before it, and on x86 only the stores cost more.
  alignas(kCacheLineBytes) std::atomic<Epoch> epoch_{0};
  std::atomic<Epoch> fenced_epoch_{0};
  std::atomic<MonotonicNs> lease_deadline_ns_{0};
  alignas(kCacheLineBytes) std::atomic<BatchIndex> released_batch_{0};
  alignas(kCacheLineBytes) std::atomic<BatchIndex> durable_batch_{0};
};

}  // namespace ftnat::datapath

// What a node's workers may read, write and emit. Only the EmitController that contains it can change it.
// Any thread may read it.
#pragma once

#include <atomic>

#include "base/types.h"

namespace ftnat::datapath {

class EmitPermission {
 public:
  [[nodiscard]] bool has_lease(MonotonicNs now_ns) const { return now_ns < load(lease_end_ns_); }
  [[nodiscard]] MonotonicNs get_lease_end_ns() const { return load(lease_end_ns_); }
  // The readable rows contain every change that was committed before this time.
  [[nodiscard]] MonotonicNs get_barrier_ns() const { return load(barrier_ns_); }
  // With a lease: a time that is not before the group clock, although the two machines' clocks drift.
  // A descheduled worker's now_ns may precede the barrier, and the group clock may have stood still in
  // between.
  [[nodiscard]] MonotonicNs estimate_group_time_ns(MonotonicNs now_ns) const {
    const MonotonicNs time_ns =
        add_drift(now_ns) + load(clock_offset_ns_);  // First: the controller stores it second.
    return std::max(time_ns, load(barrier_clock_ns_));
  }
  [[nodiscard]] GroupTimeMs estimate_group_time(MonotonicNs now_ns) const {
    return GroupTimeMs{convert_to_whole_ms(estimate_group_time_ns(now_ns))};
  }
  // A row or a policy of no later batch is released, and may decide a packet without the primary.
  [[nodiscard]] BatchIndex get_readable_batch() const { return load(readable_batch_); }
  // A policy of no later batch is committed, and so in force. With wait_for_disk it need not be released: see
  // BurstProcessor::judge_packet().
  [[nodiscard]] BatchIndex get_enforced_batch() const { return load(enforced_batch_); }
  // Of any epoch. 0 while the node has no state.
  [[nodiscard]] BatchIndex get_released_batch() const { return load(released_batch_); }
  // The last batch of `epoch` that is released. 0 once a batch of another epoch is.
  [[nodiscard]] BatchIndex get_released_batch(Epoch epoch) const {
    const BatchIndex batch = load(released_batch_);  // First: the controller stores the epoch first.
    return load(released_epoch_) == epoch ? batch : 0;
  }

  // The epoch in which the workers may change the state, or 0. Sequentially consistent, like the WorkerGate:
  // a burst that a later pause does not wait for sees the 0.
  [[nodiscard]] Epoch get_writable_epoch() const { return writable_epoch_; }
  // A port that was reserved up to this batch may be used. See StateHost::set_durable_batch.
  [[nodiscard]] BatchIndex get_durable_batch() const { return load(durable_batch_); }
  // New connections must be refused, since the log grows faster than the group can replay or store it.
  [[nodiscard]] bool is_log_overloaded() const { return load(is_log_overloaded_); }
  [[nodiscard]] bool is_reserver_paused() const { return load(is_reserver_paused_); }
  // No node can still emit a packet that it judged by a row's value from before this batch.
  [[nodiscard]] BatchIndex get_reclaimable_batch() const { return load(reclaimable_batch_); }

  // The most that another machine's clock can count meanwhile.
  static MonotonicNs add_drift(MonotonicNs time_ns) { return time_ns + time_ns / 49; }

 private:
  friend class EmitController;
  EmitPermission() = default;

  // Acquire and release: a worker that sees one value sees those stored before it, and the rows that replay
  // had written by then.
  template <class Value>
  static Value load(const std::atomic<Value>& field) {
    return field.load(std::memory_order_acquire);
  }
  // A store of the same value would still take the cache line from the workers.
  template <class Value>
  static void store(std::atomic<Value>& field, std::type_identity_t<Value> value) {
    if (load(field) != value) field.store(value, std::memory_order_release);
  }

  // These change with each heartbeat, and are read for each burst.
  alignas(kCacheLineBytes) std::atomic<MonotonicNs> lease_end_ns_{0};
  std::atomic<MonotonicNs> barrier_ns_{0};
  std::atomic<MonotonicNs> barrier_clock_ns_{0};
  std::atomic<MonotonicNs> clock_offset_ns_{0};
  std::atomic<Epoch> writable_epoch_{0};
  std::atomic<BatchIndex> durable_batch_{0};
  std::atomic<BatchIndex> reclaimable_batch_{0};
  std::atomic<bool> is_log_overloaded_{false};
  std::atomic<bool> is_reserver_paused_{false};
  // These change with each batch, and are read only when a frame needs them.
  alignas(2 * kCacheLineBytes) std::atomic<Epoch> released_epoch_{0};
  std::atomic<BatchIndex> released_batch_{0};
  std::atomic<BatchIndex> readable_batch_{0};
  std::atomic<BatchIndex> enforced_batch_{0};
};

}  // namespace ftnat::datapath

// What the decorators in a node's process observe, in memory that the bench shares. It accumulates over
// the node's restarts. All-zero bytes are the initial state.
#pragma once

#include <sys/types.h>

#include "base/threads.h"
#include "bench/faults/fault_record.h"
#include "bench/traffic/latency_histogram.h"
#include "port/ring/ring_file.h"

namespace ftnat::bench {

class alignas(2 * kCacheLineBytes) NodeObservations {
 public:
  // The link thread, or the bench once the process has ended. Returns whether `epoch` differs from the last.
  bool record_primary_epoch(Epoch epoch);
  void record_burst(std::size_t worker_index, MonotonicNs duration_ns) {
    burst_counts_[worker_index][LatencyHistogram::get_bucket_index(duration_ns.get_value())].add();
  }

  // 0 if the node's last heartbeat did not name it as the primary.
  [[nodiscard]] Epoch get_primary_epoch() const { return primary_epoch_; }
  // The last kMaxRoleChangeCount. `node` is this node's index.
  [[nodiscard]] std::vector<RoleChange> list_role_changes(NodeIndex node) const;
  [[nodiscard]] LatencyHistogram get_burst_durations(std::size_t worker_count) const;

  std::atomic<pid_t> link_thread_id;
  // Transmitted after a lease check within FaultControl::silence_start_ns's silence.
  std::atomic<std::uint64_t> unleased_frame_count;

 private:
  static constexpr std::size_t kMaxRoleChangeCount = 65'536;

  std::atomic<Epoch> primary_epoch_;
  std::atomic<std::size_t> role_change_count_;
  std::array<std::pair<MonotonicNs, Epoch>, kMaxRoleChangeCount> role_changes_;
  alignas(kCacheLineBytes)
      std::array<std::array<Counter, LatencyHistogram::kBucketCount>, port::kMaxRingQueueCount> burst_counts_;
};

}  // namespace ftnat::bench

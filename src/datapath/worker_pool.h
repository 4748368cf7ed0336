// A node's workers, and the ways to start, stop and pause them together. No call blocks.
#pragma once

#include "base/stall_detector.h"
#include "datapath/worker.h"

namespace ftnat::datapath {

struct PacketStatistics {
  std::uint64_t received_count = 0;
  std::uint64_t emitted_count = 0;
  std::uint64_t created_connection_count = 0;
  std::uint64_t disk_wait_count = 0;
  MonotonicNs max_snapshot_stall_ns = 0;
  std::array<std::uint64_t, packet::kDropReasonCount> drop_counts{};
};

class WorkerPool {
 public:
  explicit WorkerPool(const WorkerEnvironment& environment, NodeIndex node_index = 0,
                      std::size_t fragment_shard_count = nat::FragmentCache::kShardCount);

  [[nodiscard]] std::size_t get_worker_count() const { return workers_.size(); }
  [[nodiscard]] Worker& get_worker(std::size_t index) { return *workers_.at(index); }
  [[nodiscard]] LinkFeedback& get_link_feedback() { return link_feedback_; }
  [[nodiscard]] PacketStatistics get_statistics() const;

  // Only the link task calls the rest.
  void set_mode(WorkerMode mode);
  [[nodiscard]] WorkerMode get_mode() const { return control_.command.load().mode; }
  // Whether every worker has stopped in the current mode.
  [[nodiscard]] bool have_stopped() const;
  // Whether every worker has made progress within the stall timeout. Time that the caller lost does not
  // count.
  bool check_progress(MonotonicNs now_ns);
  // Forgets the fragments of an earlier epoch.
  void clear_fragments() { fragments_.clear(); }

 private:
  friend class RunningBursts;
  friend class WorkerPause;

  WorkerControl control_;
  LinkFeedback link_feedback_;
  nat::FragmentCache fragments_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<StallDetector> stall_detectors_;
};

// The bursts that were running at its construction. It delays no worker.
class RunningBursts {
 public:
  explicit RunningBursts(const WorkerPool& workers);

  // Once it returns true, the caller sees all that those bursts wrote.
  [[nodiscard]] bool have_ended() const;

 private:
  struct Burst {
    const Worker* worker;
    std::uint64_t id;
  };

  std::vector<Burst> bursts_;
};

// No worker begins a burst while it exists. Frames wait in the port meanwhile.
class WorkerPause {
 public:
  explicit WorkerPause(WorkerPool& workers) : workers_(workers), last_bursts_(begin_pause(workers)) {}
  WorkerPause(const WorkerPause&) = delete;
  WorkerPause& operator=(const WorkerPause&) = delete;
  ~WorkerPause() { --workers_.control_.pause_count; }

  // Once it returns true, no worker uses the state or its stream.
  [[nodiscard]] bool is_complete() const { return last_bursts_.have_ended(); }

 private:
  static RunningBursts begin_pause(WorkerPool& workers);

  WorkerPool& workers_;
  RunningBursts last_bursts_;
};

}  // namespace ftnat::datapath

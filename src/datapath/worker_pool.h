// A node's workers, and what they share. No call blocks.
#pragma once

#include "base/stall_detector.h"
#include "datapath/worker.h"

namespace ftnat::datapath {

struct PacketStatistics {
  std::uint64_t received_count = 0;
  std::uint64_t emitted_count = 0;
  std::uint64_t created_connection_count = 0;
  std::uint64_t disk_wait_count = 0;
  std::uint64_t remote_request_count = 0;    // The packets that this node has judged for other nodes.
  std::uint64_t outbound_message_count = 0;  // See RequestServer.
  std::array<std::uint64_t, packet::kDropReasonCount> drop_counts{};
};

class WorkerPool {
 public:
  // The longest of any worker.
  struct Delays {
    MonotonicNs stall_ns = 0;
    MonotonicNs request_ns = 0;
  };

  explicit WorkerPool(const WorkerEnvironment& environment,
                      std::size_t fragment_shard_count = nat::FragmentCache::kShardCount);

  [[nodiscard]] std::size_t get_worker_count() const { return workers_.size(); }
  [[nodiscard]] Worker& get_worker(std::size_t index) { return *workers_.at(index); }
  [[nodiscard]] LinkFeedback& get_link_feedback() { return link_feedback_; }
  [[nodiscard]] Diagnostics& get_diagnostics() { return diagnostics_; }
  [[nodiscard]] std::uint64_t get_node_id() const { return node_id_; }
  [[nodiscard]] PacketStatistics get_statistics() const;

  // For the link task.
  // Time that the caller lost does not count as a stall.
  Delays measure_delays(MonotonicNs now_ns);
  // See Worker::request_drain(). Returns whether every worker is drained.
  bool drain_workers(MonotonicNs now_ns);

 private:
  const std::uint64_t node_id_;
  LinkFeedback link_feedback_;
  nat::FragmentCache fragments_;
  ResetTimes reset_times_;
  Diagnostics diagnostics_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<StallDetector> stall_detectors_;
  Delays delays_;
  MonotonicNs next_sample_ns_ = 0;
  bool is_draining_ = false;
};

}  // namespace ftnat::datapath

// Polls the status of a group's nodes in the background, and accumulates what the report says about them.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/types.h"
#include "bench/traffic/results.h"
#include "metrics/node_status.h"

namespace ftnat::bench {

struct ProcessStatus : metrics::NodeStatus {
  double cpu_time_s = 0;
  LatencyHistogram burst_durations;  // Since the node's first start.
};

// Gives nothing if the node does not answer. Called on one thread for each node.
using StatusSource = std::function<std::optional<ProcessStatus>(NodeIndex)>;

// Since GroupMonitor::reset_usage(). A figure other than the cores is the largest of the nodes'.
struct GroupUsage {
  double primary_cores = 0;
  double replica_cores = 0;  // The mean of the other nodes.
  double total_cores = 0;
  double max_replay_lag_ms = 0;  // Of the faster replica.
  double log_bytes_per_second = 0;
  std::uint64_t table_entries = 0;
  std::uint64_t resident_bytes = 0;
  std::uint64_t snapshot_fetches = 0;  // This and the rest are summed over the nodes.
  std::uint64_t created_connections = 0;
  std::uint64_t disk_waits = 0;  // Connections whose first packet waited for a disk.
  std::uint64_t served_requests = 0;
  std::array<LatencyHistogram, 2> burst_durations;  // Without and with a snapshot running on the node.
  std::map<std::string, std::uint64_t> drops;       // By reason.
};

// What the nodes have reported since they started.
struct GroupHistory {
  std::vector<RefusalWindow> refusals;
  std::vector<MonotonicNs> snapshot_fetch_times;  // When each was observed.
  std::uint64_t divergence_count = 0;             // Of states that disagreed with the log.
};

// Any thread may call any method.
class GroupMonitor {
 public:
  GroupMonitor(NodeIndex node_count, const StatusSource& source);

  [[nodiscard]] std::optional<ProcessStatus> get_status(NodeIndex node) const;
  // Ignores each status of `node` that was requested before now. For a node that has just been stopped.
  void invalidate_status(NodeIndex node);
  // Whether, by statuses requested after `since`, a primary serves and every node reports protection.
  [[nodiscard]] bool is_protected(MonotonicNs since) const;
  // One line for each node: its role and why it is not protected.
  [[nodiscard]] std::string describe_nodes() const;

  // When each takeover was observed. The group's first epoch is not one.
  [[nodiscard]] std::vector<MonotonicNs> get_takeover_times() const;
  // Waits until each node that answers has given a status that was requested after the call.
  [[nodiscard]] GroupHistory get_history() const;
  void reset_usage();
  [[nodiscard]] GroupUsage get_usage() const;

 private:
  struct Rate {
    double amount = 0;
    double duration_s = 0;
    [[nodiscard]] double get_per_second() const { return duration_s > 0 ? amount / duration_s : 0; }
  };
  struct Node {
    std::optional<ProcessStatus> status;  // The latest that the node gave.
    MonotonicNs requested_at = 0;
    MonotonicNs invalidated_at = 0;
    Rate log_bytes;
    [[nodiscard]] bool is_valid() const { return status && requested_at > invalidated_at; }
  };

  void record_status(Node& node, const ProcessStatus& status, MonotonicNs requested_at);
  void record_drops(const ProcessStatus& previous, const ProcessStatus& status, MonotonicNs since);
  void record_replay_lag();

  mutable std::mutex mutex_;
  std::vector<Node> nodes_;
  std::vector<MonotonicNs> epoch_start_times_;
  Rate primary_cpu_s_;
  Rate replica_cpu_s_;
  double total_cpu_s_ = 0;
  MonotonicNs usage_start_ns_ = 0;
  GroupUsage usage_;
  GroupHistory history_;
  std::vector<std::jthread> threads_;
};

}  // namespace ftnat::bench

// Snapshots between nodes. The receiver opens a bulk channel to the primary and sends a SnapshotRequest; the
// primary answers with the chunks, and with empty messages while it has none ready.
#pragma once

#include "replica/snapshot_source.h"

namespace ftnat::replica {

constexpr std::uint8_t kSnapshotChannelTag = 1;

// Answers `request`, a channel's first message, which starts with kSnapshotChannelTag. Throws
// std::runtime_error.
void serve_snapshot(SnapshotSource& source, group::BulkChannel& channel, Bytes request,
                    const std::stop_token& stop_token);

// Whether a peer is the primary and starts to send a snapshot. It may take several seconds.
bool can_fetch_snapshot(group::PeerNetwork& network, NodeIndex self);

// The thread that fetches a joining node's state, and a cold replica's periodic increments.
class SnapshotFetcher {
 public:
  // A cold replica fetches an increment at once if its state is before get_required_batch().
  SnapshotFetcher(const datapath::WorkerEnvironment& environment, NodeIndex self, const log::BatchLog& log,
                  LogFollower& follower, recovery::ReplayOptions rebuild_options,
                  std::function<BatchIndex()> get_required_batch);

  // Fetches the state for the log that was reset to `log_id`. Does not block.
  void request_state(NodeIndex primary, std::uint64_t log_id);

 private:
  struct Job {
    NodeIndex primary;
    std::uint64_t log_id;
  };

  void run(const std::stop_token& stop_token);
  [[nodiscard]] bool is_increment_due() const;
  void fetch_state(const Job& job);
  void fetch_increment(const Job& job);
  // Calls consume(chunk) until it returns true.
  void receive_chunks(const Job& job, const std::optional<recovery::SnapshotInfo>& base,
                      const std::function<bool(Bytes)>& consume);
  void wait_for_cut(const Job& job, const recovery::SnapshotInfo& info) const;
  void check_job(const Job& job) const;

  const config::ReplicationConfig& config_;
  nat::NatState& state_;
  group::PeerNetwork& network_;
  NodeIndex self_;
  const log::BatchLog& log_;
  LogFollower& follower_;
  recovery::ReplayOptions rebuild_options_;
  std::function<BatchIndex()> get_required_batch_;
  // A cold replica keeps its last snapshot usable until the next one is complete.
  LargeArray<std::uint8_t> staging_;
  std::mutex job_mutex_;
  std::optional<Job> job_;
  MonotonicNs last_fetch_ns_ = 0;  // When the last successful fetch began.
  std::stop_token stop_token_;
  Event wakeup_;
  std::jthread thread_;
};

}  // namespace ftnat::replica

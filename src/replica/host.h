// The StateHost of a real node: turns the group protocol's requests into work for the node's threads.
#pragma once

#include "audit/audit_trail.h"
#include "datapath/port_controller.h"
#include "replica/disk_log_writer.h"
#include "replica/snapshot_transfer.h"

namespace ftnat::replica {

class Host final : public group::StateHost {
 public:
  // audit_trail is null if it is disabled.
  Host(const config::ReplicationConfig& config, LogFollower& follower, datapath::WorkerPool& workers,
       LogWriter& writer, datapath::PortController& port, SnapshotFetcher& fetcher,
       const DiskLogWriter& disk_log, const audit::AuditTrail* audit_trail);

  // The link thread calls it between steps of the protocol.
  void maintain(MonotonicNs now_ns, Epoch promised_epoch);

  [[nodiscard]] group::StateStatus get_state_status() const override { return follower_.get_status(); }
  bool fetch_state(NodeIndex primary, LogPosition position) override;
  [[nodiscard]] bool is_healthy() const override { return is_healthy_; }
  [[nodiscard]] group::HostBacklog get_backlog() const override {
    return {follower_.has_excessive_debt(), audit_trail_ != nullptr && audit_trail_->lacks_records()};
  }
  void set_committed_batch(BatchIndex batch) override;
  [[nodiscard]] BatchIndex get_synced_batch() const override {
    return disk_log_.is_paused() ? 0 : disk_log_.get_durable_batch(follower_.get_identity().log_id);
  }
  void set_durable_batch(BatchIndex batch, BatchIndex newest_synced_batch) override {
    workers_.signals.durable_batch = batch;
    newest_synced_batch_ = newest_synced_batch;
  }
  void start_primary(Epoch epoch) override;
  [[nodiscard]] std::uint64_t get_replay_progress() const override { return follower_.get_progress(); }
  bool seal_batch() override { return writer_.seal_batch(); }
  void set_emit_deadline(MonotonicNs deadline) override;
  bool stop_primary() override;
  void begin_switchover() override;
  bool discard_traffic() override;
  bool attract_traffic(Epoch epoch) override;
  bool drain_traffic() override;
  void cancel_drain() override;
  [[nodiscard]] Epoch get_fence_epoch() const override { return port_.get_fence_epoch(); }

 private:
  // Lets the workers emit what depends on batches that are committed and, with wait_for_disk, durable.
  void release_output();

  LogFollower& follower_;
  datapath::WorkerPool& workers_;
  LogWriter& writer_;
  datapath::PortController& port_;
  SnapshotFetcher& fetcher_;
  const DiskLogWriter& disk_log_;
  const audit::AuditTrail* audit_trail_;
  bool waits_for_commit_;
  bool waits_for_disk_;
  bool is_healthy_ = true;
  Epoch epoch_ = 0;                       // 0 unless this node is the primary.
  BatchIndex epoch_committed_batch_ = 0;  // 0 until a batch commits in epoch_.
  BatchIndex newest_synced_batch_ = 0;    // On any node's disk.
  bool has_started_workers_ = false;
  std::optional<MonotonicNs> drain_start_ns_;
  std::optional<MonotonicNs> drain_end_ns_;  // When the workers had stopped.
  MonotonicNs buffering_end_ns_ = 0;
};

}  // namespace ftnat::replica

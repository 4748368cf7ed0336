// The StateHost of a node: turns the group protocol's requests into work for the node's tasks.
// It decides the order of a promotion and of a demotion; what may be emitted is the EmitController's
// decision.
#pragma once

#include "audit/audit_sink.h"
#include "base/stall_detector.h"
#include "datapath/emit_controller.h"
#include "primary/log_writer.h"
#include "primary/switchover_traffic.h"
#include "storage/disk_log_writer.h"
#include "transfer/snapshot_fetcher.h"

namespace ftnat::primary {

class Host final : public group::StateHost {
 public:
  // audit_sink is null if it is disabled.
  Host(const config::ReplicationConfig& config, const Clock& clock, const log::BatchLog& log,
       transfer::LogFollower& follower, datapath::WorkerPool& workers,
       datapath::EmitController& emit_controller, LogWriter& writer, attach::PortController& port,
       transfer::SnapshotFetcher& fetcher, const storage::DiskLogWriter& disk_log,
       const audit::AuditSink* audit_sink);

  // The link task calls it between steps of the protocol.
  void maintain(MonotonicNs now_ns, Epoch adopted_epoch);

  [[nodiscard]] group::StateStatus get_state_status() const override { return follower_.state.get_status(); }
  void follow_primary(NodeIndex primary) override { fetcher_.set_primary(primary); }
  bool fetch_state(NodeIndex primary, LogPosition position) override;
  [[nodiscard]] bool is_healthy() const override { return is_healthy_; }
  [[nodiscard]] group::HostBacklog get_backlog() const override {
    return {follower_.replay.has_excessive_lag(), audit_sink_ != nullptr && audit_sink_->lacks_records()};
  }
  void set_committed_batch(BatchIndex batch) override;
  [[nodiscard]] BatchIndex get_synced_batch() const override {
    return disk_log_.is_paused() ? 0 : disk_log_.get_durable_batch(follower_.state.get_identity().log_id);
  }
  void set_durable_batch(BatchIndex batch, BatchIndex newest_synced_batch) override {
    emit_controller_.set_durable_batch(batch);
    newest_synced_batch_ = newest_synced_batch;
  }
  void start_primary(Epoch epoch, bool is_recovery) override;
  [[nodiscard]] std::uint64_t get_replay_progress() const override { return follower_.replay.get_progress(); }
  bool seal_batch() override { return writer_.seal_batch(); }
  void set_emit_deadline(MonotonicNs deadline) override;
  bool stop_primary() override;
  void begin_switchover() override { drain_.begin(); }
  bool discard_traffic() override { return buffer_.discard_traffic(clock_.get_monotonic_ns()); }
  bool advertise_next_hop(Epoch epoch) override {
    return buffer_.advertise_next_hop(epoch, clock_.get_monotonic_ns());
  }
  bool drain_traffic() override { return has_started_workers_ && drain_.drain_traffic(); }
  void cancel_drain() override;
  [[nodiscard]] Epoch get_fence_epoch() const override { return port_.get_fence_epoch(); }

 private:
  // Returns false if the CommitDispatcher is stalled and packets wait for it. It frees the log's space,
  // feeds the disk that wait_for_disk waits for, and can block a cold replica's update.
  bool check_dispatcher(MonotonicNs now_ns);
  // Returns false if the PortController is stalled, so that it cannot raise the fence. A primary that has
  // raised it serves without that task.
  bool check_port_controller(MonotonicNs now_ns);
  // With wait_for_disk, tells the EmitController how much of the log is on a disk.
  void report_synced_batch();

  const Clock& clock_;
  const log::BatchLog& log_;
  transfer::LogFollower& follower_;
  datapath::WorkerPool& workers_;
  datapath::EmitController& emit_controller_;
  LogWriter& writer_;
  attach::PortController& port_;
  transfer::SnapshotFetcher& fetcher_;
  const storage::DiskLogWriter& disk_log_;
  const audit::AuditSink* audit_sink_;
  SwitchoverDrain drain_{clock_, workers_, writer_, port_};
  SwitchoverBuffer buffer_{workers_, port_};
  StallDetector dispatcher_detector_;
  StallDetector port_detector_;
  bool waits_for_disk_;
  bool is_healthy_ = true;
  Epoch epoch_ = 0;                     // 0 unless this node is the primary.
  BatchIndex newest_synced_batch_ = 0;  // On any node's disk.
  bool has_started_workers_ = false;
};

}  // namespace ftnat::primary

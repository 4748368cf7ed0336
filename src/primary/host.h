// The StateHost of a node: turns the group protocol's requests into work for the node's tasks.
// It decides the order of a promotion and of a demotion; what may be emitted is the EmitController's
// decision.
#pragma once

#include "audit/audit_sink.h"
#include "datapath/emit_controller.h"
#include "datapath/request_relay.h"
#include "port/traffic_port.h"
#include "primary/log_writer.h"
#include "primary/reset_demoter.h"
#include "storage/disk_log_writer.h"
#include "storage/log_tail_fetcher.h"
#include "storage/log_tail_server.h"
#include "transfer/snapshot_fetcher.h"

namespace ftnat::primary {

class Host final : public group::StateHost {
 public:
  // See WatchedMutex::measure_stall_ns().
  using LockStallMeter = MonotonicNs (*)(MonotonicNs now_ns);
  // Names a stalled task that only the primary needs, and no packet. Empty if there is none.
  using ServiceStallFinder = std::function<std::string_view(MonotonicNs now_ns)>;

  // audit_sink is null if it is disabled.
  Host(const datapath::WorkerEnvironment& environment, const log::BatchLog& log,
       transfer::LogFollower& follower, datapath::WorkerPool& workers,
       datapath::EmitController& emit_controller, LogWriter& writer, ResetDemoter& reset_demoter,
       port::Steering& steering, transfer::SnapshotFetcher& fetcher, storage::LogTailFetcher& tail_fetcher,
       storage::LogTailServer& tail_server, storage::DiskLogWriter& disk_log,
       const audit::AuditSink* audit_sink, LockStallMeter measure_lock_stall_ns,
       ServiceStallFinder find_service_stall);

  // The link task calls it after each step of the protocol. Returns whether there was work.
  bool relay_messages();

  [[nodiscard]] group::StateStatus get_state_status() const override { return follower_.state.get_status(); }
  [[nodiscard]] group::HostCondition check_condition(MonotonicNs now_ns) override;
  [[nodiscard]] group::HostBacklog get_backlog() const override {
    return {follower_.replay.has_excessive_lag(), audit_sink_ != nullptr && audit_sink_->lacks_records(),
            fetcher_.has_outlasted_log(), fetcher_.is_slow(), disk_log_.has_older_chain()};
  }
  void follow_primary(NodeIndex primary) override { fetcher_.set_primary(primary); }
  bool fetch_state(NodeIndex primary, LogPosition position) override;
  group::TailStatus fetch_log_tail(NodeIndex primary, const log::RecoveryRecord& recovery) override;
  bool truncate_log(BatchIndex last_batch) override { return follower_.installer.try_truncate(last_batch); }
  void set_committed_batch(BatchIndex batch) override;
  [[nodiscard]] BatchIndex get_applied_batch() const override { return follower_.state.get_applied_batch(); }
  [[nodiscard]] BatchIndex get_synced_batch() const override {
    const BatchIndex batch = disk_log_.get_synced_batch(follower_.state.get_identity().log_id);
    return disk_log_.is_paused() || batch < min_synced_batch_ ? 0 : batch;
  }
  void set_durable_batch(BatchIndex batch) override { emit_controller_.set_durable_batch(batch); }

  void set_read_barrier(std::optional<group::ReadBarrier> barrier) override;
  void send_steering_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override {
    steering_.send_heartbeat(heartbeat, now_ns);
  }
  [[nodiscard]] Epoch get_fence_epoch() const override { return steering_.get_fence_epoch(); }
  [[nodiscard]] Epoch get_durable_fence_epoch() const override { return steering_.get_durable_fence_epoch(); }
  bool drain_traffic() override { return workers_.drain_workers(clock_.get_monotonic_ns()); }

  void prepare_takeover() override;
  void start_primary(Epoch epoch, bool is_recovery, const log::History& history) override;
  [[nodiscard]] std::uint64_t get_replay_progress() const override { return follower_.replay.get_progress(); }
  bool seal_batch(bool is_probing) override { return writer_.seal_batch(is_probing); }
  [[nodiscard]] bool has_pending_batch() override { return writer_.has_pending_batch(); }
  [[nodiscard]] MonotonicNs read_group_clock_ns(MonotonicNs time_ns) const override {
    return group_clock_.get_time_ns(time_ns);
  }
  void set_writable(bool is_writable) override;
  void set_reserver_paused(bool is_paused) override { emit_controller_.set_reserver_paused(is_paused); }
  void set_syncs_awaited(bool are_awaited) override { disk_log_.set_syncs_awaited(are_awaited); }
  void set_log_overloaded(bool is_overloaded) override { emit_controller_.set_log_overloaded(is_overloaded); }
  void demote_resets(BatchIndex first_batch, std::span<const group::FailureWindow> windows) override {
    reset_demoter_.request_scan(first_batch, windows);
  }
  void handle_requests(NodeIndex peer, Bytes body) override { relay_.handle_requests(peer, body); }
  void handle_fragment_reports(NodeIndex peer, Bytes body) override {
    relay_.handle_fragment_reports(peer, body);
  }
  void handle_connection_reset(NodeIndex peer) override { relay_.handle_connection_reset(peer); }
  bool stop_primary() override;

 private:
  // A stall that has no effect until a takeover needs that thread, or its lock. Empty if there is none.
  std::string_view find_latent_stall(MonotonicNs now_ns);
  // With wait_for_disk: whether no packet can be steady here, since the loaded rows are not released.
  bool has_unreadable_state(MonotonicNs now_ns);
  // Whether this node has no traffic path, and no node has shown traffic since the last call without one.
  bool is_traffic_cut_off();

  const Clock& clock_;
  const datapath::GroupClock& group_clock_;
  const MonotonicNs read_lease_ns_;
  const MonotonicNs stall_timeout_ns_;
  transfer::LogFollower& follower_;
  datapath::WorkerPool& workers_;
  datapath::EmitController& emit_controller_;
  LogWriter& writer_;
  ResetDemoter& reset_demoter_;
  port::Steering& steering_;
  transfer::SnapshotFetcher& fetcher_;
  storage::LogTailFetcher& tail_fetcher_;
  storage::LogTailServer& tail_server_;
  storage::DiskLogWriter& disk_log_;
  const audit::AuditSink* audit_sink_;
  const LockStallMeter measure_lock_stall_ns_;
  const ServiceStallFinder find_service_stall_;
  datapath::RequestRelay relay_;
  StallDetector dispatcher_detector_;
  Counter replay_progress_;
  StallDetector replay_detector_{replay_progress_};
  MonotonicNs readable_state_ns_ = 0;  // When the loaded rows were last released, or not yet committed.
  // After fetch_log_tail(): the recovery's batch. Until the disk has that, it may be a rolled-back volume,
  // which the RunRecord must not verify.
  BatchIndex min_synced_batch_ = 0;
  bool has_fetched_ = false;
  bool has_path_fault_ = false;
  std::uint64_t outbound_message_count_ = 0;  // As of the last is_traffic_cut_off().
  BatchIndex released_batch_ = 0;             // As of the last relay_messages().
  Epoch epoch_ = 0;                           // 0 unless this node is the primary.
};

}  // namespace ftnat::primary

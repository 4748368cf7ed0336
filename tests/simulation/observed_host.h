// Sits between a process's Member and its real Host. It forwards every call, and reports epochs,
// batches, changed connections and commits to the checkers, and checks the read lease (P6).
#pragma once

#include "group/state_host.h"
#include "tests/simulation/world.h"

namespace ftnat::simulation {

class ObservedHost final : public group::StateHost {
 public:
  ObservedHost(World& world, Process& process, group::StateHost& host)
      : world_(world), process_(process), host_(host) {}

  // Tells the checker what this node has stored.
  void report_stored();
  // Compares the state of a node whose workers do not write with the primary's at the same position.
  void check_replayed_state();
  // Called before any other thread can change the state.
  void observe_state();
  // Called before a record changes the rows.
  void prepare_for_record();
  // The node has emitted by its lease at time_ns, in simulated time, or could have.
  void check_lease(MonotonicNs time_ns);

  [[nodiscard]] bool has_lease() const;
  // Whether the simulated replay time of a cold standby is running.
  [[nodiscard]] bool is_in_cold_replay() const {
    return world_.scheduler.get_time_ns() < cold_replay_end_ns_;
  }
  // The group clock, or 0 on a replica.
  [[nodiscard]] GroupTimeMs get_primary_time_ms() const;
  // 0 unless the workers may run requests.
  [[nodiscard]] Epoch get_writable_epoch() const;
  [[nodiscard]] bool has_committed_state() const {
    return committed_batch_ != 0 && get_state_status() == group::StateStatus::kReady;
  }
  [[nodiscard]] BatchIndex get_durable_batch() const { return durable_batch_; }
  // The store's last report other than 0. After a failed rename it reports 0, although its files remain.
  [[nodiscard]] BatchIndex get_last_synced_batch() const { return last_synced_batch_; }

  // Faults.
  void lose_state();
  void ignore_switchovers() { ignores_switchovers_ = true; }
  void set_promotable(bool is_promotable) { is_promotable_ = is_promotable; }
  // A real lag of that size takes 48 MB of log.
  void set_replay_lag(bool has_replay_lag) { has_replay_lag_ = has_replay_lag; }

  [[nodiscard]] group::HostBacklog get_backlog() const override;
  bool fetch_state(NodeIndex primary, LogPosition position) override;
  group::TailStatus fetch_log_tail(NodeIndex primary, const log::RecoveryRecord& recovery) override;
  void set_committed_batch(BatchIndex batch) override;
  void set_durable_batch(BatchIndex batch) override;
  void prepare_takeover() override;
  void start_primary(Epoch epoch, bool is_recovery, const log::History& history) override;
  bool seal_batch(bool is_probing) override;
  void set_read_barrier(std::optional<group::ReadBarrier> barrier) override;
  bool truncate_log(BatchIndex last_batch) override;
  bool stop_primary() override;

  [[nodiscard]] group::StateStatus get_state_status() const override { return host_.get_state_status(); }
  [[nodiscard]] group::HostCondition check_condition(MonotonicNs now_ns) override {
    group::HostCondition condition = host_.check_condition(now_ns);
    condition.can_promote &= is_promotable_;
    return condition;
  }
  [[nodiscard]] BatchIndex get_applied_batch() const override { return host_.get_applied_batch(); }
  [[nodiscard]] MonotonicNs read_group_clock_ns(MonotonicNs time_ns) const override {
    return host_.read_group_clock_ns(time_ns);
  }
  [[nodiscard]] BatchIndex get_synced_batch() const override { return host_.get_synced_batch(); }
  [[nodiscard]] std::uint64_t get_replay_progress() const override { return host_.get_replay_progress(); }
  [[nodiscard]] Epoch get_fence_epoch() const override { return host_.get_fence_epoch(); }
  [[nodiscard]] Epoch get_durable_fence_epoch() const override { return host_.get_durable_fence_epoch(); }
  void demote_resets(BatchIndex first_batch, std::span<const group::FailureWindow> windows) override {
    host_.demote_resets(first_batch, windows);
  }
  void follow_primary(NodeIndex primary) override { host_.follow_primary(primary); }
  void send_steering_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override {
    host_.send_steering_heartbeat(heartbeat, now_ns);
  }
  bool drain_traffic() override { return host_.drain_traffic(); }

  void set_reserver_paused(bool is_paused) override { host_.set_reserver_paused(is_paused); }
  void set_syncs_awaited(bool are_awaited) override { host_.set_syncs_awaited(are_awaited); }
  void set_log_overloaded(bool is_overloaded) override { host_.set_log_overloaded(is_overloaded); }
  void set_writable(bool is_writable) override { host_.set_writable(is_writable); }
  void handle_requests(NodeIndex peer, Bytes body) override { host_.handle_requests(peer, body); }
  void handle_fragment_reports(NodeIndex peer, Bytes body) override {
    host_.handle_fragment_reports(peer, body);
  }
  void handle_connection_reset(NodeIndex peer) override { host_.handle_connection_reset(peer); }

 private:
  // Tells the checker of the rows that this primary has written since the last call.
  void report_changed_connections();
  // Makes a call that may append to the log, and reports what it appended.
  bool observe_appends(const std::function<bool()>& call);
  // Reports the digest of uninstalled_positions_ once the rows have their policy.
  void report_installed_policy();
  void report_batch(LogPosition parent, LogPosition position);
  // Charges a cold node the CPU time of replaying its log.
  void delay_cold_replay();
  // When the first batch was committed that the rows lack, or else the present time.
  [[nodiscard]] MonotonicNs find_staleness_start_ns() const;

  World& world_;
  Process& process_;
  group::StateHost& host_;
  Epoch epoch_ = 0;           // 0 unless this node is the primary.
  Epoch reported_epoch_ = 0;  // The last one that this node has begun.
  BatchIndex committed_batch_ = 0;
  BatchIndex durable_batch_ = 0;
  BatchIndex last_synced_batch_ = 0;
  MonotonicNs cold_replay_end_ns_ = 0;
  MonotonicNs caught_up_ns_ = 0;  // The rows have had every batch that was committed before this time.
  std::vector<nat::Connection> connections_;  // By slot, as the ConnectionChecker knows them.
  std::uint64_t appended_bytes_ = 0;          // Of all streams, when connections_ was compared.
  bool has_unchecked_undo_ = false;
  std::vector<LogPosition> uninstalled_positions_;  // Sealed while LogWriter::has_appended_policy().
  bool has_replay_lag_ = false;
  bool ignores_switchovers_ = false;
  bool is_promotable_ = true;
};

}  // namespace ftnat::simulation

// Sits between a process's Member and its real Host. It forwards every call, and reports epochs, commits and
// leases to the LogChecker.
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
  // Checks that the log continues the state.
  void check_log_coverage() const;
  // The process exits.
  void end_lease();
  [[nodiscard]] bool may_emit() const;
  [[nodiscard]] bool has_committed_state() const {
    return committed_batch_ != 0 && get_state_status() == group::StateStatus::kReady;
  }
  [[nodiscard]] BatchIndex get_durable_batch() const { return durable_batch_; }

  // Faults.
  void lose_state();
  // A real lag of that size takes 48 MB of log.
  void set_replay_lag(bool has_replay_lag) { has_replay_lag_ = has_replay_lag; }

  [[nodiscard]] group::HostBacklog get_backlog() const override;
  bool fetch_state(NodeIndex primary, LogPosition position) override;
  void set_committed_batch(BatchIndex batch) override;
  void set_durable_batch(BatchIndex batch, BatchIndex newest_synced_batch) override;
  void start_primary(Epoch epoch, bool is_recovery) override;
  bool seal_batch() override;
  void set_emit_deadline(MonotonicNs deadline) override;
  bool stop_primary() override;

  [[nodiscard]] group::StateStatus get_state_status() const override { return host_.get_state_status(); }
  [[nodiscard]] bool is_healthy() const override { return host_.is_healthy(); }
  [[nodiscard]] BatchIndex get_synced_batch() const override { return host_.get_synced_batch(); }
  [[nodiscard]] std::uint64_t get_replay_progress() const override { return host_.get_replay_progress(); }
  [[nodiscard]] Epoch get_fence_epoch() const override { return host_.get_fence_epoch(); }
  void follow_primary(NodeIndex primary) override { host_.follow_primary(primary); }
  void begin_switchover() override { host_.begin_switchover(); }
  bool discard_traffic() override { return host_.discard_traffic(); }
  bool advertise_next_hop(Epoch epoch) override { return host_.advertise_next_hop(epoch); }
  bool drain_traffic() override { return host_.drain_traffic(); }
  void cancel_drain() override { host_.cancel_drain(); }

 private:
  // Makes a call that may append to the log, and reports what it appended.
  bool observe_appends(bool (group::StateHost::*call)());

  World& world_;
  Process& process_;
  group::StateHost& host_;
  Epoch epoch_ = 0;  // 0 unless this node is the primary.
  BatchIndex committed_batch_ = 0;
  BatchIndex durable_batch_ = 0;
  MonotonicNs emit_deadline_ns_ = 0;
  bool has_replay_lag_ = false;
};

}  // namespace ftnat::simulation

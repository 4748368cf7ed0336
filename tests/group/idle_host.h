#pragma once

#include "group/state_host.h"

namespace ftnat::test {

// A healthy host with a ready state, which does nothing. A test overrides what it observes.
struct IdleHost : group::StateHost {
  [[nodiscard]] group::StateStatus get_state_status() const override { return group::StateStatus::kReady; }
  [[nodiscard]] group::HostCondition check_condition(MonotonicNs) override { return {}; }
  [[nodiscard]] group::HostBacklog get_backlog() const override { return {}; }
  void follow_primary(NodeIndex) override {}
  bool fetch_state(NodeIndex, LogPosition) override { return false; }
  group::TailStatus fetch_log_tail(NodeIndex, const log::RecoveryRecord&) override {
    return group::TailStatus::kUnavailable;
  }
  bool truncate_log(BatchIndex) override { return false; }
  void set_committed_batch(BatchIndex) override {}
  [[nodiscard]] BatchIndex get_applied_batch() const override { return 0; }
  [[nodiscard]] BatchIndex get_synced_batch() const override { return 0; }
  void set_durable_batch(BatchIndex) override {}
  void set_read_barrier(std::optional<group::ReadBarrier>) override {}
  void send_steering_heartbeat(const SteeringHeartbeat&, MonotonicNs) override {}
  [[nodiscard]] Epoch get_fence_epoch() const override { return 0; }
  bool drain_traffic() override { return true; }
  void prepare_takeover() override {}
  void start_primary(Epoch, bool, const log::History&) override {}
  [[nodiscard]] std::uint64_t get_replay_progress() const override { return 0; }
  bool seal_batch(bool) override { return false; }
  [[nodiscard]] MonotonicNs read_group_clock_ns(MonotonicNs time_ns) const override { return time_ns; }
  void set_log_overloaded(bool) override {}
  void set_reserver_paused(bool) override {}
  void set_syncs_awaited(bool) override {}
  void set_writable(bool) override {}
  void demote_resets(BatchIndex, std::span<const group::FailureWindow>) override {}
  void handle_requests(NodeIndex, Bytes) override {}
  void handle_fragment_reports(NodeIndex, Bytes) override {}
  void handle_connection_reset(NodeIndex) override {}
  bool stop_primary() override { return true; }
};

}  // namespace ftnat::test

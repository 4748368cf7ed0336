// The far end of the nodes' traffic ports: steers packets with the product's Router, from heartbeats alone.
#pragma once

#include "port/router.h"
#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

class FarEnd {
 public:
  explicit FarEnd(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void configure_router(SteeringMode mode, const ForwardingLimits& limits) {
    router_ = port::Router(mode, limits);
  }

  void handle_heartbeat(NodeIndex node, const SteeringHeartbeat& heartbeat, MonotonicNs created_ns) {
    const MonotonicNs now_ns = scheduler_.get_time_ns();
    stale_end_ns_[node] =
        now_ns - created_ns > heartbeat.timeout_ns ? now_ns + heartbeat.timeout_ns + kPollIntervalNs : 0;
    update_forwarders();
    router_.handle_heartbeat(node, heartbeat.nodes[node], heartbeat.timeout_ns, scheduler_.get_time_ns());
    durable_epoch_ = std::max(get_durable_epoch(), heartbeat.durable_epoch);
    reported_epoch_ = fence_epoch = std::max(fence_epoch, heartbeat.nodes[node].primary_epoch);
  }

  // An epoch that a test has assigned to fence_epoch counts as durable.
  [[nodiscard]] Epoch get_durable_epoch() const {
    return fence_epoch == reported_epoch_ ? durable_epoch_ : fence_epoch;
  }

  // A real far end polls all the time. This one makes the calls that it has missed, which saves events.
  port::ForwarderSet update_forwarders() {
    for (; polled_ns_ < scheduler_.get_time_ns(); polled_ns_ += kPollIntervalNs)
      router_.update_forwarders(polled_ns_);
    return router_.get_forwarders();
  }

  [[nodiscard]] bool is_withdrawn(NodeIndex node) const {
    return router_.get_states()[node].health == Health::kWithdrawn;
  }

  // The node was paused between creating its last heartbeat and sending it, which no node can prevent. It
  // ends with that heartbeat's timeout.
  [[nodiscard]] bool has_stale_heartbeat(NodeIndex node) const {
    return scheduler_.get_time_ns() < stale_end_ns_[node];
  }

  Epoch fence_epoch = 0;

 private:
  static constexpr MonotonicNs kPollIntervalNs = 200 * kMicrosecondNs;

  const Scheduler& scheduler_;
  port::Router router_{SteeringMode::kPrimary};
  Epoch reported_epoch_ = 0;  // fence_epoch after the last heartbeat.
  Epoch durable_epoch_ = 0;
  MonotonicNs polled_ns_ = 0;
  std::array<MonotonicNs, kGroupSize> stale_end_ns_{};
};

}  // namespace ftnat::simulation

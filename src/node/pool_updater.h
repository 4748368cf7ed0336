// Passes each policy's pool, routes and MTUs to the traffic port. Only the pool thread uses it.
#pragma once

#include "nat/state/state.h"
#include "port/traffic_port.h"

namespace ftnat::node {

class PoolUpdater {
 public:
  // Both outlive the updater.
  PoolUpdater(const nat::NatState& state, const port::TrafficPort& port) : state_(state), port_(port) {}

  void update_port(MonotonicNs now_ns);

 private:
  const nat::NatState& state_;
  const port::TrafficPort& port_;
  std::shared_ptr<const nat::Policy> policy_;  // The one that the port has.
  bool has_exempt_connections_ = false;
  std::optional<MonotonicNs> announcement_end_ns_;       // When the routers have its prefixes.
  std::shared_ptr<const nat::Policy> announced_policy_;  // The pool compares its address.
};

}  // namespace ftnat::node

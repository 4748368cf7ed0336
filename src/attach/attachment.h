// How a node on Linux interfaces attracts traffic and finds next hops: on a shared segment, or routed.
#pragma once

#include "base/task.h"
#include "port/traffic_port.h"
#include "port/xdp/next_hop.h"

namespace ftnat::attach {

class Attachment : public port::Steering {
 public:
  [[nodiscard]] virtual port::NextHopResolvers get_resolvers() = 0;
  // The caller runs each on a thread of its own.
  [[nodiscard]] virtual std::vector<Task*> get_tasks() = 0;
  // The external addresses whose traffic the node attracts. Any thread may call it.
  virtual void set_pool(const AddressSet& pool) = 0;
};

}  // namespace ftnat::attach

// How a node on Linux interfaces attracts traffic and finds next hops: on a shared segment, or routed.
#pragma once

#include "base/task.h"
#include "port/ethernet/next_hop.h"
#include "port/path_judge.h"
#include "port/traffic_port.h"

namespace ftnat::attach {

class Attachment : public port::Steering {
 public:
  [[nodiscard]] virtual port::NextHopResolvers get_resolvers() = 0;
  // The caller runs each on a thread of its own.
  [[nodiscard]] virtual std::vector<Task*> get_tasks() = 0;
  // Whose traffic the node attracts on the outside: by ARP, or by routes. Any thread may call these.
  virtual void set_pool(const AddressSet& /*pool*/) {}
  virtual void set_announced_prefixes(const std::vector<Ipv4Prefix>& /*prefixes*/) {}
  virtual void set_early_prefixes(const std::vector<Ipv4Prefix>& /*prefixes*/) {}
  // See TrafficPort::get_max_prefix_count.
  [[nodiscard]] virtual std::optional<std::size_t> get_max_prefix_count() const { return std::nullopt; }
  // Those to which the inside needs routes. Any thread may call it.
  virtual void set_inside_addresses(const AddressSet& /*addresses*/) {}
  // See TrafficPort::set_nat64. Any thread may call it.
  virtual void set_nat64(const Ipv6Prefix& /*prefix*/, const std::vector<Ipv6Prefix>& /*inside_prefixes*/) {}
  // See TrafficPort::set_mtus. Any thread may call it.
  virtual void set_mtus(port::SideMtus mtus) = 0;
};

// The PathJudge::Describer of both attachments.
std::string_view describe_link(const PathMeasurement& path, Side side);

}  // namespace ftnat::attach

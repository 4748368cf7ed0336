// Whether a valid configuration can run on this machine. Each check throws InputError if it cannot.
#pragma once

#include "config/config.h"
#include "nat/policy/table_demand.h"

namespace ftnat::config {

// What a start needs for a moment: the pieces of recovery::UnitReader, or the buffers of the index rebuild.
constexpr std::size_t kLoadBufferBytes = std::size_t{192} << 20;

// What limits the settings of a running node.
struct NodeLimits {
  std::size_t memory_bytes = 0;
  std::size_t log_bytes = 0;
  // By side. The names are empty without Linux interfaces, and the MTU of a missing one is 0.
  std::array<std::string, 2> interface_names;
  std::array<std::uint32_t, 2> interface_mtus{};
  std::uint32_t connection_capacity = 0;
};

// Of the tables, the log and the workers' buffers of one node. Its start also needs kLoadBufferBytes.
std::size_t estimate_memory_bytes(const Config& config);

// Of this machine.
std::size_t read_memory_bytes();
NodeLimits read_node_limits(const Config& config, NodeIndex self);

// Returns the bytes of the tables and the log. The check also counts the buffers of a load and of each
// worker.
std::size_t check_memory(const Config& config, std::size_t memory_bytes = read_memory_bytes());
// The same for any node and policy.
std::size_t check_memory(const NodeLimits& limits, const nat::NatLayout& layout,
                         const nat::TableDemand& demand);
// Whether the node's Linux interface on `side`, if it has one, takes packets of `mtu` bytes.
void check_interface_mtu(const NodeLimits& limits, Side side, std::uint32_t mtu);
// Without replication there is nothing to keep a second node from being a primary too.
void check_node_may_run(const Config& config, NodeIndex self);

}  // namespace ftnat::config

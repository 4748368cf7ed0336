#include "config/host_check.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/heap_reserve.h"
#include "config/log_size.h"
#include "nat/state/state.h"
#include "port/xdp/interface.h"

namespace ftnat::config {
namespace {

std::uint32_t read_interface_mtu(const std::string& name) try {
  return port::read_interface(name).mtu;
} catch (const std::runtime_error&) {
  return 0;
}

// There is one more of each: the operator's stream, and the link thread's reserve.
std::size_t get_worker_buffer_bytes(const Config& config) {
  return (config.datapath.worker_count + 1) * (get_stream_bytes(config) + kHeapReserveBytes);
}

}  // namespace

std::size_t read_memory_bytes() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE); }

std::size_t estimate_memory_bytes(const Config& config) {
  return check_memory({SIZE_MAX, get_log_bytes(config) + get_worker_buffer_bytes(config)}, config.layout,
                      nat::measure_table_demand(nullptr, config.nat));
}

NodeLimits read_node_limits(const Config& config, NodeIndex self) {
  NodeLimits limits{.memory_bytes = read_memory_bytes(),
                    .log_bytes = get_log_bytes(config),
                    .connection_capacity = config.layout.max_connections};
  for (std::size_t side = 0; config.datapath.has_interfaces() && side < 2; ++side) {
    const std::string& own_name = config.nodes[self].interfaces[side];
    limits.interface_names[side] = own_name.empty() ? config.datapath.xdp.segments[side].interface : own_name;
    limits.interface_mtus[side] = read_interface_mtu(limits.interface_names[side]);
  }
  return limits;
}

std::size_t check_memory(const Config& config, std::size_t memory_bytes) {
  const std::size_t buffer_bytes = kLoadBufferBytes + get_worker_buffer_bytes(config);
  return check_memory({memory_bytes, get_log_bytes(config) + buffer_bytes}, config.layout,
                      nat::measure_table_demand(nullptr, config.nat)) -
         buffer_bytes;
}

std::size_t check_memory(const NodeLimits& limits, const nat::NatLayout& layout,
                         const nat::TableDemand& demand) {
  const std::size_t required_bytes = nat::NatState(layout, 1).estimate_size_bytes(demand) + limits.log_bytes;
  if (required_bytes <= limits.memory_bytes) return required_bytes;
  throw InputError(fmt::format(
      "the tables need {} MiB and this machine has {} MiB; reduce nat.max_connections, nat.inside_prefixes, "
      "nat.external_prefixes or replication.log_buffer_mb, or raise nat.port_block_size",
      required_bytes >> 20, limits.memory_bytes >> 20));
}

void check_interface_mtu(const NodeLimits& limits, Side side, std::uint32_t mtu) {
  const std::string& name = limits.interface_names[to_index(side)];
  if (const std::uint32_t interface_mtu = limits.interface_mtus[to_index(side)];
      !name.empty() && interface_mtu < mtu)
    throw InputError(fmt::format(
        "interface {0} has MTU {1}, and needs {2} (its MTU in [nat]) or more; run `ip link set {0} mtu {2}`",
        name, interface_mtu, mtu));
}

void check_node_may_run(const Config& config, NodeIndex self) {
  if (config.replication.enabled || self == 0) return;
  throw InputError(
      fmt::format("{}: replication.enabled is false, so only the first node, {}, may run; not {}",
                  config.path.string(), config.nodes[0].name, config.nodes[self].name));
}

}  // namespace ftnat::config

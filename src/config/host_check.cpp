#include "config/host_check.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/errors.h"
#include "config/log_size.h"
#include "nat/state/state.h"
#include "port/xdp/interface.h"

namespace ftnat::config {

std::size_t check_memory(const Config& config) {
  return check_memory(config, nat::AddressNumbering(config.nat.external_prefixes).get_count());
}

std::size_t check_memory(const Config& config, std::size_t address_count) {
  const std::size_t required_bytes =
      nat::NatState(config.layout, 1).estimate_size_bytes(address_count) + get_log_bytes(config);
  const std::size_t physical_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  if (required_bytes <= physical_bytes) return required_bytes;
  throw InputError(fmt::format(
      "the tables need {} MiB and this machine has {} MiB; reduce nat.max_connections, nat.inside_prefixes, "
      "nat.external_prefixes or replication.log_buffer_mb, or raise nat.port_block_size",
      required_bytes >> 20, physical_bytes >> 20));
}

void check_interface_mtu(const Config& config, NodeIndex self, Side side, std::uint32_t mtu) {
  if (config.datapath.port != PortKind::kXdp) return;
  std::string name = config.nodes[self].interfaces[to_index(side)];
  if (name.empty()) name = config.datapath.xdp.segments[to_index(side)].interface;
  if (const std::uint32_t interface_mtu = port::read_interface(name).mtu; interface_mtu < mtu)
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

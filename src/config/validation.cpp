#include "config/validation.h"

#include "attach/segment/segment.h"
#include "base/errors.h"
#include "base/socket.h"
#include "config/dpdk_config.h"
#include "config/log_size.h"
#include "config/pool_config.h"
#include "nat/policy/policy.h"
#include "port/xdp/interface.h"

namespace ftnat::config {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;
// What sun_path has left after "/proc/self/fd/N/".
constexpr std::size_t kMaxSocketNameLength = 80;
constexpr std::array kSideNames = {"inside", "outside"};

void check_pools(const TomlTable& root, const Config& config) {
  // No host answers a packet from these (RFC 1122, section 3.2.1.3).
  const AddressSet invalid_sources =
      parse_address_set("0.0.0.0/8,127.0.0.0/8,224.0.0.0/4,255.255.255.255").value();
  std::uint32_t free_block_count = nat::kMaxBlockCount;
  for (const LocatedPool& pool : list_pools(config.nat)) {
    const std::uint32_t address_count = nat::AddressNumbering(pool.prefixes).get_count();
    const std::uint32_t blocks_per_address = nat::kDynamicPortCount / pool.port_block_size;
    if (address_count > free_block_count / blocks_per_address) {
      root.reject(pool.key_path,
                  fmt::format("expected at most {} addresses with port_block_size = {}, found {}",
                              free_block_count / blocks_per_address, pool.port_block_size, address_count));
    }
    free_block_count -= address_count * blocks_per_address;
    if (const AddressSet unusable = AddressSet(pool.prefixes) & invalid_sources; !unusable.is_empty()) {
      root.reject(pool.key_path,
                  fmt::format("expected unicast addresses outside 0.0.0.0/8 and 127.0.0.0/8, found {}",
                              to_string(unusable.get_prefixes().front())));
    }
  }
}

void check_log_size(const TomlTable& root, const Config& config) {
  if (config.replication.log_buffer_mb == 0) return;
  const std::size_t required_mb = (get_required_log_bytes(config) + kMebibyte - 1) / kMebibyte;
  if (config.replication.log_buffer_mb >= required_mb) return;
  root.reject("replication.log_buffer_mb",
              fmt::format("expected 0, or at least {} for {} workers and {} firewall rules, found {}",
                          required_mb, config.datapath.worker_count, config.nat.firewall_rules.size(),
                          config.replication.log_buffer_mb));
}

void check_xdp_settings(const TomlTable& root, const Config& config) {
  // The port truncates a longer packet, which must exceed the MTU also with the shorter header of IPv4.
  constexpr std::uint32_t kHeaderDifferenceBytes = 20;
  const bool has_nat64 = config.nat.nat64.is_enabled();
  const std::uint32_t max_mtu = port::kMaxXdpMtu - (has_nat64 ? kHeaderDifferenceBytes : 0);
  for (const auto& [key, mtu] : {std::pair("nat.inside_mtu", config.nat.inside_mtu),
                                 std::pair("nat.outside_mtu", config.nat.outside_mtu)}) {
    if (mtu > max_mtu && config.datapath.port != PortKind::kDpdk)
      root.reject(key, fmt::format(R"(expected at most {} with port = "xdp"{}, found {})", max_mtu,
                                   has_nat64 ? " and NAT64" : "", mtu));
  }
  if (config.datapath.xdp.attachment == port::AttachmentKind::kRouted) {
    if (config.datapath.has_interfaces()) return;
    root.reject("datapath.xdp.attachment", R"(expected "segment" for the gateway of a tunnel)");
  }
  try {
    attach::check_on_link_pool(config.datapath.xdp, AddressSet(config.nat.external_prefixes));
  } catch (const InputError& error) {
    root.reject("nat.external_prefixes", error.what());
  }
}

bool has_xdp_gateway(const Config& config) {
  return config.datapath.port == PortKind::kTunnel && config.gateway.port == PortKind::kXdp;
}

void check_node(const TomlTable& root, const Config& config, std::size_t index) {
  const NodeConfig& node = config.nodes[index];
  const std::string path = fmt::format("node[{}]", index);
  if (config.datapath.has_interfaces()) check_interfaces(root, config, &node, path);
  if (!node.api_address.empty() && config.api.address.empty())
    root.reject(path + ".api_address", "it replaces api.address, which is not set");
  for (const std::string& gateway : config.tunnel.gateways) {
    const auto [gateway_host, gateway_port] = parse_host_port(gateway).value();
    if (config.datapath.port == PortKind::kTunnel && config.replication.enabled &&
        is_same_endpoint({node.host, node.port}, {gateway_host, gateway_port})) {
      root.reject("tunnel.gateway", fmt::format("expected a value that differs from {}.address", path));
    }
  }
  const std::size_t name_length = node.admin_socket.filename().string().size();
  const std::filesystem::path relative_directory = node.data_directory.lexically_relative(node.admin_socket);
  if (name_length == 0 || name_length > kMaxSocketNameLength || *relative_directory.begin() != "..") {
    root.reject(path + ".admin_socket",
                fmt::format("expected a file name of 1 to {} characters that is not a directory of "
                            "data_directory, found {}",
                            kMaxSocketNameLength, node.admin_socket.string()));
  }
}

void check_distinct_nodes(const TomlTable& root, const Config& config, std::size_t index, std::size_t other) {
  const NodeConfig& first = config.nodes[index];
  const NodeConfig& second = config.nodes[other];
  const auto check_distinct = [&](std::string_view key, bool is_equal) {
    if (!is_equal) return;
    root.reject(fmt::format("node[{}].{}", index, key),
                fmt::format("expected a value that differs from node[{}].{}", other, key));
  };
  const auto is_loopback = [](const NodeConfig& node) {
    return get_listen_endpoint({node.host, node.port}).address != Ipv4Address();
  };
  const bool is_same_host =
      is_equal_ignoring_case(first.host, second.host) || (is_loopback(first) && is_loopback(second));
  check_distinct("name", first.name == second.name);
  check_distinct("address", is_same_endpoint({first.host, first.port}, {second.host, second.port}));
  check_distinct("data_directory", is_same_host && first.data_directory / "" == second.data_directory / "");
  check_distinct("admin_socket", is_same_host && first.admin_socket == second.admin_socket);
}

}  // namespace

void check_interfaces(const TomlTable& root, const Config& config, const NodeConfig* node,
                      const std::string& path) {
  std::array<std::string, 2> names;
  for (std::size_t side = 0; side < names.size(); ++side) {
    const bool is_overridden = node != nullptr && !node->interfaces[side].empty();
    names[side] = is_overridden ? node->interfaces[side] : config.datapath.xdp.segments[side].interface;
    if (names[side].empty())
      root.reject(fmt::format("datapath.xdp.{}.interface", kSideNames[side]), "expected an interface name");
  }
  if (names[0] == names[1])
    root.reject(path, fmt::format("its inside and outside interfaces are both {}", names[0]));
}

bool is_same_endpoint(const HostPort& first, const HostPort& second) {
  const Endpoint listen_endpoint = get_listen_endpoint(first);
  return listen_endpoint == get_listen_endpoint(second) &&
         (listen_endpoint.address != Ipv4Address() || is_equal_ignoring_case(first.host, second.host));
}

static void check_nat64_port(const TomlTable& root, const Config& config) {
  const DatapathConfig& datapath = config.datapath;
  if (!config.nat.nat64.is_enabled() || datapath.port == PortKind::kRing ||
      (datapath.has_interfaces() && datapath.xdp.attachment == port::AttachmentKind::kRouted))
    return;
  root.reject(
      "nat64.inside_prefixes",
      fmt::format(
          R"(NAT64 needs datapath.xdp.attachment = "routed" or datapath.port = "ring", and {} has no IPv6)",
          datapath.port == PortKind::kTunnel ? "the tunnel"
          : datapath.has_interfaces()        ? "a shared segment"
                                             : "a DPDK port with fixed next hops"));
}

void validate_group(const TomlTable& root, const Config& config) {
  check_nat64_port(root, config);
  check_pools(root, config);
  check_log_size(root, config);
  if (config.datapath.has_interfaces() || has_xdp_gateway(config)) check_xdp_settings(root, config);
}

void check_collector_addresses(const Config& config) {
  const auto check_collectors = [](const char* format, const std::vector<std::string>& collectors) {
    for (const std::string& collector : collectors) {
      if (std::ranges::count(collector, ':') == 1) continue;
      throw InputError(fmt::format(
          "telemetry.{}_collector: expected an IPv4 address or a host name, found {}", format, collector));
    }
  };
  check_collectors("ipfix", config.telemetry.ipfix_collectors);
  check_collectors("syslog", config.telemetry.syslog_collectors);
}

void validate_nodes(const TomlTable& root, const Config& config) {
  const std::size_t node_count = config.nodes.size();
  if (node_count > kGroupSize || (config.replication.enabled && node_count != kGroupSize)) {
    root.reject("node", fmt::format("expected 3 [[node]] tables (1 to 3 with replication.enabled = false), "
                                    "or none for three nodes on loopback, found {}",
                                    node_count));
  }
  if (has_xdp_gateway(config)) check_interfaces(root, config, nullptr, "datapath.xdp");
  if (config.datapath.port == PortKind::kDpdk) validate_dpdk(root, config);
  for (std::size_t index = 0; index < node_count; ++index) {
    check_node(root, config, index);
    for (std::size_t other = 0; other < index; ++other) check_distinct_nodes(root, config, index, other);
  }
}

}  // namespace ftnat::config

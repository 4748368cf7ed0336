#include "bench/group/group_config.h"

#include <fmt/format.h>
#include <sys/un.h>

#include <bit>
#include <cmath>
#include <random>

#include "base/errors.h"
#include "base/socket.h"
#include "bench/group/large_policy.h"
#include "bench/traffic/ipv6_plan.h"

namespace ftnat::bench {
namespace {

constexpr const char* kConfigFileName = "ftnat.toml";
constexpr Ipv4Address kLoopback{0x7F000001};
// Below the ephemeral ports, so that no outgoing connection takes the port of a node that is down.
constexpr std::uint16_t kFirstCandidatePort = 10'000;
constexpr std::uint16_t kLastCandidatePort = 32'000;
constexpr int kMaxPortAttemptCount = 100;

std::uint32_t convert_to_ms(double seconds) { return std::lround(seconds * 1000); }

nat::Filtering convert_filtering(FilteringMode mode) {
  if (mode == FilteringMode::kAddressDependent) return nat::Filtering::kAddressDependent;
  if (mode == FilteringMode::kEndpointIndependent) return nat::Filtering::kEndpointIndependent;
  return nat::Filtering::kAddressAndPortDependent;
}

// Keeps every other bench from choosing `port` until this process ends, also while no node has bound it. The
// lock is a name in the abstract socket namespace. Throws std::system_error if it is taken.
void lock_port(std::uint16_t port) {
  static std::vector<FileDescriptor> locks;
  FileDescriptor lock(check_system_call(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "ftnat-bench-port-{}", port);
  check_system_call(::bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    fmt::format("cannot lock port {}", port));
  locks.push_back(std::move(lock));
}

// Returns a port that is free for UDP and TCP.
std::uint16_t reserve_port() {
  std::random_device random;
  for (int attempt = 1;; ++attempt) {
    const auto port = std::uniform_int_distribution(kFirstCandidatePort, kLastCandidatePort)(random);
    try {
      for (const int type : {SOCK_DGRAM, SOCK_STREAM}) create_bound_socket(type, {kLoopback, port});
      lock_port(port);
      return port;
    } catch (const std::system_error&) {
      if (attempt == kMaxPortAttemptCount) throw;
    }
  }
}

void add_nat64(nat::NatSettings& settings, const Workload& workload) {
  constexpr std::uint32_t kMaxShareErrorCount = 64;  // Of Ipv6Plan, in any range of subscribers.
  nat::Nat64Settings& nat64 = settings.nat64;
  nat64.prefix = Ipv6Plan::kNat64Prefix;
  std::ranges::transform(settings.inside_prefixes, std::back_inserter(nat64.inside_prefixes),
                         Ipv6Plan::get_prefix);
  nat64.max_hosts = std::lround(workload.ipv6_share * workload.subscriber_count) + kMaxShareErrorCount;
  // Above 7/8 of it, the nodes remove idle subscribers with their counters.
  nat64.max_subscribers = (nat64.max_hosts * 8 + 6) / 7;
  nat64.lowest_ipv6_mtu = settings.inside_mtu = Ipv6Plan::kInsideMtu;
}

}  // namespace

std::vector<Ipv4Prefix> cover_addresses(Ipv4Address first, std::uint32_t count) {
  std::vector<Ipv4Prefix> prefixes;
  while (count > 0) {
    const int host_bit_count = std::countr_zero(first.value | std::bit_floor(count));
    prefixes.push_back({first, static_cast<std::uint8_t>(32 - host_bit_count)});
    first.value += 1U << host_bit_count;
    count -= 1U << host_bit_count;
  }
  return prefixes;
}

config::Config build_workload_config(const Workload& workload, const TrafficOptions& traffic) {
  const WorkloadNat& nat = workload.nat;
  config::Config config{.path = kConfigFileName};
  config.layout.max_connections = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(estimate_table_entries(workload, traffic), nat::kMaxConnectionCount));
  config.nat.max_connections = config.layout.max_connections;
  config.nat.inside_prefixes = cover_addresses(traffic.addresses.first_subscriber, workload.subscriber_count);
  config.nat.port_block_size = nat.port_block_size;
  config.nat.filtering = convert_filtering(nat.filtering);
  config.nat.log_connections = nat.log_connections;
  config.nat.external_prefixes =
      cover_addresses(traffic.addresses.first_external, nat.external_address_count);
  config.nat.max_ports_per_subscriber = nat.max_ports_per_subscriber;
  // The only quota that a workload sets is the one on ports.
  config.nat.max_connections_per_subscriber = nat::kMaxConnectionsPerSubscriber;
  config.nat.protocol_quotas[nat::to_quota_index(packet::Protocol::kUdp)] = {
      config.nat.max_ports_per_subscriber, config.nat.max_connections_per_subscriber};
  config.nat.timeouts = {.tcp_established_ms = convert_to_ms(nat.timeouts.tcp_established),
                         .tcp_transitory_ms = convert_to_ms(nat.timeouts.tcp_transitory),
                         .tcp_closed_ms = convert_to_ms(nat.timeouts.tcp_closed),
                         .udp_ms = convert_to_ms(nat.timeouts.udp),
                         .dns_ms = convert_to_ms(nat.timeouts.dns),
                         .icmp_ms = convert_to_ms(nat.timeouts.icmp),
                         .port_block_quarantine_ms = convert_to_ms(nat.timeouts.port_block_quarantine)};
  config.nat.firewall_rules = {{.direction = nat::RuleDirection::kOutbound,
                                .protocol = packet::Protocol::kTcp,
                                .destination_ports = {{kDeniedTcpPort, kDeniedTcpPort}}}};
  if (workload.ipv6_share > 0) add_nat64(config.nat, workload);
  add_large_policy(workload, traffic.addresses, config.nat);
  config.datapath.worker_count = nat.worker_count;
  return config;
}

void add_local_nodes(config::Config& config, const std::filesystem::path& directory, const CpuPlan& cpus) {
  config.path = directory / kConfigFileName;
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    config::NodeConfig& node = config.nodes.emplace_back();
    node.name = static_cast<char>('a' + index);
    node.host = to_string(kLoopback);
    node.port = reserve_port();
    node.metrics_address = to_string(Endpoint{kLoopback, reserve_port()});
    node.data_directory = directory / node.name;
    node.worker_cpus = cpus.worker_cpus[index];
    node.replay_cpus = cpus.replay_cpus[index];
    node.service_cpus = cpus.service_cpus;
    if (cpus.is_pinned()) node.link_cpus = {cpus.link_cpus[index]};
  }
  config.tunnel.gateways = {to_string(Endpoint{kLoopback, reserve_port()})};
  config.gateway.thread_count = std::max<std::size_t>(cpus.gateway_thread_count, 1);
  config.gateway.cpus = cpus.gateway_cpus;
}

std::uint32_t count_forwarding_nodes(const config::Config& config) {
  const bool is_spread = config.datapath.steering == SteeringMode::kSpread && config.replication.enabled &&
                         config.replication.standby == config::Standby::kHot;
  return is_spread ? kGroupSize : 1;
}

config::Config override_config(const config::Config& config, std::span<const std::string> overrides) {
  config::Config result = config::parse_config(config::format_config(config), config.path, overrides);
  if (!result.replication.enabled) result.nodes.resize(1);
  return result;
}

}  // namespace ftnat::bench

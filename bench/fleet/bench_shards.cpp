#include <bit>

#include "bench/fleet/fleet_bench.h"
#include "bench/group/group_config.h"
#include "config/nat_config.h"

namespace ftnat::bench {
namespace {

constexpr std::uint64_t kSubscriberAddressCount = 1U << 22;  // 100.64.0.0/10
constexpr std::uint64_t kExternalAddressCount = 1U << 16;    // 198.18.0.0/16
constexpr Ipv4Address kFirstPrivateAddress{0x0A000000};      // 10.0.0.0/8, for a fleet that needs more.

std::string format_prefixes(const std::vector<Ipv4Prefix>& prefixes) {
  std::string text;
  for (const Ipv4Prefix& prefix : prefixes)
    text += fmt::format("{}\"{}\"", text.empty() ? "" : ", ", to_string(prefix));
  return text;
}

}  // namespace

std::string format_bench_shards(const BenchOptions& options, const FleetBenchOptions& fleet_options) {
  const TrafficPlan plan = load_traffic_plan(options);
  const Workload& workload = plan.workload;
  const std::uint32_t shard_count = fleet_options.printed_shard_count;
  const std::uint64_t external_count = workload.nat.external_address_count;
  config::Config defaults = build_workload_config(workload, plan.traffic);
  defaults.nat.inside_prefixes.clear();
  defaults.nat.external_prefixes.clear();
  config::TomlDocument document;
  config::bind_nat_keys(document.get_root(), defaults.layout, defaults.nat);
  std::string text = document.format();

  const std::vector<std::string>& hosts = fleet_options.gateway_hosts;
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    const std::uint64_t subscriber_offset = index * std::bit_ceil(std::uint64_t{workload.subscriber_count});
    AddressPlan addresses;
    addresses.first_subscriber.value += subscriber_offset % kSubscriberAddressCount;
    if (shard_count * external_count > kExternalAddressCount) addresses.first_external = kFirstPrivateAddress;
    addresses.first_external.value += index * external_count;
    text += fmt::format(
        "\n[[shard]]\nname = \"s{}\"\nvlan = {}\nnat.inside_prefixes = [{}]\nnat.external_prefixes = [{}]\n"
        "datapath.worker_count = {}\ntunnel.gateway = {}\n",
        index, 1 + subscriber_offset / kSubscriberAddressCount,
        format_prefixes(cover_addresses(addresses.first_subscriber, workload.subscriber_count)),
        format_prefixes(cover_addresses(addresses.first_external, external_count)), workload.nat.worker_count,
        config::quote_toml_string(fmt::format("{}:{}", hosts[index % hosts.size()],
                                              fleet_options.first_gateway_port + index / hosts.size())));
  }
  return text;
}

}  // namespace ftnat::bench

// The nodes' configuration for a workload.
#pragma once

#include "bench/group/cpu_plan.h"
#include "bench/traffic/traffic_run.h"
#include "config/config.h"

namespace ftnat::bench {

// The fewest prefixes that hold exactly `count` addresses from `first`.
std::vector<Ipv4Prefix> cover_addresses(Ipv4Address first, std::uint32_t count);

// The NAT, the firewall and the worker count that `workload` expects. No nodes and no paths.
config::Config build_workload_config(const Workload& workload, const TrafficOptions& traffic);

// Adds three nodes on free loopback ports, with their files in `directory`. Without pinning, also turns busy
// polling off, because other threads then need the CPUs.
void add_local_nodes(config::Config& config, const std::filesystem::path& directory, const CpuPlan& cpus);

// How many nodes get traffic while all are healthy.
std::uint32_t count_forwarding_nodes(const config::Config& config);

// Applies each "table.key=value" and validates the result. Without replication, keeps only the first node.
config::Config override_config(const config::Config& config, std::span<const std::string> overrides);

}  // namespace ftnat::bench

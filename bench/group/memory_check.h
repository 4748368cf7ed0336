// A quick refusal of a run that does not fit into this machine's memory.
#pragma once

#include "bench/traffic/traffic_run.h"
#include "config/config.h"

namespace ftnat::bench {

constexpr std::uint64_t kNodeBytesPerEntry = 260;  // Of max_connections, log and snapshot included.

// What the kernel, and this process's control group, can still give without swapping.
std::uint64_t get_available_memory_bytes();

// The resident memory of one node. An estimate, within about a third.
std::uint64_t estimate_node_bytes(const config::Config& config);

// Throws InputError that says how much smaller --scale must be. generator_bytes includes the ring.
void check_memory(const config::Config& config, std::uint64_t generator_bytes, const port::RingLayout& ring);

}  // namespace ftnat::bench

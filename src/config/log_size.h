// The sizes of a node's log and streams, which follow from its configuration.
#pragma once

#include <filesystem>

#include "config/config.h"
#include "nat/policy/policy.h"

namespace ftnat::config {

// A worker receives a burst only if its stream has space for all that the burst could log.
constexpr std::size_t kMinStreamBytes = std::size_t{64} << 10;

std::size_t get_log_bytes(const Config& config);
// What a node with free_bytes of memory allocates instead: by default up to twice that for a hot standby.
// required_bytes is the size of its tables and of a log of get_log_bytes().
std::size_t choose_log_bytes(const Config& config, std::size_t required_bytes, std::size_t free_bytes);
// The memory that is available now, or the lowest limit of the process's control groups if that is less.
std::size_t read_free_memory_bytes(const std::filesystem::path& root = "/");
std::size_t get_stream_bytes(const Config& config);
// The smallest log that holds the policy batch of `settings`. `previous` is null for a new group.
std::size_t get_policy_log_bytes(const nat::NatSettings& settings, const nat::PolicyData* previous);
// The smallest log that gives each stream kMinStreamBytes, and holds the first barrier of a new group.
std::size_t get_required_log_bytes(const Config& config);

}  // namespace ftnat::config

// The sizes of a node's log and streams, which follow from its configuration.
#pragma once

#include "config/config.h"
#include "nat/policy/policy.h"

namespace ftnat::config {

// A worker receives a burst only if its stream has space for all that the burst could log.
constexpr std::size_t kMinStreamBytes = std::size_t{64} << 10;

std::size_t get_log_bytes(const Config& config);
std::size_t get_stream_bytes(const Config& config);
// The smallest log that holds the policy batch of `settings`. `previous` is null for a new group.
std::size_t get_policy_log_bytes(const nat::NatSettings& settings, const nat::PolicyData* previous);
// The smallest log that gives each stream kMinStreamBytes, and holds the first barrier of a new group.
std::size_t get_required_log_bytes(const Config& config);

}  // namespace ftnat::config

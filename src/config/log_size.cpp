#include "config/log_size.h"

#include "group/peer_network.h"
#include "log/sequencer.h"
#include "nat/policy/policy.h"

namespace ftnat::config {
namespace {

constexpr std::size_t kMinDefaultLogBytes = std::size_t{64} << 20;
// A batch holds at most all of every stream, and must leave most of the log to others.
constexpr std::size_t kMinBatchesPerLog = 3;

// The workers' and the operator's.
std::size_t get_stream_count(const Config& config) { return config.datapath.worker_count + 1; }

}  // namespace

// The log must cover a snapshot transfer, whose duration and log rate both grow with the table. A cold
// replica also keeps the log of the interval before.
std::size_t get_log_bytes(const Config& config) {
  if (config.replication.log_buffer_mb != 0) return std::size_t{config.replication.log_buffer_mb} << 20;
  const std::size_t bytes_per_connection = config.replication.standby == Standby::kCold ? 64 : 24;
  return std::max(kMinDefaultLogBytes, bytes_per_connection * config.layout.max_connections);
}

std::size_t get_stream_bytes(const Config& config) {
  const std::size_t max_batch_bytes =
      std::min(get_log_bytes(config) / kMinBatchesPerLog, group::kMaxMessageBytes * 3 / 4);
  return std::min(log::Stream::kMaxCapacityBytes, std::bit_floor(max_batch_bytes / get_stream_count(config)));
}

std::size_t get_required_log_bytes(const Config& config) {
  const std::size_t policy_bytes =
      nat::encode_policy({.settings = config.nat, .added_mappings = config.nat.static_mappings}).size();
  // A batch never wraps, so only one of under half the ring fits at every offset.
  return std::max(kMinBatchesPerLog * kMinStreamBytes * get_stream_count(config), policy_bytes * 9 / 4);
}

}  // namespace ftnat::config

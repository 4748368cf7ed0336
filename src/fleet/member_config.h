// Derives a shard's group configuration and key from the fleet file and the placement.
//
// An agent keeps a shard's files in <data_directory>/<machine>/<shard>/: ftnat.toml, ftnat.key, admin.sock,
// node.log, the node's data directory member-<id>/, retired/, that of the last member removed from there, and
// retired-<number>/ with the audit trails of the earlier ones. RemovedShardExporter describes
// exporting-<id>/.
#pragma once

#include "fleet/fleet.h"
#include "fleet/state.h"
#include "peer/shared_key.h"

namespace ftnat::fleet {

inline std::string get_node_name(NodeIndex index) { return {static_cast<char>('a' + index)}; }

// `local` is from this process's copy of the file; `fleet` is the one in etcd.
config::Config make_group_config(const LocalSettings& local, const Fleet& fleet, const std::string& shard,
                                 const ShardPlacement& placement);

// The values that a shard changes by a clean stop and start of all of its processes.
struct StopKeys {
  bool encrypt_frames = false;
  bool operator==(const StopKeys&) const = default;
};
inline StopKeys get_stop_keys(const config::Config& config) { return {config.tunnel.encrypt_frames}; }

inline bool has_collectors(const config::Config& config) {
  return !config.telemetry.ipfix_collectors.empty() || !config.telemetry.syslog_collectors.empty();
}

// Renames a member's data directory to retired/ beside it. An earlier retired/ becomes retired-1/, retired-2/
// and so on, and loses only its snapshots and log.
void retire_data_directory(const std::filesystem::path& data_directory);

// A slot passes from one shard to another, so each shard has its own key: stale peers are refused.
peer::SharedKey derive_shard_key(const peer::SharedKey& fleet_key, const std::string& shard);
peer::KeyRing derive_shard_keys(peer::KeyRing fleet_keys, const std::string& shard);
// Throws InputError.
inline peer::KeyRing load_fleet_keys(const LocalSettings& local) {
  return peer::load_key_ring(local.key_file, local.accepted_key_files);
}
// In a member's directory, for the key at `index` of its ring.
std::string get_key_file_name(std::size_t index);

}  // namespace ftnat::fleet

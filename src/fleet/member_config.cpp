#include "fleet/member_config.h"

#include <fmt/format.h>
#include <sodium.h>

#include <mutex>

#include "audit/event_exporter.h"

namespace ftnat::fleet {

config::Config make_group_config(const LocalSettings& local, const Fleet& fleet, const std::string& shard,
                                 const ShardPlacement& placement) {
  config::Config config = fleet.shards.at(shard).config;
  config.path = fleet.path;
  config.replication.key_file = get_key_file_name(0);
  for (std::size_t index = 1; index <= local.accepted_key_files.size(); ++index)
    config.replication.accepted_key_files.emplace_back(get_key_file_name(index));
  config.telemetry.shard = shard;
  for (const MemberPlacement& member : placement.members) {
    const Machine& machine = fleet.machines.at(member.machine);
    const std::filesystem::path directory = local.data_directory / member.machine / shard;
    config::NodeConfig node = machine.slots.empty() ? config::NodeConfig() : machine.slots.at(member.slot);
    node.name = get_node_name(config.nodes.size());
    node.host = machine.host;
    node.port = machine.first_port + member.slot;
    node.data_directory = directory / fmt::format("member-{}", member.id);
    node.admin_socket = directory / "admin.sock";
    config.nodes.push_back(std::move(node));
  }
  return config;
}

void retire_data_directory(const std::filesystem::path& data_directory) {
  // A member's runner and the RemovedShardExporter may rename to the same path.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  if (!std::filesystem::exists(data_directory)) return;  // The member's node never started.
  audit::remove_export_files(data_directory);
  const std::filesystem::path retired = data_directory.parent_path() / "retired";
  if (std::filesystem::exists(retired)) {
    const auto get_numbered_path = [&](int number) { return fmt::format("{}-{}", retired.string(), number); };
    int number = 1;
    while (std::filesystem::exists(get_numbered_path(number))) ++number;
    std::filesystem::remove_all(retired / "state");
    std::filesystem::rename(retired, get_numbered_path(number));
  }
  std::filesystem::rename(data_directory, retired);
}

peer::SharedKey derive_shard_key(const peer::SharedKey& fleet_key, const std::string& shard) {
  const std::string message = "ftnat shard key 1 " + shard;
  peer::SharedKey key;
  crypto_generichash(key.bytes.data(), key.bytes.size(),
                     reinterpret_cast<const std::uint8_t*>(message.data()), message.size(),
                     fleet_key.bytes.data(), fleet_key.bytes.size());
  return key;
}

peer::KeyRing derive_shard_keys(peer::KeyRing fleet_keys, const std::string& shard) {
  for (peer::SharedKey& key : fleet_keys.keys) key = derive_shard_key(key, shard);
  return fleet_keys;
}

std::string get_key_file_name(std::size_t index) {
  return index == 0 ? "ftnat.key" : fmt::format("accepted-{}.key", index);
}

}  // namespace ftnat::fleet

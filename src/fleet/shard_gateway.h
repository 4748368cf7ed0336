// A shard's gateway. It learns the primary from the nodes, and only the members' addresses from etcd.
#pragma once

#include "base/background_loop.h"
#include "fleet/store.h"
#include "port/tunnel/gateway.h"

namespace ftnat::fleet {

class ShardGateway {
 public:
  // Returns the gateway's network port for the shard's configuration and the gateway's options.
  using CreatePort = std::function<port::TrafficPort(const config::Config&, const port::GatewayOptions&)>;

  // Polls etcd until the shard is placed, unless the copy on disk has it. Throws std::runtime_error if
  // SIGTERM or SIGINT arrives first. `address` is for gateway::find_gateway_index.
  ShardGateway(const Fleet& local_fleet, const std::string& shard, const CreatePort& create_port,
               const std::string& address = {});
  ~ShardGateway();

  [[nodiscard]] port::Gateway& get_gateway() { return *gateway_; }
  [[nodiscard]] const port::Gateway& get_gateway() const { return *gateway_; }
  // The gateway runs with settings that the nodes refuse, such as an old tunnel.encrypt_frames, or its shard
  // has been removed.
  [[nodiscard]] bool needs_restart() const { return needs_restart_; }

 private:
  [[nodiscard]] config::Config make_config() const;
  [[nodiscard]] bool is_shard_removed(const DesiredState& stored) const;
  void follow_placement(FleetStore& store);
  // Shows `apply --restart` that this gateway would learn of a new file.
  void answer_poll();

  const LocalSettings local_;
  const std::string shard_;
  const std::filesystem::path copy_path_;
  FleetStore store_;
  RetriedStep step_;
  RetriedStep poll_step_{"answer to a poll"};
  NodeIndex gateway_index_ = 0;
  std::uint64_t answered_poll_id_ = 0;
  DesiredState desired_;
  bool has_joined_ = false;      // desired_ has been compared with etcd.
  bool encrypt_frames_ = false;  // Of gateway_.
  GroupId group_id_ = 0;         // For which gateway_ was started.
  std::atomic<bool> needs_restart_ = false;
  std::optional<port::Gateway> gateway_;
  std::vector<std::jthread> threads_;
};

}  // namespace ftnat::fleet

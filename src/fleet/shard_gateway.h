// A shard's gateway. It learns the primary from the nodes, and only the members' addresses from etcd.
#pragma once

#include "fleet/background_loop.h"
#include "fleet/store.h"
#include "io/tunnel/gateway.h"

namespace ftnat {

class ShardGateway {
 public:
  // Returns the gateway's network port for the shard's configuration.
  using CreatePort = std::function<std::unique_ptr<TrafficPort>(const Config&)>;

  // Polls etcd until the shard is placed, unless the copy on disk has it. Throws std::runtime_error if
  // SIGTERM or SIGINT arrives first.
  ShardGateway(const Fleet& local_fleet, const std::string& shard, const CreatePort& create_port);

  [[nodiscard]] const Gateway& get_gateway() const { return *gateway_; }

 private:
  [[nodiscard]] Config make_config() const;
  void follow_placement();

  const LocalSettings local_;
  const std::string shard_;
  const std::filesystem::path copy_path_;
  FleetStore store_;
  RetriedStep step_;
  DesiredState desired_;
  std::unique_ptr<TrafficPort> port_;
  std::optional<Gateway> gateway_;
  std::vector<std::jthread> threads_;
};

}  // namespace ftnat

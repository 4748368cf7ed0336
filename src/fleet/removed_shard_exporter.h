// Exports the due events of a removed shard, which has no primary to do so.
//
// The data directory of its member becomes exporting-<id>/, with the node's configuration in export.toml.
// Once every collector has read every event, or that file is deleted, the directory is retired. Each of the
// shard's machines does this, since none knows whether the others still can.
#pragma once

#include <future>

#include "audit/event_exporter.h"
#include "base/background_loop.h"
#include "fleet/address_ledger.h"

namespace ftnat::fleet {

// The member's node has stopped. `config` has its collectors, and config.path is the member's file.
void hand_over_exports(const config::Config& config, NodeIndex index, MemberId id);

// Serves every such directory of one machine, also those that an earlier agent has left.
class RemovedShardExporter {
 public:
  explicit RemovedShardExporter(std::filesystem::path agent_directory)
      : agent_directory_(std::move(agent_directory)) {}

  void run_step();

 private:
  struct Export {
    RetriedStep step;
    std::unique_ptr<audit::AuditStore> trail;
    std::unique_ptr<audit::ConnectionStore> connection_store;
    std::unique_ptr<audit::EventExporter> exporter;
  };

  // Returns whether `directory` has been retired.
  static bool advance_export(const std::filesystem::path& directory, Export& entry);

  const std::filesystem::path agent_directory_;
  std::map<std::filesystem::path, Export> exports_;
};

// Runs a RemovedShardExporter. The destructor does not wait for a disk that hangs.
class RemovedShardExportThread {
 public:
  explicit RemovedShardExportThread(const std::filesystem::path& agent_directory);
  ~RemovedShardExportThread();

 private:
  std::future<void> exit_result_;
  std::jthread thread_;
};

}  // namespace ftnat::fleet

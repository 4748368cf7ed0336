// `ftnat gateway` between the generator's ring and the nodes, for a run with datapath.port = "tunnel".
#pragma once

#include <mutex>

#include "base/child_process.h"
#include "config/config.h"
#include "port/ring/ring_file.h"

namespace ftnat::bench {

// A gateway copies each frame into a buffer of its own, so it needs more of those than a node, and two lanes.
port::RingLayout adapt_ring_layout(port::RingLayout layout);

// Any thread may call any method. The gateway logs to this process's standard error.
class GatewayProcess {
 public:
  explicit GatewayProcess(std::filesystem::path config_path) : config_path_(std::move(config_path)) {}
  // Stops the gateway cleanly, so that it logs its counters.
  ~GatewayProcess();

  void start_process();
  void kill_process();
  // Throws std::runtime_error if the gateway has ended by itself.
  void check_process();
  // The same, but starts a gateway that SIGKILL has ended again, as a service manager would. Returns whether
  // it did.
  bool restart_if_killed();

 private:
  const std::filesystem::path config_path_;
  std::mutex mutex_;
  std::optional<ChildProcess> process_;
};

}  // namespace ftnat::bench

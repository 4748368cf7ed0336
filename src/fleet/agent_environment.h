// Everything through which an agent reaches time, threads, processes and etcd. SystemAgentEnvironment has the
// real ones, and tests/fleet/simulated_fleet.h runs the agents of a fleet on one thread, in simulated time.
#pragma once

#include <functional>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "base/files.h"
#include "fleet/disk_task.h"
#include "fleet/etcd.h"
#include "fleet/fleet.h"

namespace ftnat::fleet {

// A member's `ftnat run`, and the admin socket that it serves for its agent. The destructor kills it.
class NodeProcess {
 public:
  virtual ~NodeProcess() = default;

  // These four are those of ChildProcess.
  [[nodiscard]] virtual pid_t get_pid() const = 0;
  virtual void send_signal(int signal_number) = 0;
  virtual std::optional<int> wait_for_exit(std::uint32_t timeout_ms) = 0;
  virtual void kill_and_detach(std::uint32_t timeout_ms) = 0;

  // Throws like admin::send_admin_request(). The lines before the reply's last one are discarded.
  virtual nlohmann::json send_request(const nlohmann::json& request, std::uint32_t timeout_ms) = 0;
  nlohmann::json send_request(const nlohmann::json& request) {
    return send_request(request, admin::kDefaultAdminTimeoutMs);
  }
  // Returns nothing if the node does not answer.
  virtual std::optional<metrics::NodeStatus> try_get_status() = 0;
};

// A step that is called repeatedly. The destructor waits for a running call.
class StepLoop {
 public:
  virtual ~StepLoop() = default;
  virtual void request_stop() = 0;
};

// Thread-safe.
class AgentEnvironment : public Clock {
 public:
  // `step` returns the milliseconds until its next call. It may block, which delays no other loop.
  virtual std::unique_ptr<StepLoop> start_loop(std::function<std::uint32_t()> step) = 0;
  virtual void sleep_until(MonotonicNs time_ns) = 0;
  virtual std::unique_ptr<Etcd> connect_to_etcd(const LocalSettings& local) = 0;
  // `options` are those of `ftnat run`. With an empty log_file, the node logs to this process's standard
  // error.
  virtual std::unique_ptr<NodeProcess> start_node(const FileDescriptor& log_file,
                                                  const std::vector<std::string>& options) = 0;
  // Throws std::runtime_error if the program fails or times out.
  virtual void run_hook(const std::vector<std::string>& command) = 0;
  virtual DiskTask create_disk_task() = 0;
  // Whether `host` resolves to an address of this machine. Throws std::runtime_error if it resolves to none.
  virtual bool is_own_host(const std::string& host) = 0;
};

class SystemAgentEnvironment : public AgentEnvironment {
 public:
  [[nodiscard]] MonotonicNs get_monotonic_ns() const override { return ftnat::get_monotonic_ns(); }
  [[nodiscard]] WallTimeMs get_wall_time_ms() const override { return ftnat::get_wall_time_ms(); }
  std::unique_ptr<StepLoop> start_loop(std::function<std::uint32_t()> step) override;
  void sleep_until(MonotonicNs time_ns) override;
  std::unique_ptr<Etcd> connect_to_etcd(const LocalSettings& local) override;
  std::unique_ptr<NodeProcess> start_node(const FileDescriptor& log_file,
                                          const std::vector<std::string>& options) override;
  void run_hook(const std::vector<std::string>& command) override;
  DiskTask create_disk_task() override { return DiskTask(); }
  bool is_own_host(const std::string& host) override;
};

}  // namespace ftnat::fleet

#include "fleet/agent_environment.h"

#include <fmt/format.h>

#include "base/background_loop.h"
#include "base/child_process.h"
#include "base/hash.h"
#include "base/socket.h"
#include "fleet/etcd_client.h"

namespace ftnat::fleet {
namespace {

constexpr std::uint32_t kHookTimeoutMs = 5000;

class ThreadLoop : public StepLoop {
 public:
  explicit ThreadLoop(std::function<std::uint32_t()> step)
      : thread_(start_background_loop(std::move(step))) {}
  void request_stop() override { thread_.request_stop(); }

 private:
  std::jthread thread_;
};

class ChildNodeProcess : public NodeProcess {
 public:
  ChildNodeProcess(const FileDescriptor& log_file, const std::vector<std::string>& options)
      : process_(log_file, make_command(options)) {}

  [[nodiscard]] pid_t get_pid() const override { return process_.get_pid(); }
  void send_signal(int signal_number) override { process_.send_signal(signal_number); }
  std::optional<int> wait_for_exit(std::uint32_t timeout_ms) override {
    return process_.wait_for_exit(timeout_ms);
  }
  void kill_and_detach(std::uint32_t timeout_ms) override { process_.kill_and_detach(timeout_ms); }
  nlohmann::json send_request(const nlohmann::json& request, std::uint32_t timeout_ms) override {
    return admin::send_admin_request(socket_path_, request, timeout_ms);
  }
  std::optional<metrics::NodeStatus> try_get_status() override {
    return admin::try_get_node_status(socket_path_);
  }

 private:
  [[nodiscard]] std::vector<std::string> make_command(const std::vector<std::string>& options) const {
    std::vector<std::string> command = {get_executable_path(), "run", "--agent-socket", socket_path_};
    command.insert(command.end(), options.begin(), options.end());
    return command;
  }

  const std::string socket_path_ =
      fmt::format("{}{:016x}", admin::kAgentSocketPrefix, generate_random_word());
  ChildProcess process_;
};

}  // namespace

std::unique_ptr<StepLoop> SystemAgentEnvironment::start_loop(std::function<std::uint32_t()> step) {
  return std::make_unique<ThreadLoop>(std::move(step));
}

void SystemAgentEnvironment::sleep_until(MonotonicNs time_ns) {
  std::this_thread::sleep_for(std::chrono::nanoseconds((time_ns - get_monotonic_ns()).get_value()));
}

std::unique_ptr<Etcd> SystemAgentEnvironment::connect_to_etcd(const LocalSettings& local) {
  return std::make_unique<EtcdClient>(local);
}

std::unique_ptr<NodeProcess> SystemAgentEnvironment::start_node(const FileDescriptor& log_file,
                                                                const std::vector<std::string>& options) {
  return std::make_unique<ChildNodeProcess>(log_file, options);
}

bool SystemAgentEnvironment::is_own_host(const std::string& host) {
  const std::optional<Endpoint> endpoint = resolve_endpoint({host});
  if (!endpoint) throw std::runtime_error(fmt::format("cannot resolve {}, this machine's new host", host));
  return is_own_address(endpoint->address);
}

void SystemAgentEnvironment::run_hook(const std::vector<std::string>& command) {
  ChildProcess process(command);
  const std::optional<int> exit_code = process.wait_for_exit(kHookTimeoutMs);
  if (!exit_code) {
    kill(-process.get_pid(), SIGKILL);  // A child of the hook could undo a later run.
    process.kill_and_detach(kHookTimeoutMs);
    throw std::runtime_error(fmt::format("killed after {} ms", kHookTimeoutMs));
  }
  if (*exit_code != 0) throw std::runtime_error(fmt::format("exit code {}", *exit_code));
}

}  // namespace ftnat::fleet

#include <fmt/format.h>

#include <list>

#include "admin/admin_client.h"
#include "base/child_process.h"
#include "base/errors.h"
#include "base/stop_signal.h"
#include "cli/command.h"
#include "config/config.h"
#include "peer/shared_key.h"
#include "port/ring/ring_network.h"

namespace ftnat::cli {
namespace {

constexpr std::uint32_t kPollIntervalMs = 100;
constexpr std::uint32_t kStopTimeoutMs = 120'000;

template <class... Arguments>
void print_progress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fmt::print("{}\n", fmt::format(format, std::forward<Arguments>(arguments)...));
  std::fflush(stdout);
}

class LocalGroup {
 public:
  explicit LocalGroup(const std::filesystem::path& config_path) : config_(config::load_config(config_path)) {
    if (!config_.replication.enabled) config_.nodes.resize(1);
    if (is_any_node_answering())
      throw InputError(fmt::format("a node of {} is already running", config_path.string()));
    if (!std::filesystem::exists(config_.replication.key_file))
      peer::create_shared_key_file(config_.replication.key_file);
    if (config_.datapath.port == config::PortKind::kRing) {
      ring_.emplace(config_.datapath.ring_file,
                    port::RingLayout{.queue_count = config_.datapath.worker_count},
                    config_.datapath.steering);
    }
    for (const config::NodeConfig& node : config_.nodes) {
      std::vector<std::string> arguments = {
          get_executable_path(), "run", "--config", config_.path, "--node", node.name, "--bootstrap"};
      processes_.push_back({node.name, std::make_unique<ChildProcess>(arguments, "", SIGTERM)});
      print_progress("Started node {} as process {}", node.name, processes_.back().child->get_pid());
    }
  }

  // A node that ends is not restarted. The group runs until a stop signal, or until no node is left.
  void supervise() {
    bool has_served = false;
    while (!wait_for_stop_signal(kPollIntervalMs)) {
      if (const auto exit_code = reap_processes(); exit_code && !has_served) {
        stop_processes();
        throw CLI::RuntimeError(std::max(*exit_code, 1));
      }
      if (processes_.empty() && !is_any_node_answering()) throw std::runtime_error("every node has ended");
      if (!has_served && is_ready()) {
        has_served = true;
        print_progress("The group is serving. Ctrl-C stops it. Try: ftnat status --config {}",
                       config_.path.string());
      }
    }
    if (!stop_processes()) throw std::runtime_error("a node did not stop cleanly");
  }

 private:
  struct NodeProcess {
    std::string name;
    std::unique_ptr<ChildProcess> child;
  };

  [[nodiscard]] bool is_any_node_answering() const {
    return std::ranges::any_of(config_.nodes, [](const config::NodeConfig& node) {
      return admin::try_get_node_status(node.admin_socket).has_value();
    });
  }

  [[nodiscard]] bool is_ready() const {
    return std::ranges::any_of(config_.nodes, [&](const config::NodeConfig& node) {
      const auto status = admin::try_get_node_status(node.admin_socket, kPollIntervalMs);
      return status && status->is_serving && (status->is_protected || !config_.replication.enabled);
    });
  }

  // Returns the exit code of a node that has ended since the last call.
  std::optional<int> reap_processes() {
    std::optional<int> last_exit_code;
    processes_.remove_if([&](const NodeProcess& process) {
      const std::optional<int> exit_code = process.child->wait_for_exit(0);
      if (!exit_code) return false;
      last_exit_code = exit_code;
      print_progress("Node {0} ended with exit code {1}. To restart it: ftnat run --config {2} --node {0}",
                     process.name, *exit_code, config_.path.string());
      return true;
    });
    return last_exit_code;
  }

  // Signals all nodes at once, so that none takes over. Returns whether all exited with 0.
  bool stop_processes() {
    for (const NodeProcess& process : processes_) process.child->send_signal(SIGTERM);
    return std::ranges::count_if(processes_, [](const NodeProcess& process) {
             return process.child->stop(kStopTimeoutMs) != 0;
           }) == 0;
  }

  config::Config config_;
  std::optional<port::RingNetwork> ring_;
  std::list<NodeProcess> processes_;
};

const CommandRegistration kUpCommand([](CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("up", "Run every node of a configuration on this host, each as a process");
  const CLI::Option* path = command->add_option("-c,--config", "The configuration file")->required();
  command->callback([path] {
    block_stop_signals();
    LocalGroup(path->as<std::string>()).supervise();
  });
});

}  // namespace
}  // namespace ftnat::cli

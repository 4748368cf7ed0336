// The hidden subcommands that `ftnat bench` starts.
#include "base/clock.h"
#include "bench/faults/impaired_disk.h"
#include "bench/faults/impaired_log.h"
#include "bench/faults/impaired_network.h"
#include "bench/faults/impaired_port.h"
#include "bench/group/local_group.h"
#include "bench/group/run_directory.h"
#include "cli/command.h"
#include "node/run_node.h"

namespace ftnat::cli {
namespace {

void run_impaired_node(const config::Config& config, NodeIndex node, bool is_bootstrap) {
  // Static: detached threads read it until the process ends.
  static const auto* const mapping =
      new auto(bench::map_fault_control(bench::get_fault_control_path(config, node)));
  bench::FaultControl& control = **mapping;
  std::signal(SIGXFSZ, SIG_IGN);
  injected_wall_offset_ms = &control.wall_clock_offset_ms;
  if (control.intercepts_disk) bench::intercept_disk_calls(control);
  bench::intercept_log(control);
  node::run_node(
      config, node,
      {.bootstrap = is_bootstrap,
       .wrap_network = [&](auto network) { return bench::impair_network(std::move(network), control); },
       .wrap_port =
           [&](auto port) {
             return bench::impair_port(std::move(port), config.datapath.worker_count, control);
           }});
}

void add_node_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(bench::kNodeCommand)->group("");
  const CLI::Option* config_path = command->add_option("--config")->required();
  const CLI::Option* name = command->add_option("--node")->required();
  const CLI::Option* bootstrap = command->add_flag("--bootstrap");
  command->callback([=] {
    const config::Config config = config::load_config(config_path->as<std::string>());
    run_impaired_node(config, config::find_node(config, name->as<std::string>()), bootstrap->count() > 0);
  });
}

void add_cleanup_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(bench::kCleanupCommand)->group("");
  const CLI::Option* parent_pid = command->add_option("PARENT_PID")->required();
  const auto paths = std::make_shared<std::vector<std::filesystem::path>>();
  command->add_option("PATH", *paths)->required();
  command->callback([=] { bench::remove_after_exit(parent_pid->as<pid_t>(), *paths); });
}

const CommandRegistration kNodeRegistration(add_node_command);
const CommandRegistration kCleanupRegistration(add_cleanup_command);

}  // namespace
}  // namespace ftnat::cli

// The processes that a run starts.
#include "bench/cli/commands.h"
#include "bench/faults/impaired_disk.h"
#include "bench/faults/impaired_log.h"
#include "bench/faults/impaired_network.h"
#include "bench/faults/impaired_port.h"
#include "bench/faults/offset_clock.h"
#include "bench/group/local_group.h"
#include "bench/group/run_directory.h"
#include "node/run_node.h"

namespace ftnat::bench {
namespace {

void run_impaired_node(const config::Config& config, NodeIndex node, bool is_bootstrap) {
  // Static: detached threads read it until the process ends.
  static const auto* const mapping = new auto(map_fault_control(get_fault_control_path(config, node)));
  FaultControl& control = **mapping;
  std::signal(SIGXFSZ, SIG_IGN);
  const OffsetClock clock(control.wall_clock_offset_ms);
  if (control.intercepts_disk) intercept_disk_calls(control);
  intercept_log(control);
  install_node_dpdk_port();
  node::run_node(config, node,
                 {.bootstrap = is_bootstrap,
                  .clock = &clock,
                  .wrap_network = [&](auto network) { return impair_network(std::move(network), control); },
                  .wrap_port =
                      [&](auto port) {
                        return impair_port(std::move(port), node, config.datapath.worker_count, control);
                      }});
  control.is_waiting_for_disconnection = config.datapath.port == config::PortKind::kDpdk;
  while (control.is_waiting_for_disconnection) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace

void define_node_command(CLI::App& command) {
  const CLI::Option* config_path = command.add_option("--config")->required();
  const CLI::Option* name = command.add_option("--node")->required();
  const CLI::Option* bootstrap = command.add_flag("--bootstrap");
  command.callback([=] {
    const config::Config config = config::load_config(config_path->as<std::string>());
    run_impaired_node(config, config::find_node(config, name->as<std::string>()), bootstrap->count() > 0);
  });
}

void define_cleanup_command(CLI::App& command) {
  const CLI::Option* parent_pid = command.add_option("PARENT_PID")->required();
  const auto paths = std::make_shared<std::vector<std::filesystem::path>>();
  command.add_option("PATH", *paths)->required();
  command.callback([=] { remove_after_exit(parent_pid->as<pid_t>(), *paths); });
}

}  // namespace ftnat::bench

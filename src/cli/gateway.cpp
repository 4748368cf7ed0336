
#include "base/logging.h"
#include "base/logging/service_logger.h"
#include "base/stop_signal.h"
#include "cli/command.h"
#include "gateway/gateway_options.h"
#include "gateway/gateway_service.h"
#include "node/port_factory.h"

namespace ftnat::cli {
namespace {

void run_gateway(const config::Config& config) {
  block_stop_signals();
  install_service_logger("gateway");
  const port::GatewayOptions options = gateway::load_gateway_options(config);
  const port::TrafficPort network = node::create_gateway_port(config);
  port::Gateway gateway(options, network);
  const std::vector<std::jthread> threads = gateway.start_threads(config.gateway.cpus);
  log_info("listening on UDP and TCP {}", to_string(get_listen_endpoint(options.tunnel.gateway)));
  gateway::log_counters_until_stopped(gateway);
}

const CommandRegistration kGatewayCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("gateway", "Connect a network to a group through the UDP tunnel");
  const CLI::Option* path = command->add_option("--config", "The group's configuration file")->required();
  command->callback([path] { run_gateway(config::load_config(path->as<std::string>())); });
});

}  // namespace
}  // namespace ftnat::cli

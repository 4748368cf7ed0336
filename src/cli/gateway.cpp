
#include "base/logging.h"
#include "base/logging/service_logger.h"
#include "base/stop_signal.h"
#include "cli/command.h"
#include "gateway/gateway_options.h"
#include "gateway/gateway_service.h"
#include "node/port_factory.h"

namespace ftnat::cli {
namespace {

void run_gateway(const config::Config& config, const std::string& address) {
  block_stop_signals();
  block_hangup_signal();
  install_service_logger("gateway");
  const NodeIndex gateway_index = gateway::find_gateway_index(config, address);
  const port::GatewayOptions options = gateway::load_gateway_options(config, gateway_index);
  const port::TrafficPort network = node::create_gateway_port(config, options);
  port::Gateway gateway(options, network);
  const std::vector<std::jthread> threads = gateway.start_threads(config.gateway.cpus);
  log_info("listening on UDP and TCP {}", to_string(get_listen_endpoint(options.get_address())));
  gateway::log_counters_until_stopped(gateway);
}

const CommandRegistration kGatewayCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("gateway", "Connect a network to a group through the UDP tunnel");
  const CLI::Option* path = command->add_option("--config", "The group's configuration file")->required();
  const CLI::Option* address =
      command->add_option("--address", "This gateway's element of tunnel.gateway, if there are several");
  command->callback([path, address] {
    run_gateway(config::load_config(path->as<std::string>()), address->as<std::string>());
  });
});

}  // namespace
}  // namespace ftnat::cli

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "base/stop_signal.h"
#include "cli/command.h"
#include "io/ring/ring_port.h"
#include "io/xdp/xdp_port.h"
#include "node/gateway_options.h"
#include "telemetry/rate_limited_sink.h"

namespace ftnat {
namespace {

constexpr std::uint32_t kCounterIntervalMs = 60'000;

void log_counters(const Gateway& gateway) {
  std::string text;
  for (const auto& [name, value] : gateway.get_counters()) text += fmt::format(" {}={}", name, value);
  spdlog::info("counters:{}", text);
}

void run_gateway(const Config& config) {
  if (config.datapath.port != PortKind::kTunnel) {
    throw InputError(fmt::format(R"({}: a gateway needs datapath.port = "tunnel")", config.path.string()));
  }
  block_stop_signals();
  install_rate_limited_logger("gateway");
  const GatewayOptions options = load_gateway_options(config);
  const DatapathConfig& datapath = config.datapath;
  const std::unique_ptr<TrafficPort> network =
      config.gateway.port == PortKind::kXdp ? open_xdp_port(datapath.xdp, config.nat, datapath.worker_count)
                                            : create_ring_port(datapath.ring_file, datapath.worker_count);
  Gateway gateway(options, *network);
  const std::vector<std::jthread> threads = gateway.start_threads(config.gateway.cpus);
  spdlog::info("listening on UDP {}", to_string(get_listen_endpoint(options.tunnel.gateway)));
  while (!wait_for_stop_signal(kCounterIntervalMs)) log_counters(gateway);
  log_counters(gateway);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("gateway", "Connect a network to a group through the UDP tunnel");
  const CLI::Option* path = command->add_option("--config", "The group's configuration file")->required();
  command->callback([path] { run_gateway(load_config(path->as<std::string>())); });
});

}  // namespace
}  // namespace ftnat

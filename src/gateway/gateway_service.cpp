#include "gateway/gateway_service.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "base/stop_signal.h"
#include "port/ring/ring_port.h"
#include "port/xdp/xdp_port.h"

namespace ftnat::gateway {

port::TrafficPort create_gateway_port(const config::Config& config) {
  const config::DatapathConfig& datapath = config.datapath;
  if (datapath.port != config::PortKind::kTunnel) {
    throw InputError(fmt::format(R"({}: a gateway needs datapath.port = "tunnel")", config.path.string()));
  }
  if (config.gateway.port != config::PortKind::kXdp)
    return port::create_ring_port(datapath.ring_file, datapath.worker_count);
  port::XdpSettings settings = datapath.xdp;
  settings.requires_switch_filter = false;  // The gateway is the fence.
  return port::open_xdp_port(settings, config.nat, datapath.worker_count);
}

void log_counters_until_stopped(const port::Gateway& gateway) {
  constexpr std::uint32_t kCounterIntervalMs = 60'000;
  for (bool is_stopped = false; !is_stopped;) {
    is_stopped = wait_for_stop_signal(kCounterIntervalMs);
    std::string text;
    for (const auto& [name, value] : gateway.get_counters()) text += fmt::format(" {}={}", name, value);
    spdlog::info("counters:{}", text);
  }
}

}  // namespace ftnat::gateway

#include "node/port_factory.h"

#include <fmt/format.h>

#include "attach/segment/segment_attachment.h"
#include "base/errors.h"
#include "gateway/gateway_options.h"
#include "node/task_thread.h"
#include "port/ring/ring_port.h"
#include "port/tunnel/tunnel_port.h"
#include "port/xdp/xdp_queue_set.h"

namespace ftnat::node {
namespace {

struct SegmentPort {
  SegmentPort(const std::array<port::Interface, 2>& interfaces, const port::XdpSettings& settings,
              std::span<const Ipv4Prefix> pool, std::uint32_t worker_count, NodeIndex self)
      : attachment(interfaces, settings, pool, self, kSystemClock),
        queues(port::open_xdp_queues(
            interfaces, {&attachment.get_segment(Side::kInside), &attachment.get_segment(Side::kOutside)},
            settings, worker_count)) {
    for (const Side side : {Side::kInside, Side::kOutside})
      threads.push_back(start_task_thread(attachment.get_segment(side), "arp"));
    attachment.wait_for_fence_epoch();
  }

  attach::SegmentAttachment attachment;
  std::unique_ptr<port::QueueSet> queues;
  std::vector<std::jthread> threads;
};

}  // namespace

port::TrafficPort create_traffic_port(const config::Config& config, NodeIndex self) {
  const config::DatapathConfig& datapath = config.datapath;
  if (datapath.port == config::PortKind::kRing)
    return port::create_ring_port(datapath.ring_file, datapath.worker_count, self);
  if (datapath.port == config::PortKind::kTunnel)
    return port::create_tunnel_port(gateway::load_tunnel_options(config), self);
  port::XdpSettings settings = datapath.xdp;
  for (std::size_t side = 0; side < settings.segments.size(); ++side) {
    const std::string& interface = config.nodes[self].interfaces[side];
    if (!interface.empty()) settings.segments[side].interface = interface;
  }
  return open_xdp_port(settings, config.nat, datapath.worker_count, self);
}

port::TrafficPort create_gateway_port(const config::Config& config, NodeIndex gateway_index) {
  const config::DatapathConfig& datapath = config.datapath;
  if (datapath.port != config::PortKind::kTunnel) {
    throw InputError(fmt::format(R"({}: a gateway needs datapath.port = "tunnel")", config.path.string()));
  }
  if (config.gateway.port != config::PortKind::kXdp)
    return port::create_ring_port(datapath.ring_file, datapath.worker_count, gateway_index);
  port::XdpSettings settings = datapath.xdp;
  settings.requires_switch_filter = false;  // The gateway is the fence.
  return open_xdp_port(settings, config.nat, datapath.worker_count, gateway_index);
}

port::TrafficPort open_xdp_port(const port::XdpSettings& settings, const nat::NatSettings& nat,
                                std::uint32_t worker_count, NodeIndex self) {
  const std::array interfaces = {
      port::inspect_interface(settings.segments[0].interface, settings, worker_count, nat.inside_mtu),
      port::inspect_interface(settings.segments[1].interface, settings, worker_count, nat.outside_mtu)};
  const auto parts =
      std::make_shared<SegmentPort>(interfaces, settings, nat.external_prefixes, worker_count, self);
  return {.queues = {parts, parts->queues.get()}, .steering = {parts, &parts->attachment}};
}

}  // namespace ftnat::node

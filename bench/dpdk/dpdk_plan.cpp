#include "bench/dpdk/dpdk_plan.h"

#include <fmt/format.h>

#include <bit>

#include "base/errors.h"

namespace ftnat::bench {

std::string get_socket_path(const config::Config& config, NodeIndex node) {
  return config.datapath.ring_file.parent_path() / (config.nodes[node].name + ".sock");
}

void configure_dpdk_port(config::Config& config, DpdkDeviceKind kind, const port::RingLayout& layout) {
  constexpr std::uint32_t kMaxVirtioQueueCount = 7;  // Beside the control queue.
  // A node's receive rings cycle through their buffers, which should fit into the CPUs' caches.
  constexpr std::uint32_t kRingBufferCount = 16'384;
  const std::uint32_t queue_count = layout.queue_count * layout.link_count;
  const std::uint32_t max_count =
      kind == DpdkDeviceKind::kMemif ? port::kMaxDpdkQueueCount : kMaxVirtioQueueCount;
  if (queue_count > max_count) {
    throw InputError(
        fmt::format("{} workers and {} generator threads need {} queues, and this --dpdk-device has {}; "
                    "lower --workers or --generator-threads",
                    layout.queue_count, layout.link_count, queue_count, max_count));
  }
  config.datapath.port = config::PortKind::kDpdk;
  config.datapath.dpdk = {
      .control = port::DpdkControl::kHeartbeat,
      .sides = {{{"", kSideVlanIds[0], kNextHopMacs[0]}, {"", kSideVlanIds[1], kNextHopMacs[1]}}},
      .queue_count = queue_count,
      .ring_size =
          static_cast<std::uint16_t>(std::clamp(std::bit_floor(kRingBufferCount / queue_count), 128U, 1024U)),
      .buffer_count = std::max(layout.buffer_count / layout.queue_count, 8192U),
      .uses_huge_pages = kind == DpdkDeviceKind::kMemif};
  name_dpdk_devices(config, kind);
}

void name_dpdk_devices(config::Config& config, DpdkDeviceKind kind) {
  const port::DpdkSettings& settings = config.datapath.dpdk;
  for (NodeIndex node = 0; node < config.nodes.size(); ++node) {
    const std::string path = get_socket_path(config, node);
    const std::string device =
        kind == DpdkDeviceKind::kMemif
            ? fmt::format("net_memif0,socket={},socket-abstract=no,zero-copy=yes,rsize={}", path,
                          std::countr_zero(settings.ring_size))
            : fmt::format("net_virtio_user0,path={},queues={},queue_size={},packed_vq=1,in_order=1", path,
                          settings.queue_count + 1, settings.ring_size);
    config.nodes[node].devices.fill(fmt::format("{},mac={:02x}", device, fmt::join(kNodeMac, ":")));
  }
}

}  // namespace ftnat::bench

#include "bench/dpdk/dpdk_switch.h"

#include <sys/resource.h>

#include "base/background_loop.h"
#include "base/clock.h"
#include "bench/dpdk/memif_server.h"
#include "bench/dpdk/switch_link.h"
#include "bench/dpdk/vhost_device.h"
#include "config/dpdk_config.h"
#include "dpdk/device_set.h"

namespace ftnat::bench {
namespace {

void check_run_huge_pages(const config::Config& config) try {
  constexpr std::size_t kPageBytes = 2 << 20;  // Each process rounds up.
  const std::size_t node_bytes =
      dpdk::estimate_port_bytes(config::get_node_dpdk_settings(config, 0), config.datapath.worker_count);
  dpdk::check_huge_pages(config.nodes.size() * (node_bytes + kPageBytes));
} catch (const std::runtime_error& error) {
  throw InputError(error.what());
}

// Each ring has an event descriptor.
void raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

}  // namespace

DpdkSwitch::DpdkSwitch(const config::Config& config, DpdkDeviceKind kind, const port::RingLayout& layout)
    : queue_count_(layout.queue_count), state_(std::make_unique<SwitchState>(layout)) {
  const port::DpdkSettings& settings = config.datapath.dpdk;
  if (settings.queue_count != layout.queue_count * layout.link_count ||
      settings.control != port::DpdkControl::kHeartbeat)
    throw InputError("--port dpdk sets datapath.dpdk.queue_count and datapath.dpdk.control itself");
  if (settings.uses_huge_pages) check_run_huge_pages(config);
  raise_descriptor_limit();
  if (kind == DpdkDeviceKind::kVhost) state_->devices = create_vhost_devices(config, layout.link_count + 1);
  for (NodeIndex node = 0; kind == DpdkDeviceKind::kMemif && node < config.nodes.size(); ++node) {
    state_->devices.push_back(std::make_unique<MemifServer>(get_socket_path(config, node),
                                                            settings.queue_count + 1, state_->device_locks));
  }
  for (std::size_t link = 0; link < layout.link_count; ++link)
    links_.push_back(std::make_unique<SwitchLink>(*state_, layout, link, config.datapath.steering));
  answer_thread_ =
      start_background_loop(/*interval_ms=*/5, [this] { state_->answer_heartbeats(get_monotonic_ns()); });
}

DpdkSwitch::~DpdkSwitch() = default;

void DpdkSwitch::connect_node(NodeIndex node) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + 60 * kSecondNs;
  while (state_->devices[node]->is_link_up()) {
    if (get_monotonic_ns() > deadline_ns)
      throw std::runtime_error("the DPDK device of a node that has ended is still up after 60 s");
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  state_->is_connected[node] = true;
}

void DpdkSwitch::disconnect_node(NodeIndex node) {
  state_->is_connected[node] = false;
  state_->device_locks.wait_for_calls();
}

std::optional<port::ReceivedHeartbeat> DpdkSwitch::get_last_heartbeat(NodeIndex node) const {
  const port::ReceivedHeartbeat heartbeat = state_->heartbeats[node].load();
  return heartbeat.arrival_ns == 0 ? std::nullopt : std::optional(heartbeat);
}

Epoch DpdkSwitch::get_fence_epoch() const { return state_->highest_epoch.load(); }

std::uint64_t DpdkSwitch::get_fenced_frame_count() const { return state_->fenced_frame_count; }

void install_node_dpdk_port() { dpdk::install_dpdk_port(); }

}  // namespace ftnat::bench

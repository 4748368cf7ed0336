#include "bench/dpdk/dpdk_switch.h"

#include <sys/resource.h>

#include "base/background_loop.h"
#include "base/clock.h"
#include "bench/dpdk/switch_link.h"
#include "config/dpdk_config.h"
#include "dpdk/device_set.h"

namespace ftnat::bench {
namespace {

dpdk::PoolShape plan_control_pool(const port::RingLayout& layout) {
  return {
      .buffer_count = 1024, .thread_count = layout.link_count + 1, .frame_bytes = port::kNetworkBufferBytes};
}

std::size_t estimate_switch_bytes(const config::Config& config, const port::RingLayout& layout) {
  const bool uses_huge_pages = config.datapath.dpdk.uses_huge_pages;
  return dpdk::estimate_driver_bytes(config.datapath.dpdk.queue_count) +
         plan_control_pool(layout).estimate_bytes(uses_huge_pages) +
         layout.link_count * (SwitchLink::plan_transmit_pool(layout).estimate_bytes(uses_huge_pages) +
                              SwitchLink::plan_receive_pool(layout).estimate_bytes(uses_huge_pages));
}

void check_run_huge_pages(const config::Config& config, std::size_t switch_bytes) try {
  constexpr std::size_t kPageBytes = 2 << 20;  // Each process rounds up.
  const std::size_t node_bytes =
      dpdk::estimate_port_bytes(config::get_node_dpdk_settings(config, 0), config.datapath.worker_count);
  dpdk::check_huge_pages(switch_bytes + kPageBytes + config.nodes.size() * (node_bytes + kPageBytes));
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
    : queue_count_(layout.queue_count), state_(std::make_unique<SwitchState>()) {
  const port::DpdkSettings& settings = config.datapath.dpdk;
  if (settings.queue_count != layout.queue_count * layout.link_count ||
      settings.control != port::DpdkControl::kHeartbeat)
    throw InputError("--port dpdk sets datapath.dpdk.queue_count and datapath.dpdk.control itself");
  dpdk::EalOptions options{.uses_huge_pages = settings.uses_huge_pages,
                           .memory_bytes = estimate_switch_bytes(config, layout),
                           .cpu = sched_getcpu()};
  if (settings.uses_huge_pages) check_run_huge_pages(config, options.memory_bytes);
  for (NodeIndex node = 0; node < config.nodes.size(); ++node)
    options.devices.push_back(format_switch_device(config, kind, node));
  raise_descriptor_limit();
  dpdk::start_eal(options);

  dpdk::DeviceShape shape{.traffic_queue_count = static_cast<std::uint16_t>(settings.queue_count),
                          .ring_size = settings.ring_size,
                          .mtu = settings.mtu};
  for (std::size_t link = 0; link < layout.link_count; ++link)
    shape.pools.insert(shape.pools.end(), layout.queue_count,
                       dpdk::create_pool(SwitchLink::plan_receive_pool(layout)));
  state_->control_queue_index = shape.traffic_queue_count;
  state_->control_pool = shape.pools.emplace_back(dpdk::create_pool(plan_control_pool(layout)));
  for (const std::string& device : options.devices) state_->devices.emplace_back(device, shape);
  for (std::size_t link = 0; link <= layout.link_count; ++link) state_->device_locks.emplace_back();
  for (std::size_t link = 0; link < layout.link_count; ++link)
    links_.push_back(std::make_unique<SwitchLink>(*state_, layout, link, config.datapath.steering));
  answer_thread_ = start_background_loop(/*interval_ms=*/5, [this] { state_->answer_heartbeats(); });
}

DpdkSwitch::~DpdkSwitch() = default;

void DpdkSwitch::connect_node(NodeIndex node) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + 60 * kSecondNs;
  while (state_->devices[node].is_link_up()) {
    if (get_monotonic_ns() > deadline_ns)
      throw std::runtime_error("the DPDK device of a node that has ended is still up after 60 s");
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  state_->is_connected[node] = true;
}

void DpdkSwitch::disconnect_node(NodeIndex node) {
  state_->is_connected[node] = false;
  for (SpinLock& lock : state_->device_locks) const std::scoped_lock barrier(lock);
}

std::optional<port::ReceivedHeartbeat> DpdkSwitch::get_last_heartbeat(NodeIndex node) const {
  const port::ReceivedHeartbeat heartbeat = state_->heartbeats[node].load();
  return heartbeat.arrival_ns == 0 ? std::nullopt : std::optional(heartbeat);
}

Epoch DpdkSwitch::get_fence_epoch() const { return state_->highest_epoch.load(); }

std::uint64_t DpdkSwitch::get_fenced_frame_count() const { return state_->fenced_frame_count; }

void install_node_dpdk_port() { dpdk::install_dpdk_port(); }

}  // namespace ftnat::bench

#include "dpdk/device_set.h"

#include <filesystem>

#include "base/errors.h"
#include "base/logging.h"
#include "base/program_pages.h"
#include "dpdk/control_flows.h"
#include "dpdk/control_queue.h"
#include "dpdk/worker_queue.h"

namespace ftnat::dpdk {
namespace {

std::uint32_t count_traffic_queues(const port::DpdkSettings& settings, std::uint32_t worker_count) {
  return settings.queue_count != 0 ? settings.queue_count : worker_count;
}

std::uint32_t count_queues(const port::DpdkSettings& settings, std::uint32_t worker_count) {
  return count_traffic_queues(settings, worker_count) +
         (settings.control == port::DpdkControl::kNone ? 0 : 1);
}

// The driver checks the value.
std::size_t read_device_number(const std::string& device, const std::string& key, std::size_t default_value) {
  const std::string text = port::find_device_argument(device, key);
  return text.empty() ? default_value : std::strtoul(text.c_str(), nullptr, 10);
}

// The buffers that a device can have in one ring. memif takes the ring's size only from its arguments.
std::size_t count_ring_buffers(const port::DpdkSettings& settings, const std::string& device) {
  constexpr std::size_t kDefaultMemifShift = 10;
  constexpr std::size_t kMaxMemifShift = 14;
  if (!port::is_zero_copy_memif(device)) return settings.ring_size;
  return std::size_t{1} << std::min(read_device_number(device, "rsize", kDefaultMemifShift), kMaxMemifShift);
}

// With a pool for each queue, a buffer returns to the ring that it came from. So the peer's thread on a
// virtual device finds it in its own cache. But control frames among the traffic need rings that never lack a
// buffer, and so with TAP interfaces a worker's queues share one. Queue q has pool q modulo the result.
std::uint32_t count_pools(const port::DpdkSettings& settings, std::uint32_t worker_count) {
  return settings.control == port::DpdkControl::kTap ? worker_count
                                                     : count_traffic_queues(settings, worker_count);
}

// The numbers below `end` that leave `remainder` when divided by `divisor`.
std::size_t count_congruent(std::size_t end, std::size_t remainder, std::size_t divisor) {
  return (end - remainder - 1) / divisor + 1;
}

PoolShape plan_pool(const port::DpdkSettings& settings, std::uint32_t worker_count,
                    std::uint32_t pool_index) {
  // Some NICs count their buffers in units of 1,024 bytes.
  constexpr std::size_t kFrameAlignmentBytes = 1024;
  constexpr std::size_t kMaxFrameBytes = 32'768;
  const std::size_t pool_count = count_pools(settings, worker_count);
  const std::size_t queue_count =
      count_congruent(count_queues(settings, worker_count), pool_index, pool_count);
  const std::size_t worker_pool_count = count_congruent(pool_count, pool_index % worker_count, worker_count);
  const bool is_tap = settings.control == port::DpdkControl::kTap;
  PoolShape shape{
      .buffer_count =
          (settings.buffer_count - 1) / worker_pool_count + 1 + (is_tap ? Receiver::kMaxDeferredCount : 0),
      .thread_count = 1 + (is_tap || pool_index == 0 ? settings.list_devices().size() : 0),
      .frame_bytes = settings.mtu + port::kMaxEthernetHeaderBytes + port::kVlanTagBytes + RTE_ETHER_CRC_LEN};
  for (const std::string& device : settings.list_devices()) {
    // Each queue has two rings, and a driver's burst outside of each.
    shape.buffer_count += queue_count * 2 * (count_ring_buffers(settings, device) + Receiver::kRingBurstSize);
    // af_packet copies a frame of up to this size without checking the buffer's.
    shape.frame_bytes =
        std::max(shape.frame_bytes, std::min(read_device_number(device, "framesz", 0), kMaxFrameBytes));
  }
  shape.frame_bytes = RTE_ALIGN_CEIL(std::max<std::size_t>(shape.frame_bytes, RTE_MBUF_DEFAULT_DATAROOM),
                                     kFrameAlignmentBytes);
  return shape;
}

// The handshake follows the device's start. Once it has ended, a link that is down means that the peer has
// gone.
void wait_for_memif_peer(const EthernetDevice& device) {
  constexpr int kTimeoutMs = 30'000;
  for (int elapsed_ms = 0; !device.is_link_up(); ++elapsed_ms) {
    if (elapsed_ms == kTimeoutMs) {
      throw std::runtime_error(
          fmt::format("the peer of device {} has not accepted it within {} ms; check its id, and that the "
                      "peer has as many queues",
                      device.get_name(), kTimeoutMs));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

// Its link is down only once its peer has gone, and it connects only when it starts.
bool is_one_time_client(const std::string& device) {
  std::error_code error;
  return port::is_memif_client(device) ||
         (device.starts_with("net_virtio_user") && port::find_device_argument(device, "server") != "1" &&
          std::filesystem::is_socket(port::find_device_argument(device, "path"), error));
}

port::DpdkDevices& open_device_set(const port::DpdkSettings& settings, std::uint32_t worker_count, int cpu) {
  // Never destroyed, since DPDK's own threads run until the process ends.
  static DeviceSet* const devices = [&] {
    const std::size_t memory_bytes = estimate_port_bytes(settings, worker_count);
    if (memory_bytes > UINT32_MAX && std::ranges::any_of(settings.list_devices(), port::is_zero_copy_memif)) {
      throw InputError(
          fmt::format("the buffers need {} MiB, and a zero-copy memif device can address 4096; lower "
                      "datapath.dpdk.buffer_count",
                      memory_bytes >> 20));
    }
    start_eal({settings.list_devices(), settings.uses_huge_pages, memory_bytes, cpu, settings.eal_arguments});
    lock_program_pages();  // DPDK has loaded its drivers.
    return new DeviceSet(settings, worker_count);
  }();
  return *devices;
}

}  // namespace

void install_dpdk_port() { port::open_dpdk_devices = open_device_set; }

std::size_t estimate_port_bytes(const port::DpdkSettings& settings, std::uint32_t worker_count) {
  std::size_t size_bytes =
      estimate_driver_bytes(settings.list_devices().size() * count_queues(settings, worker_count));
  for (std::uint32_t index = 0; index < count_pools(settings, worker_count); ++index)
    size_bytes += plan_pool(settings, worker_count, index).estimate_bytes(settings.uses_huge_pages);
  return size_bytes;
}

DeviceSet::DeviceSet(const port::DpdkSettings& settings, std::uint32_t worker_count)
    : settings_(settings),
      worker_count_(worker_count),
      traffic_queue_count_(count_traffic_queues(settings, worker_count)) {
  for (std::uint32_t index = 0; index < count_pools(settings, worker_count); ++index)
    pools_.push_back(create_pool(plan_pool(settings, worker_count, index)));
  DeviceShape shape{
      .traffic_queue_count = traffic_queue_count_, .ring_size = settings.ring_size, .mtu = settings.mtu};
  for (std::uint32_t queue = 0; queue < count_queues(settings, worker_count); ++queue)
    shape.pools.push_back(pools_[queue % pools_.size()]);
  for (const std::string& device : settings.list_devices()) {
    devices_.emplace_back(device, shape);
    if (port::is_memif_client(device)) wait_for_memif_peer(devices_.back());
    if (is_one_time_client(device)) one_time_clients_.push_back(&devices_.back());
    log_info("started DPDK device {} with {} queues", devices_.back().get_name(), shape.pools.size());
  }
}

bool DeviceSet::separate_control_frames(const EthernetDevice& device,
                                        const SteeringConstants& constants) const {
  if (settings_.control == port::DpdkControl::kNone) return true;
  const std::string refusal = device.is_control_queue_hashed()
                                  ? "its receive hash cannot leave out a queue"
                                  : install_control_flows(device.get_queue(traffic_queue_count_), constants);
  // A switch that answers heartbeats on a virtual device chooses the queue itself.
  if (refusal.empty() ||
      (settings_.control == port::DpdkControl::kHeartbeat && !device.is_control_queue_hashed()))
    return true;
  log_info("device {} cannot steer control frames to a queue ({}), so the workers separate them",
           device.get_name(), refusal);
  return false;
}

std::vector<ReceiveRing> DeviceSet::list_receive_rings(std::size_t worker_index,
                                                       const std::deque<DeviceInput>& inputs) const {
  std::vector<ReceiveRing> rings;
  for (std::size_t index = 0; index < devices_.size(); ++index) {
    const auto device_index = static_cast<std::uint8_t>(index);
    for (std::size_t queue = worker_index; queue < traffic_queue_count_; queue += worker_count_)
      rings.push_back(
          {devices_[index].get_queue(queue), device_index, static_cast<std::uint8_t>(queue / worker_count_)});
    if (inputs[index].has_traffic_in_control_queue && worker_index == get_control_worker())
      rings.push_back({devices_[index].get_queue(traffic_queue_count_), device_index, 0});
  }
  return rings;
}

port::DpdkQueues DeviceSet::create_queues(std::span<const SteeringConstants> constants,
                                          bool erases_late_frames) {
  FTNAT_ASSERT(constants.size() == devices_.size());
  const bool has_control = settings_.control != port::DpdkControl::kNone;
  const auto inputs = std::make_shared<std::deque<DeviceInput>>(devices_.size());
  for (std::size_t index = 0; index < devices_.size(); ++index) {
    DeviceInput& input = (*inputs)[index];
    input.constants = constants[index];
    input.has_control_thread = has_control;
    input.has_traffic_in_control_queue = !separate_control_frames(devices_[index], constants[index]);
    // No flow rule is as exact as classify_frame(), and a driver may match less than a rule that it accepts.
    input.has_control_frames_in_traffic =
        input.has_traffic_in_control_queue || settings_.control == port::DpdkControl::kTap;
  }
  devices_.front().accept_mac(std::bit_cast<port::MacAddress>(constants.front().macs[0]));
  devices_.back().accept_mac(std::bit_cast<port::MacAddress>(constants.back().macs[1]));
  if (const std::uint8_t group_id = constants.back().virtual_mac_group_id)
    devices_.back().accept_virtual_macs(group_id);

  port::DpdkQueues queues;
  std::vector<std::shared_ptr<Receiver>> receivers;
  for (std::size_t worker = 0; worker < worker_count_; ++worker) {
    receivers.push_back(std::make_shared<Receiver>(list_receive_rings(worker, *inputs), inputs));
    WorkerQueueOptions options{.worker_index = worker,
                               .receiver = receivers.back(),
                               .buffer_count = settings_.buffer_count,
                               .vlan_tags = {constants.front().side_tags[0], constants.back().side_tags[1]},
                               .erases_late_frames = erases_late_frames};
    for (std::size_t index = worker; index < pools_.size(); index += worker_count_)
      options.pools.push_back(pools_[index]);
    for (const EthernetDevice& device : devices_) {
      std::vector<QueueAddress>& rings = options.transmit_rings.emplace_back();
      for (std::size_t queue = worker; queue < traffic_queue_count_; queue += worker_count_)
        rings.push_back(device.get_queue(queue));
      if (worker == 0) options.counted_devices.push_back(&device);
    }
    queues.workers.push_back(std::make_unique<WorkerQueue>(std::move(options)));
  }
  for (std::size_t index = 0; has_control && index < devices_.size(); ++index) {
    queues.controls.push_back(std::make_unique<DeviceControlQueue>(
        devices_[index], index, devices_[index].get_queue(traffic_queue_count_),
        pools_[traffic_queue_count_ % pools_.size()], inputs, receivers));
  }
  return queues;
}

void DeviceSet::check_connections() {
  for (const EthernetDevice* device : one_time_clients_) {
    if (!device->is_link_up())
      throw std::runtime_error(fmt::format("the peer of device {} has disconnected; a restart connects again",
                                           device->get_name()));
  }
}

}  // namespace ftnat::dpdk

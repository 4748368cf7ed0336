#include "node/dpdk_port.h"

#include <deque>

#include "attach/direct/direct_attachment.h"
#include "base/errors.h"
#include "base/logging.h"
#include "node/task_thread.h"
#include "port/dpdk/tap_bridge.h"
#include "port/ethernet/ethernet_queue.h"

namespace ftnat::node {
namespace {

port::DpdkDevices& open_devices(const config::DatapathConfig& datapath, int cpu) {
  if (port::open_dpdk_devices == nullptr)
    throw InputError(R"(this program cannot run a node with datapath.port = "dpdk")");
  return port::open_dpdk_devices(datapath.dpdk, datapath.worker_count, cpu);
}

// One for each DPDK device, in their order.
std::vector<FileDescriptor> open_taps(const config::DatapathConfig& datapath) {
  std::vector<std::string> names;
  for (const port::SegmentSettings& segment : datapath.xdp.segments) {
    const port::Interface interface = port::read_interface(segment.interface);
    if (!interface.bond_name.empty())
      throw InputError(fmt::format(R"(interface {} is on a bond, and port = "dpdk" needs a TAP interface)",
                                   interface.name));
    if (interface.mtu > datapath.dpdk.mtu) {
      throw InputError(fmt::format(
          "interface {0} has MTU {1}, above datapath.dpdk.mtu; raise that, or run `ip link set {0} mtu {2}`",
          interface.name, interface.mtu, datapath.dpdk.mtu));
    }
    if (names.empty() || names[0] != interface.devices[0].name) names.push_back(interface.devices[0].name);
  }
  if (const std::vector<std::string> devices = datapath.dpdk.list_devices(); devices.size() != names.size()) {
    throw InputError(
        fmt::format("expected one TAP interface for each DPDK device, found {} for {}; two sides on one "
                    "device are VLAN interfaces of one TAP interface",
                    fmt::join(names, " and "), fmt::join(devices, " and ")));
  }
  std::vector<FileDescriptor> taps;
  std::ranges::transform(names, std::back_inserter(taps), port::open_tap);
  return taps;
}

class DpdkSource final : public FrameSource {
 public:
  DpdkSource(const config::DatapathConfig& datapath, int cpu)
      : has_token_fence_(datapath.xdp.attachment == port::AttachmentKind::kSegment &&
                         datapath.xdp.requires_switch_filter),
        taps_(open_taps(datapath)),
        devices_(open_devices(datapath, cpu)) {}

  [[nodiscard]] std::uint32_t count_interface_queues() const override { return 1; }

  void start(const port::XdpDevices& taps) override {
    std::vector<SteeringConstants> constants;
    for (const port::XdpDevice& tap : taps.get_devices()) constants.push_back(tap.constants);
    queues_ = devices_.create_queues(constants, /*erases_late_frames=*/!has_token_fence_);
    for (std::size_t index = 0; index < taps_.size(); ++index) {
      threads_.push_back(
          start_task_thread(bridges_.emplace_back(taps_[index], *queues_.controls[index]), "tap"));
      log_info("attached to the TAP interface {}", taps.get_devices()[index].name);
    }
  }
  std::unique_ptr<port::DeviceQueue> create_queue(const port::XdpDevices& /*taps*/,
                                                  std::uint32_t worker_index) override {
    return std::move(queues_.workers[worker_index]);
  }
  void check_connections() override { devices_.check_connections(); }

 private:
  const bool has_token_fence_;
  const std::vector<FileDescriptor> taps_;
  port::DpdkDevices& devices_;
  port::DpdkQueues queues_;
  std::deque<port::TapBridge> bridges_;
  std::vector<std::jthread> threads_;
};

std::vector<SteeringConstants> make_direct_constants(const port::DpdkSettings& settings,
                                                     const port::DpdkDevices& devices) {
  std::vector<SteeringConstants> constants(settings.list_devices().size(),
                                           {.side_tags = {kAbsentSideTag, kAbsentSideTag}});
  for (std::size_t side = 0; side < settings.sides.size(); ++side) {
    const std::size_t device_index = side % constants.size();
    const std::uint16_t vlan_id = settings.sides[side].vlan_id;
    constants[device_index].side_tags[side] =
        vlan_id == 0 ? 0 : port::make_vlan_tag(port::kEtherTypeVlan, vlan_id);
    std::ranges::copy(devices.get_mac(device_index), constants[device_index].macs[side]);
  }
  return constants;
}

class DirectPort final : public port::QueueSet {
 public:
  DirectPort(const port::DpdkSettings& settings, port::DpdkDevices& devices, NodeIndex self)
      : device_queues_(
            devices.create_queues(make_direct_constants(settings, devices),
                                  /*erases_late_frames=*/settings.control == port::DpdkControl::kNone)),
        attachment_(settings, {devices.get_mac(0), devices.get_mac(settings.list_devices().size() - 1)},
                    device_queues_.controls, self) {
    for (std::unique_ptr<port::DeviceQueue>& queue : device_queues_.workers)
      queues_.emplace_back(std::move(queue), attachment_.get_resolvers());
    wait_for_switch();
  }

  port::PortQueue& get_queue(std::size_t worker_index) override { return queues_.at(worker_index); }
  port::Steering& get_steering() { return attachment_; }

 private:
  // A bootstrap or a recovery must know the fence's epoch before it chooses its own.
  void wait_for_switch() {
    constexpr MonotonicNs kFirstAnswerTimeoutNs = 2 * kSecondNs;
    MonotonicNs now_ns = get_monotonic_ns();
    for (const MonotonicNs deadline_ns = now_ns + kFirstAnswerTimeoutNs;
         now_ns < deadline_ns && !attachment_.get_path_fault(now_ns).empty(); now_ns = get_monotonic_ns()) {
      attachment_.send_heartbeat({}, now_ns);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  port::DpdkQueues device_queues_;
  attach::DirectAttachment attachment_;
  std::deque<port::EthernetQueue> queues_;
};

}  // namespace

std::unique_ptr<FrameSource> open_dpdk_source(const config::DatapathConfig& datapath, int cpu) {
  return std::make_unique<DpdkSource>(datapath, cpu);
}

port::TrafficPort open_direct_port(const config::DatapathConfig& datapath, int cpu, NodeIndex self) {
  port::DpdkDevices& devices = open_devices(datapath, cpu);
  const auto direct_port = std::make_shared<DirectPort>(datapath.dpdk, devices, self);
  return {.queues = direct_port,
          .steering = {direct_port, &direct_port->get_steering()},
          .refresh_port = [&devices] { devices.check_connections(); },
          .get_max_mtus =
              [mtu = datapath.dpdk.mtu] {
                return port::SideMtus{mtu, mtu};
              }};
}

}  // namespace ftnat::node

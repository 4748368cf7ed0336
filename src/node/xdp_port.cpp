#include "node/xdp_port.h"

#include "attach/address_announcement.h"
#include "attach/routed/routed_attachment.h"
#include "attach/segment/segment_attachment.h"
#include "base/files.h"
#include "node/task_thread.h"
#include "port/ethernet/ethernet_queue.h"
#include "port/pool_thread.h"
#include "port/xdp/xdp_sockets.h"

namespace ftnat::node {
namespace {

constexpr MonotonicNs kInterfaceCheckIntervalNs = 250 * kMillisecondNs;

// Returns whether the interface has changed.
bool refresh_interface(const port::Interface& interface) {
  try {
    port::disable_kernel_forwarding(interface.name);  // A write to net.ipv4.ip_forward enables it again.
    return port::read_interface(interface.name) != interface;
  } catch (const std::system_error& error) {  // Such as a lack of file descriptors.
    log_warning("cannot check interface {}: {}", interface.name, error.what());
    return false;
  }
}

// For packaging/ftnat-interfaces.service. Only a segment's neighbours go on sending to a machine that has
// rebooted. A failing disk must not end the start, so the record is written only when it changes.
void record_interfaces(const port::XdpSettings& settings) {
  const char* directory = secure_getenv("FTNAT_INTERFACE_DIRECTORY");
  if (directory == nullptr) return;
  const std::filesystem::path path = std::filesystem::path(directory) / std::to_string(settings.group_id);
  const std::string names =
      settings.attachment == port::AttachmentKind::kSegment
          ? fmt::format("{}\n{}\n", settings.segments[0].interface, settings.segments[1].interface)
          : "";
  try {
    constexpr std::size_t kMaxRecordBytes = 4096;
    if (std::filesystem::exists(path) && read_input_file(path, kMaxRecordBytes) == names) return;
    std::filesystem::create_directories(directory);
    replace_file(path, names);
  } catch (const std::runtime_error& error) {
    log_warning("cannot record the traffic interfaces for the next boot: {}", error.what());
  }
}

class SocketSource final : public FrameSource {
 public:
  explicit SocketSource(const config::DatapathConfig& datapath)
      : worker_count_(datapath.worker_count), settings_(datapath.xdp.sockets) {}

  [[nodiscard]] std::uint32_t count_interface_queues() const override {
    return worker_count_ + (settings_.has_control_queue ? 1 : 0);
  }

  void start(const port::XdpDevices& devices) override {
    if (settings_.has_control_queue) std::ranges::for_each(devices.get_devices(), port::check_control_queue);
  }

  std::unique_ptr<port::DeviceQueue> create_queue(const port::XdpDevices& devices,
                                                  std::uint32_t worker_index) override {
    auto sockets = std::make_unique<port::XdpSockets>(devices, worker_index, worker_count_, settings_);
    // The first worker has the most sockets, and so the smallest rings.
    if (worker_index == 0) {
      for (const port::XdpDevice& device : devices.get_devices()) log_mode(device, *sockets);
    }
    return sockets;
  }

 private:
  void log_mode(const port::Device& device, const port::XdpSockets& sockets) const {
    log_info("attached to {} ({} queues) in {} mode", device.name, device.queue_count,
             sockets.is_zero_copy() ? "zero-copy" : "copy");
    if (!sockets.is_zero_copy()) return;
    if (!settings_.has_control_queue) {
      log_warning(
          "an overloaded worker can make {} drop ARP, BFD and BGP too; set up datapath.xdp.control_queue",
          device.name);
    }
    // The NIC's ring takes its buffers from the fill ring.
    if (const std::uint32_t size = port::read_nic_ring_size(device);
        sockets.get_receive_ring_size() < 2 * size) {
      log_warning("{} has receive rings of {} entries, so set datapath.xdp.receive_ring_size to at least {}",
                  device.name, size, std::bit_ceil(2 * size));
    }
  }

  const std::uint32_t worker_count_;
  const port::SocketSettings settings_;
};

class XdpPort final : public port::QueueSet {
 public:
  XdpPort(const std::array<port::Interface, 2>& interfaces, const config::DatapathConfig& datapath,
          const nat::NatSettings& nat, NodeIndex self, const peer::KeyRing& key,
          std::unique_ptr<FrameSource> source)
      : devices_(interfaces,
                 datapath.xdp.attachment == port::AttachmentKind::kSegment ? datapath.xdp.group_id : 0,
                 datapath.xdp.sockets.has_multi_buffer, nat.nat64.is_enabled()),
        source_(std::move(source)) {
    if (datapath.xdp.attachment == port::AttachmentKind::kRouted) {
      attachment_ =
          std::make_unique<attach::RoutedAttachment>(devices_, datapath.xdp, AddressSet(nat.inside_prefixes),
                                                     self, [this] { return get_oldest_token_ns(); });
      // After the attachment, which may delay the sessions: a DPDK source passes waiting BGP packets at once.
      source_->start(devices_);
    } else {
      source_->start(devices_);
      attachment_ = std::make_unique<attach::SegmentAttachment>(
          interfaces, datapath.xdp, datapath.steering, self, key, attach::SegmentEnvironment{kSystemClock});
    }
    set_mtus({nat.inside_mtu, nat.outside_mtu});
    for (std::uint32_t index = 0; index < datapath.worker_count; ++index) {
      queues_.push_back(std::make_unique<port::EthernetQueue>(source_->create_queue(devices_, index),
                                                              attachment_->get_resolvers()));
    }
    for (Task* task : attachment_->get_tasks()) threads_.push_back(start_task_thread(*task, "attachment"));
  }

  port::PortQueue& get_queue(std::size_t worker_index) override { return *queues_.at(worker_index); }
  port::Steering& get_steering() { return *attachment_; }
  void set_pool(const AddressSet& pool) {
    if (std::exchange(pool_, pool) != pool) attachment_->set_pool(pool);
  }
  void set_announced_prefixes(const std::vector<Ipv4Prefix>& prefixes) {
    attachment_->set_announced_prefixes(prefixes);
  }
  void set_early_prefixes(const std::vector<Ipv4Prefix>& prefixes) {
    attachment_->set_early_prefixes(prefixes);
  }
  [[nodiscard]] std::optional<std::size_t> get_max_prefix_count() const {
    return attachment_->get_max_prefix_count();
  }
  void set_inside_addresses(const AddressSet& addresses) { attachment_->set_inside_addresses(addresses); }
  void set_nat64(const Ipv6Prefix& prefix, const std::vector<Ipv6Prefix>& inside_prefixes) {
    attachment_->set_nat64(prefix, inside_prefixes);
  }
  void set_mtus(port::SideMtus mtus) { attachment_->set_mtus(mtus); }

  // Held frames are in the sockets' buffers, so only a new process can bind other queues.
  void refresh_port() {
    if (get_monotonic_ns() < next_check_ns_) return;
    next_check_ns_ = get_monotonic_ns() + kInterfaceCheckIntervalNs;
    source_->check_connections();
    for (const port::Interface& interface : devices_.get_interfaces()) {
      if (!refresh_interface(interface)) continue;
      throw std::runtime_error(
          fmt::format("interface {} was re-created, or its queues, members, addresses or MTU changed; a "
                      "restart attaches to it again",
                      interface.name));
    }
  }

 private:
  [[nodiscard]] MonotonicNs get_oldest_token_ns() const {
    MonotonicNs oldest_ns = port::EthernetQueue::kNoTokenNs;
    for (const auto& queue : queues_) oldest_ns = std::min(oldest_ns, queue->get_token_ns());
    return oldest_ns;
  }

  port::XdpDevices devices_;
  std::unique_ptr<FrameSource> source_;
  std::unique_ptr<attach::Attachment> attachment_;
  std::vector<std::unique_ptr<port::EthernetQueue>> queues_;
  std::vector<std::jthread> threads_;
  AddressSet pool_;
  MonotonicNs next_check_ns_ = 0;
};

}  // namespace

port::TrafficPort open_xdp_port(const config::DatapathConfig& datapath, const nat::NatSettings& nat,
                                NodeIndex self, const peer::KeyRing& key,
                                std::unique_ptr<FrameSource> source) {
  if (!source) source = std::make_unique<SocketSource>(datapath);
  const std::array interfaces = {port::read_interface(datapath.xdp.segments[0].interface),
                                 port::read_interface(datapath.xdp.segments[1].interface)};
  port::check_interface(interfaces[0], datapath.xdp, source->count_interface_queues(), nat.inside_mtu);
  port::check_interface(interfaces[1], datapath.xdp, source->count_interface_queues(), nat.outside_mtu);
  if (nat.nat64.is_enabled()) port::check_ipv6(interfaces[0].name);
  bool has_answered_arp = false;
  for (const port::Interface& interface : interfaces) {
    port::disable_kernel_forwarding(interface.name);
    has_answered_arp |= port::restrict_kernel_arp(interface.name);
  }
  if (has_answered_arp) attach::announce_other_addresses(interfaces);
  record_interfaces(datapath.xdp);
  const auto xdp_port = std::make_shared<XdpPort>(interfaces, datapath, nat, self, key, std::move(source));
  xdp_port->set_pool(AddressSet(nat.external_prefixes));
  port::TrafficPort port = port::watch_pool_thread(
      {.queues = xdp_port,
       .steering = {xdp_port, &xdp_port->get_steering()},
       .refresh_port = std::bind_front(&XdpPort::refresh_port, xdp_port),
       .get_max_mtus =
           [interfaces] {
             return port::SideMtus{static_cast<std::uint16_t>(interfaces[0].mtu),
                                   static_cast<std::uint16_t>(interfaces[1].mtu)};
           },
       .set_pool = std::bind_front(&XdpPort::set_pool, xdp_port),
       .set_inside_addresses = std::bind_front(&XdpPort::set_inside_addresses, xdp_port),
       .set_nat64 = std::bind_front(&XdpPort::set_nat64, xdp_port),
       .set_mtus = std::bind_front(&XdpPort::set_mtus, xdp_port),
       .set_announced_prefixes = std::bind_front(&XdpPort::set_announced_prefixes, xdp_port),
       .get_max_prefix_count = std::bind_front(&XdpPort::get_max_prefix_count, xdp_port)});
  if (datapath.xdp.attachment == port::AttachmentKind::kRouted)
    port.set_early_prefixes = std::bind_front(&XdpPort::set_early_prefixes, xdp_port);
  return port;
}

}  // namespace ftnat::node

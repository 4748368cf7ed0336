#include "dpdk/ethernet_device.h"

#include <rte_mbuf_dyn.h>
#include <rte_pmd_mlx5.h>

#include "base/errors.h"
#include "base/logging.h"
#include "dpdk/eal.h"
#include "port/xdp/wire_format.h"

namespace ftnat::dpdk {

std::uint64_t get_no_inline_flag() {
  static const std::uint64_t flag = [] {
    const rte_mbuf_dynflag description{.name = RTE_PMD_MLX5_FINE_GRANULARITY_INLINE};
    const int bit = rte_mbuf_dynflag_register(&description);
    check_dpdk_call(bit < 0 ? -rte_errno : 0, "registering an mbuf flag");
    return std::uint64_t{1} << bit;
  }();
  return flag;
}

EthernetDevice::EthernetDevice(const std::string& device, const DeviceShape& shape)
    : name_(port::get_device_name(device)) {
  if (rte_eth_dev_get_port_by_name(name_.c_str(), &port_id_) != 0) {
    throw std::runtime_error(fmt::format(
        "DPDK cannot use device {}; check {}, and that the package of its driver (librte-net-*) is installed",
        device,
        port::is_virtual_device(device)
            ? "its name and arguments"
            : "that it is bound to vfio-pci (`dpdk-devbind.py --status`) and not in use"));
  }
  rte_eth_dev_info information{};
  check_dpdk_call(rte_eth_dev_info_get(port_id_, &information), "querying device " + name_);
  configure(device, information, shape);
  std::uint16_t receive_ring_size = shape.ring_size;
  std::uint16_t transmit_ring_size = shape.ring_size;
  check_dpdk_call(rte_eth_dev_adjust_nb_rx_tx_desc(port_id_, &receive_ring_size, &transmit_ring_size),
                  "choosing the ring sizes of device " + name_);
  const int socket = rte_eth_dev_socket_id(port_id_);
  rte_eth_rxconf ring_configuration = information.default_rxconf;
  ring_configuration.rx_drop_en = 1;  // Otherwise one full ring stops all queues of an ixgbe or igb device.
  for (std::size_t queue = 0; queue < shape.pools.size(); ++queue) {
    const std::string operation = fmt::format("setting up queue {} of device {}", queue, name_);
    check_dpdk_call(rte_eth_rx_queue_setup(port_id_, queue, receive_ring_size, socket, &ring_configuration,
                                           shape.pools[queue]),
                    operation);
    check_dpdk_call(rte_eth_tx_queue_setup(port_id_, queue, transmit_ring_size, socket, nullptr), operation);
  }
  get_no_inline_flag();  // The driver looks for it when a device starts.
  check_dpdk_call(rte_eth_dev_start(port_id_), "starting device " + device);
  is_control_queue_hashed_ = !restrict_hash(shape.traffic_queue_count);
}

void EthernetDevice::configure(const std::string& device, const rte_eth_dev_info& information,
                               const DeviceShape& shape) const {
  const std::size_t queue_count = shape.pools.size();
  if (const std::size_t max_count = std::min(information.max_rx_queues, information.max_tx_queues);
      queue_count > max_count) {
    throw InputError(
        fmt::format("device {} has {} queue(s), and needs {}: {} for traffic (datapath.dpdk.queue_count, or "
                    "worker_count){}",
                    name_, max_count, queue_count, shape.traffic_queue_count,
                    queue_count > shape.traffic_queue_count ? " and the control queue" : ""));
  }
  rte_eth_conf configuration{};
  // Otherwise is_link_up() calls the driver, where mlx5 waits for the kernel's network configuration lock.
  configuration.intr_conf.lsc = (*information.dev_flags & RTE_ETH_DEV_INTR_LSC) != 0 ? 1 : 0;
  // memif carries frames of any size, but reports the standard MTU as its highest.
  if (!device.starts_with("net_memif")) configuration.rxmode.mtu = shape.mtu;
  if (configuration.rxmode.mtu >
      std::min<std::uint32_t>(information.max_mtu, information.max_rx_pktlen - RTE_ETHER_HDR_LEN))
    throw InputError(fmt::format("device {} does not support datapath.dpdk.mtu = {}", name_, shape.mtu));
  // Any hash does, since the workers share all state. Fragments are hashed by their addresses.
  const std::uint64_t hash_fields =
      (RTE_ETH_RSS_IP | RTE_ETH_RSS_TCP | RTE_ETH_RSS_UDP) & information.flow_type_rss_offloads;
  if (hash_fields != 0 && queue_count > 1) {
    configuration.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
    configuration.rx_adv_conf.rss_conf.rss_hf = hash_fields;
  }
  check_dpdk_call(
      rte_eth_dev_configure(port_id_, queue_count, queue_count, &configuration),
      fmt::format("configuring device {} with {} queues and MTU {}", name_, queue_count, shape.mtu));
}

// By default the hash selects the control queue too. Returns false if that cannot be changed.
bool EthernetDevice::restrict_hash(std::uint16_t traffic_queue_count) const {
  rte_eth_dev_info information{};
  check_dpdk_call(rte_eth_dev_info_get(port_id_, &information), "querying device " + name_);
  if (information.reta_size == 0 || information.nb_rx_queues == traffic_queue_count) return true;
  const auto update_table = [&](std::uint16_t entry_count) {
    std::vector<rte_eth_rss_reta_entry64> groups((entry_count - 1) / RTE_ETH_RETA_GROUP_SIZE + 1);
    for (std::size_t index = 0; index < entry_count; ++index) {
      rte_eth_rss_reta_entry64& group = groups[index / RTE_ETH_RETA_GROUP_SIZE];
      group.mask |= std::uint64_t{1} << index % RTE_ETH_RETA_GROUP_SIZE;
      group.reta[index % RTE_ETH_RETA_GROUP_SIZE] = index % traffic_queue_count;
    }
    return rte_eth_dev_rss_reta_update(port_id_, groups.data(), entry_count) == 0;
  };
  // mlx5 can have one entry for each queue, which would give queue 0 a double share. It takes a larger table.
  return (information.reta_size == information.nb_rx_queues && update_table(RTE_ETH_RSS_RETA_SIZE_512)) ||
         update_table(information.reta_size);
}

port::MacAddress EthernetDevice::get_mac() const {
  rte_ether_addr address{};
  check_dpdk_call(rte_eth_macaddr_get(port_id_, &address), "reading the MAC address of device " + name_);
  return std::bit_cast<port::MacAddress>(address);
}

// An untrusted virtual function refuses both, and a virtual device may need neither.
void EthernetDevice::accept_mac(const port::MacAddress& mac) const {
  rte_eth_allmulticast_enable(port_id_);
  if (mac == get_mac() || rte_eth_promiscuous_enable(port_id_) == 0) return;
  log_warning(
      "device {} refuses promiscuous mode, so it may not receive frames for {:02x}; give the TAP interface "
      "the address {:02x}",
      name_, fmt::join(mac, ":"), fmt::join(get_mac(), ":"));
}

void EthernetDevice::accept_virtual_macs(std::uint8_t group_id) const {
  for (std::uint32_t claim_index = 0; claim_index < kGroupSize; ++claim_index) {
    auto address = std::bit_cast<rte_ether_addr>(
        TokenMac{kVirtualMacMarker, group_id, rte_cpu_to_be_32(claim_index << kTokenBits)});
    if (rte_eth_dev_mac_addr_add(port_id_, &address, 0) == 0) continue;
    if (rte_eth_promiscuous_enable(port_id_) != 0)
      log_info("device {} refuses further MAC addresses, which a pool in the outside subnet needs", name_);
    return;
  }
}

bool EthernetDevice::is_link_up() const {
  rte_eth_link link{};
  return rte_eth_link_get_nowait(port_id_, &link) == 0 && link.link_status == RTE_ETH_LINK_UP;
}

std::uint64_t EthernetDevice::count_missed_frames() const {
  const std::scoped_lock lock(statistics_mutex_);
  rte_eth_stats statistics{};
  return rte_eth_stats_get(port_id_, &statistics) == 0 ? statistics.imissed : 0;
}

}  // namespace ftnat::dpdk

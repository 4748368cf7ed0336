// One started DPDK Ethernet device.
#pragma once

#include <rte_ethdev.h>

#include <mutex>

#include "port/dpdk/dpdk_devices.h"

namespace ftnat::dpdk {

// One receive ring and one transmit ring. Each has one calling thread at a time.
struct QueueAddress {
  std::uint16_t port_id = 0;
  std::uint16_t queue_id = 0;
};

// The bit of rte_mbuf::ol_flags that keeps mlx5 from copying a short frame into its transmit descriptor.
// Other drivers ignore it.
std::uint64_t get_no_inline_flag();

struct DeviceShape {
  std::vector<rte_mempool*> pools;        // For each queue, that of its received frames.
  std::uint16_t traffic_queue_count = 0;  // A further queue is the control queue.
  std::uint16_t ring_size = 0;
  std::uint16_t mtu = 0;
};

class EthernetDevice {
 public:
  // `device` is one of EalOptions::devices. Throws as port::open_dpdk_devices does.
  EthernetDevice(const std::string& device, const DeviceShape& shape);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] QueueAddress get_queue(std::size_t index) const {
    return {port_id_, static_cast<std::uint16_t>(index)};
  }
  [[nodiscard]] port::MacAddress get_mac() const;
  // Makes the device receive unicast frames for `mac`, as far as its driver can.
  void accept_mac(const port::MacAddress& mac) const;
  void accept_virtual_macs(std::uint8_t group_id) const;  // See wire_format.h.
  // Whether the receive hash sends traffic to the control queue too.
  [[nodiscard]] bool is_control_queue_hashed() const { return is_control_queue_hashed_; }
  // Any thread calls these two.
  [[nodiscard]] bool is_link_up() const;
  [[nodiscard]] std::uint64_t count_missed_frames() const;  // That found a receive ring full.

 private:
  void configure(const std::string& device, const rte_eth_dev_info& information,
                 const DeviceShape& shape) const;
  [[nodiscard]] bool restrict_hash(std::uint16_t traffic_queue_count) const;

  const std::string name_;
  std::uint16_t port_id_ = 0;
  bool is_control_queue_hashed_ = false;
  mutable std::mutex statistics_mutex_;  // Drivers keep their counters without a lock.
};

}  // namespace ftnat::dpdk

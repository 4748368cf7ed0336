// The implementation of port::DpdkDevices. Traffic queue q of each device belongs to worker q % worker_count.
#pragma once

#include <deque>

#include "dpdk/eal.h"
#include "dpdk/receiver.h"

namespace ftnat::dpdk {

// Sets port::open_dpdk_devices.
void install_dpdk_port();

// What a node's DPDK port takes at its start, in huge pages or without them.
std::size_t estimate_port_bytes(const port::DpdkSettings& settings, std::uint32_t worker_count);

class DeviceSet final : public port::DpdkDevices {
 public:
  // DPDK has started, and has the devices of `settings`.
  DeviceSet(const port::DpdkSettings& settings, std::uint32_t worker_count);

  [[nodiscard]] port::MacAddress get_mac(std::size_t device_index) const override {
    return devices_.at(device_index).get_mac();
  }
  port::DpdkQueues create_queues(std::span<const SteeringConstants> constants,
                                 bool erases_late_frames) override;
  void check_connections() override;

 private:
  // Returns false if the control queue does not get control frames alone.
  [[nodiscard]] bool separate_control_frames(const EthernetDevice& device,
                                             const SteeringConstants& constants) const;
  [[nodiscard]] std::vector<ReceiveRing> list_receive_rings(std::size_t worker_index,
                                                            const std::deque<DeviceInput>& inputs) const;
  [[nodiscard]] std::size_t get_control_worker() const { return traffic_queue_count_ % worker_count_; }

  const port::DpdkSettings settings_;
  const std::uint32_t worker_count_;
  const std::uint16_t traffic_queue_count_;  // Also the control queue's index.
  std::vector<rte_mempool*> pools_;          // Pool p belongs to worker p % worker_count_.
  std::deque<EthernetDevice> devices_;
  std::vector<const EthernetDevice*> one_time_clients_;  // Of devices_. They cannot connect again.
};

}  // namespace ftnat::dpdk

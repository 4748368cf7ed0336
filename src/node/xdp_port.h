// The traffic port on Linux interfaces: the devices, the attachment with its threads, and the workers'
// queues.
#pragma once

#include "config/config.h"
#include "peer/shared_key.h"
#include "port/ethernet/device_queue.h"
#include "port/traffic_port.h"
#include "port/xdp/xdp_devices.h"

namespace ftnat::node {

// Where the workers' frames come from: AF_XDP sockets on the interfaces, or DPDK devices behind them.
class FrameSource {
 public:
  virtual ~FrameSource() = default;

  // The queues that each device of the interfaces must have.
  [[nodiscard]] virtual std::uint32_t count_interface_queues() const = 0;
  // Precedes the attachment's first frame.
  virtual void start(const port::XdpDevices& /*devices*/) {}
  // Once for each worker. The source and `devices` outlive the queue.
  virtual std::unique_ptr<port::DeviceQueue> create_queue(const port::XdpDevices& devices,
                                                          std::uint32_t worker_index) = 0;
  // See TrafficPort::refresh_port.
  virtual void check_connections() {}
};

// A null `source` means AF_XDP sockets. `nat` supplies the MTUs and the first external addresses. Throws as
// port::check_interface() does. The kernel detaches the port when the process ends, however it ends.
port::TrafficPort open_xdp_port(const config::DatapathConfig& datapath, const nat::NatSettings& nat,
                                NodeIndex self, const peer::KeyRing& key,
                                std::unique_ptr<FrameSource> source = nullptr);

}  // namespace ftnat::node

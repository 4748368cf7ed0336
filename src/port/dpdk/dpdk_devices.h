// A node's DPDK devices, as the layers that do not link DPDK see them. src/dpdk implements them.
//
// Each device has *traffic queues*, which the workers share out, and one *control queue* for everything that
// classify_frame() does not call NAT traffic. Devices are numbered as in DpdkSettings::list_devices().
#pragma once

#include <functional>
#include <memory>

#include "port/dpdk/dpdk_settings.h"
#include "port/ethernet/device_queue.h"
#include "port/xdp/steering.h"

namespace ftnat::port {

// One thread at a time calls it. Frames are as on the wire, with their VLAN tags.
class ControlQueue {
 public:
  virtual ~ControlQueue() = default;

  // Passes a bounded number of frames to handle_frame without blocking, and returns whether there were any.
  virtual bool receive_frames(const std::function<void(Bytes)>& handle_frame) = 0;
  // Drops the frame if the ring is full or the frame exceeds the MTU.
  virtual void send_frame(Bytes frame) = 0;
  // Blocks until a frame may be waiting or `descriptor` is readable, and for at most a few milliseconds.
  virtual void wait_for_frames(int descriptor) = 0;
  [[nodiscard]] virtual bool is_link_up() const = 0;
};

// The queues of one incarnation of the node. Its destruction frees every frame.
struct DpdkQueues {
  std::vector<std::unique_ptr<DeviceQueue>> workers;
  std::vector<std::unique_ptr<ControlQueue>> controls;  // By device. Empty with DpdkControl::kNone.
};

// DPDK starts once in a process, so the devices last until the process ends.
class DpdkDevices {
 public:
  virtual ~DpdkDevices() = default;

  [[nodiscard]] virtual MacAddress get_mac(std::size_t device_index) const = 0;
  // `constants` is by device. The queues of an earlier call must have been destroyed. With
  // erases_late_frames, a frame that expires in a transmit ring is erased. Frames with a fence token do not
  // need that.
  virtual DpdkQueues create_queues(std::span<const SteeringConstants> constants, bool erases_late_frames) = 0;
  // Throws std::runtime_error if only a new process can use a device again.
  virtual void check_connections() = 0;
};

// Starts the devices at its first call, with their memory on the NUMA node of `cpu`, and returns the same
// ones later. Throws std::runtime_error if a device or huge pages are missing, and InputError if a device
// cannot meet `settings`. Null in a program that does not link DPDK.
inline DpdkDevices& (*open_dpdk_devices)(const DpdkSettings& settings, std::uint32_t worker_count,
                                         int cpu) = nullptr;

}  // namespace ftnat::port

// What EthernetQueue needs of a device: one worker's rings and buffers, on AF_XDP or on DPDK.
#pragma once

#include <optional>

#include "base/frame.h"

namespace ftnat::port {

// It carries both sides, and only NAT traffic. A frame has the VLAN tag of its side only on the wire. The
// methods without a comment have the contracts of PortQueue.
class DeviceQueue {
 public:
  virtual ~DeviceQueue() = default;

  virtual std::size_t receive(std::span<Frame> frames) = 0;
  // Takes the frame and queues it for flush(), or returns false if there is no room. If the frame has not
  // left by expiry_ns, as on a link that is down, the next flush() or receive() discards it.
  virtual bool enqueue(Frame frame, std::uint32_t flow_hash, MonotonicNs expiry_ns) = 0;
  // Hands the queued frames to the drivers, and reclaims the buffers of frames that have left.
  virtual void flush() = 0;
  virtual void release(std::span<const Frame> frames) = 0;
  virtual std::optional<Frame> allocate() = 0;
  virtual void inherit_path(Frame& /*buffer*/, std::uint32_t /*received_handle*/) {}
  virtual void wait_for_frames(std::uint32_t timeout_us) = 0;
  virtual void wake() = 0;
  [[nodiscard]] virtual double measure_backlog() const = 0;
  [[nodiscard]] virtual std::size_t get_buffer_count() const = 0;
  [[nodiscard]] virtual std::uint64_t count_overflow_frames() const = 0;
};

}  // namespace ftnat::port

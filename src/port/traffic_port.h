// The burst interface that every kind of traffic port implements: ring, tunnel and AF_XDP.
#pragma once

#include <optional>

#include "base/frame.h"

namespace ftnat::port {

// One worker's queue, for both sides. Only that worker calls it. The worker owns a frame from receive() or
// allocate() until it passes the frame to transmit() or release(), in any order. A worker holds at most
// half of get_buffer_count() frames for output commit.
class PortQueue {
 public:
  virtual ~PortQueue() = default;

  // Fills the front of `frames` without blocking and returns the count. Does not read the frames' bytes
  // unless the port has to: the worker prefetches them.
  virtual std::size_t receive(std::span<Frame> frames) = 0;
  // Emits `frames` in order under `epoch` and frees all of them. Returns how many were emitted; the egress
  // fence or a full queue refused the rest.
  virtual std::size_t transmit(std::span<const Frame> frames, Epoch epoch) = 0;
  // Frees `frames` without emitting them.
  virtual void release(std::span<const Frame> frames) = 0;
  // A buffer for a generated frame, with `length` set to its capacity. Empty if none is free.
  virtual std::optional<Frame> allocate() = 0;
  // Blocks until a frame may be waiting, or for timeout_us.
  virtual void wait_for_frames(std::uint32_t timeout_us) = 0;
  // Whether the receive backlog was above three quarters of its capacity at the last receive().
  [[nodiscard]] virtual bool is_congested() const = 0;
  [[nodiscard]] virtual std::size_t get_buffer_count() const = 0;
};

// One node's attachment to the network. One control thread makes these calls. None blocks for more than a
// few milliseconds.
class TrafficPort {
 public:
  virtual ~TrafficPort() = default;

  virtual PortQueue& get_queue(std::size_t worker_index) = 0;
  // Makes the far end reject epochs below `epoch` and steer traffic to this node. Returns true once the far
  // end has confirmed; the caller repeats the call until then. It also repeats it about every 100 ms while
  // it is the primary, and after a cancelled switchover, to restore the steering.
  virtual bool raise_fence(Epoch epoch) = 0;
  // Switchover: steers traffic to this node, where it queues, while the primary of `epoch` may still emit.
  // No effect if the fence is above `epoch`. Returns true once confirmed; the caller repeats it until then.
  virtual bool attract_traffic(Epoch epoch) = 0;
  // This node is no longer the primary: stop announcing and answering for the group.
  virtual void withdraw() = 0;
  // Called about every 10 ms in every role, with the highest epoch that this node has promised.
  virtual void maintain(Epoch promised_epoch) = 0;
  // The highest epoch that the far end is known to have accepted, or 0.
  virtual Epoch get_fence_epoch() = 0;
  // False while one of the port's own links is down. Such a node gives up being, or becoming, the primary.
  virtual bool has_carrier() { return true; }
  // Switchover, on the old primary: when it sent the latest message that the far end answered while steering
  // elsewhere, or 0. The far end has what this node transmitted before then, and sends it nothing more. A
  // port whose path has no queue to wait for keeps the default.
  virtual MonotonicNs get_diversion_time() { return INT64_MAX; }
};

}  // namespace ftnat::port

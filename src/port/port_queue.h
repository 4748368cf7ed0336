// The queues through which workers receive and transmit bursts of frames: ring, tunnel or AF_XDP.
#pragma once

#include <optional>

#include "base/frame.h"

namespace ftnat::port {

// The fence (P6). A worker takes a token before it checks its read lease, and transmits with it. The far end
// drops a frame whose token was taken more than ForwardingLimits::read_lease_ns before, by its own clock. So
// a worker that is paused between its check and its transmit cannot emit arbitrarily late.
enum class FenceToken : std::uint64_t {};

// get_error_buffer_count() of a queue with at least four times as many buffers for allocate().
constexpr std::size_t kErrorBufferCount = 32;

// One worker's queue, for both sides. Only that worker calls it, but for wake(). The worker owns a frame from
// receive() or allocate() until it passes the frame to transmit() or release(), in any order. A worker holds
// at most half of get_buffer_count() frames for output commit.
class PortQueue {
 public:
  virtual ~PortQueue() = default;

  // Fills the front of `frames` without blocking and returns the count. Does not read the frames' bytes
  // unless the port has to: the worker prefetches them.
  virtual std::size_t receive(std::span<Frame> frames) = 0;
  // now_ns is not after the current time, and precedes the time with which the lease is checked.
  [[nodiscard]] virtual FenceToken take_fence_token(MonotonicNs now_ns) = 0;
  // Emits `frames` in order and frees all of them. Returns how many it has passed to the far end; a full
  // queue refused the rest.
  virtual std::size_t transmit(std::span<const Frame> frames, FenceToken token) = 0;
  // The ascending indexes of the frames that the last transmit() refused. If it is empty, they are the last.
  [[nodiscard]] virtual std::span<const std::size_t> get_refused_indexes() const { return {}; }
  // Frees `frames` without emitting them.
  virtual void release(std::span<const Frame> frames) = 0;
  // A buffer for a generated frame, with `length` set to its capacity. Empty if none is free.
  virtual std::optional<Frame> allocate() = 0;
  // `buffer` is from allocate(), and replaces a frame that was received with received_handle, which may have
  // been freed since. A queue with several paths transmits it on that frame's path.
  virtual void inherit_path(Frame& /*buffer*/, std::uint32_t /*received_handle*/) {}
  // Blocks until a frame may be waiting, until wake(), or for timeout_us.
  virtual void wait_for_frames(std::uint32_t timeout_us) = 0;
  // Any thread. Ends the running wait_for_frames(), or else the next one.
  virtual void wake() = 0;
  // The share of the queue, from 0 to about 1, that the last receive() left waiting. If that receive() did
  // not fill its span, this is cheap, and 0 only if it left nothing that had arrived before it.
  [[nodiscard]] virtual double measure_backlog() const = 0;
  [[nodiscard]] virtual std::size_t get_buffer_count() const = 0;
  // How many buffers from allocate() a worker may keep for ICMP errors and RSTs.
  [[nodiscard]] virtual std::size_t get_error_buffer_count() const { return 0; }
  // Any thread. Frames that transmit() accepted, and that were then dropped for lack of a next hop.
  [[nodiscard]] virtual std::uint64_t get_unresolved_frame_count() const { return 0; }
  // Any thread. Frames that the kernel dropped because receive() did not keep up.
  [[nodiscard]] virtual std::uint64_t count_overflow_frames() const { return 0; }
};

// One queue for each worker.
class QueueSet {
 public:
  virtual ~QueueSet() = default;

  virtual PortQueue& get_queue(std::size_t worker_index) = 0;
};

}  // namespace ftnat::port

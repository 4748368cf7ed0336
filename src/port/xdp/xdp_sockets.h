// One worker's AF_XDP sockets and the buffer pool (UMEM) that they share, so that a frame received on one
// interface is transmitted on the other in place.
#pragma once

#include <xdp/xsk.h>

#include <memory>

#include "base/frame.h"
#include "base/memory.h"
#include "base/poll_waker.h"
#include "port/xdp/interface.h"

namespace ftnat::port {

// One hardware queue, and the map through which its interface's steering program finds the socket.
struct QueueBinding {
  const Interface& interface;
  Side side;
  std::uint32_t queue_index;
  int socket_map;
};

// A frame's handle is the index of its buffer. The methods have the contracts of PortQueue.
class XdpSockets {
 public:
  // `bindings` starts with one inside queue and one outside queue, which also transmit.
  XdpSockets(std::span<const QueueBinding> bindings, bool allows_zero_copy);

  std::size_t receive(std::span<Frame> frames);
  // Queues the frame for flush(). Returns false if the transmit ring is full.
  bool enqueue(const Frame& frame);
  // Hands the queued frames to the drivers, and reclaims the buffers of frames that have left.
  void flush();
  void release(const Frame& frame) { free_buffers_.push_back(frame.handle); }
  std::optional<Frame> allocate();
  void wait_for_frames(std::uint32_t timeout_us) { waker_.wait(poll_events_, convert_us_to_ns(timeout_us)); }
  void wake() { waker_.wake(); }
  // See PortQueue::measure_backlog().
  [[nodiscard]] double get_backlog() const { return backlog_; }
  [[nodiscard]] std::size_t get_buffer_count() const { return buffer_count_; }
  [[nodiscard]] bool is_zero_copy() const { return is_zero_copy_; }

 private:
  struct Socket {
    Side side = Side::kInside;
    xsk_ring_cons receive_ring{};
    xsk_ring_prod fill_ring{};
    xsk_ring_prod transmit_ring{};
    xsk_ring_cons completion_ring{};
    std::uint32_t fill_deficit = 0;    // Received buffers that the fill ring has not got back.
    std::uint32_t transmit_count = 0;  // Frames that are queued and not completed.
    std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> handle{nullptr, xsk_socket__delete};
  };

  void bind_socket(Socket& socket, const QueueBinding& binding, bool allows_zero_copy);
  void refill(Socket& socket);
  void reclaim_buffers(Socket& socket);
  [[nodiscard]] std::uint64_t get_buffer_offset(std::uint32_t handle) const {
    return std::uint64_t{handle} << buffer_shift_;
  }

  const unsigned buffer_shift_;  // A buffer has 2^buffer_shift_ bytes.
  const std::size_t buffer_count_;
  const MemoryRegion memory_;
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> umem_{nullptr, xsk_umem__delete};
  std::vector<Socket> sockets_;  // Never resized: libxdp keeps pointers to the rings.
  PollWaker waker_;
  std::vector<pollfd> poll_events_;
  std::vector<std::uint32_t> free_buffers_;
  std::size_t first_socket_index_ = 0;  // Rotates, so that no socket starves.
  double backlog_ = 0;
  bool is_zero_copy_ = false;
};

}  // namespace ftnat::port

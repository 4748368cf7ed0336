// One worker's AF_XDP sockets and the buffer pool (UMEM) that they share, so that a frame received on one
// interface is transmitted on the other in place.
#pragma once

#include <xdp/xsk.h>

#include <memory>

#include "base/memory.h"
#include "base/poll_waker.h"
#include "port/ethernet/device_queue.h"
#include "port/xdp/xdp_devices.h"

namespace ftnat::port {

// A frame's handle is the index of its buffer.
class XdpSockets final : public DeviceQueue {
 public:
  // Binds queue q of each device if q % worker_count is worker_index, unless it is the control queue.
  XdpSockets(const XdpDevices& devices, std::uint32_t worker_index, std::uint32_t worker_count,
             const SocketSettings& settings);

  std::size_t receive(std::span<Frame> frames) override;
  bool enqueue(Frame frame, std::uint32_t flow_hash, MonotonicNs expiry_ns) override;
  void flush() override;
  void release(std::span<const Frame> frames) override {
    for (const Frame& frame : frames) free_buffers_.push_back(frame.handle);
  }
  std::optional<Frame> allocate() override;
  void wait_for_frames(std::uint32_t timeout_us) override;
  void wake() override { waker_.wake(); }
  [[nodiscard]] double measure_backlog() const override { return backlog_; }
  [[nodiscard]] std::size_t get_buffer_count() const override { return buffer_count_; }
  [[nodiscard]] std::uint64_t count_overflow_frames() const override;
  [[nodiscard]] bool is_zero_copy() const { return is_zero_copy_; }
  [[nodiscard]] std::uint32_t get_receive_ring_size() const { return receive_ring_size_; }

 private:
  static constexpr MonotonicNs kNoExpiryNs = std::numeric_limits<MonotonicNs>::max();

  struct Socket {
    const XdpDevice& device;
    std::uint32_t queue_index = 0;
    xsk_ring_cons receive_ring{};
    xsk_ring_prod fill_ring{};
    xsk_ring_prod transmit_ring{};
    xsk_ring_cons completion_ring{};
    std::uint32_t fill_deficit = 0;            // Received buffers that the fill ring has not got back.
    std::uint32_t transmit_count = 0;          // Frames that are queued and not completed.
    std::uint32_t unsubmitted_count = 0;       // Of those, the frames that the kernel does not see yet.
    MonotonicNs next_expiry_ns = kNoExpiryNs;  // Not after that of any queued frame.
    std::optional<Frame> partial_frame;        // Its remaining buffers are still in the receive ring.
    int descriptor = -1;
  };

  static std::vector<Socket> assign_queues(const XdpDevices& devices, std::uint32_t worker_index,
                                           std::uint32_t worker_count, bool has_control_queue);
  void bind_socket(Socket& socket);
  std::size_t receive_from_socket(Socket& socket, std::span<Frame> frames);
  Frame append_buffer(Frame frame, const Frame& buffer);
  void start_transmission(Socket& socket);
  void refill(Socket& socket);
  void erase_expired_frames(Socket& socket);
  void reclaim_buffers(Socket& socket);
  [[nodiscard]] std::uint64_t get_buffer_offset(std::uint32_t handle) const {
    return std::uint64_t{handle} << buffer_shift_;
  }

  const XdpDevices& devices_;
  const SocketSettings settings_;
  // Never resized: libxdp keeps pointers to the rings. The first of each device transmits, and has its index.
  std::vector<Socket> sockets_;
  const std::uint32_t receive_ring_size_;  // Also of the fill ring.
  const unsigned buffer_shift_;            // A buffer has 2^buffer_shift_ bytes.
  const std::size_t buffer_count_;
  const MemoryRegion memory_;
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> umem_{nullptr, xsk_umem__delete};
  std::vector<std::unique_ptr<xsk_socket, void (*)(xsk_socket*)>> handles_;  // Deleted before umem_.
  PollWaker waker_;
  std::vector<pollfd> poll_events_;
  std::vector<std::uint32_t> free_buffers_;
  std::vector<MonotonicNs> expiry_times_ns_;  // By handle. kNoExpiryNs unless the frame is queued.
  std::size_t first_socket_index_ = 0;        // Rotates, so that no socket starves.
  double backlog_ = 0;
  bool is_zero_copy_ = false;
};

}  // namespace ftnat::port

// One queue's UDP socket, at either end of the tunnel. One thread uses it.
#pragma once

#include <functional>

#include "base/memory.h"
#include "port/tunnel/frame_codec.h"

namespace ftnat::port {

class DataSocket {
 public:
  // Opens each datagram in place, and decides whether its frames are decoded.
  using DatagramFilter = std::function<bool(const DataHeader& header, MutableBytes datagram)>;

  // Received frames are copied into buffers of `buffers`.
  DataSocket(const TunnelOptions& options, PortQueue& buffers, DatagramFilter filter);

  [[nodiscard]] std::uint16_t get_port() const { return get_local_endpoint(socket_).port; }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  // Adds frames to the pending train, and sends the train whenever it is full. `channel` and `header` must
  // not change until flush_frames(), which returns how many frames the kernel refused since its last call.
  void send_frames(std::span<const Frame> frames, DataChannel& channel, const DataHeader& header);
  std::size_t flush_frames(DataChannel& channel, const DataHeader& header);
  [[nodiscard]] bool has_pending_frames() const { return !encoder_.is_empty(); }

  // Makes at most one system call.
  std::size_t receive_frames(std::span<Frame> frames);
  // Whether receive_frames() has more to do even if the socket is not readable.
  [[nodiscard]] bool has_buffered_input() const { return decoder_.has_input() || slot_index_ < slot_count_; }
  // Drops the rest of the datagram that the filter accepted last.
  void discard_accepted_input() { decoder_.discard_input(); }
  [[nodiscard]] bool is_congested() const { return is_congested_; }
  [[nodiscard]] std::uint64_t get_incomplete_frame_count() const {
    return decoder_.get_dropped_frame_count();
  }

 private:
  static constexpr std::size_t kSlotCount = 16;
  // Receives one datagram, or a train that the kernel has kept together.
  struct Slot {
    iovec vector;
    alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control;
  };

  void send_train(DataChannel& channel, const DataHeader& header);
  void fill_slots();
  void start_next_datagram();

  FileDescriptor socket_;
  DatagramFilter filter_;
  FrameEncoder encoder_;
  std::size_t pending_frame_count_ = 0;
  std::size_t refused_frame_count_ = 0;
  MonotonicNs next_log_ns_ = 0;
  FrameDecoder decoder_;
  MemoryRegion slot_memory_;
  std::array<Slot, kSlotCount> slots_{};
  std::array<mmsghdr, kSlotCount> messages_{};
  std::size_t slot_count_ = 0;
  std::size_t slot_index_ = 0;
  std::size_t slot_offset_ = 0;
  bool is_congested_ = false;
};

// The MTU of the route to `destination`, at most max_mtu. 1500 stands in for a missing route's.
std::uint16_t find_route_mtu(const Endpoint& destination, std::uint16_t max_mtu);

}  // namespace ftnat::port

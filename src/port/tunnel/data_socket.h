// One queue's UDP socket, at either end of the tunnel. One thread uses it.
#pragma once

#include <functional>

#include "base/memory.h"
#include "base/threads.h"
#include "port/tunnel/frame_codec.h"

namespace ftnat::port {

// A DataPath in use by its queue. A path must be opened only once, or its nonces would repeat.
struct DataChannel {
  DataChannel(const DataPath& data_path, bool encrypt_frames)
      : path(data_path), cipher(path.keys, encrypt_frames) {
    encoder.set_mtu(path.mtu);
  }
  [[nodiscard]] bool has_pending_frames() const { return pending_frame_count != 0; }
  // No frame may be pending.
  void select_mtu(bool is_minimal) {
    uses_min_mtu = is_minimal;
    encoder.set_mtu(is_minimal ? kMinTunnelMtu : path.mtu);
  }

  DataPath path;
  DataCipher cipher;
  FrameEncoder encoder;       // The pending train.
  bool uses_min_mtu = false;  // For frames. Probes keep testing path.mtu.
  std::size_t pending_frame_count = 0;
  std::size_t refused_frame_count = 0;  // Since the last flush.
};

class DataSocket {
 public:
  static constexpr std::size_t kSlotCount = 16;  // The datagrams, or their trains, of one read.

  // Opens each datagram in place, and decides whether its frames are decoded.
  using DatagramFilter = std::function<bool(const DataHeader& header, MutableBytes datagram)>;

  // Received frames are copied into buffers of `buffers`.
  DataSocket(const HostPort& gateway, PortQueue& buffers, DatagramFilter filter);

  [[nodiscard]] std::uint16_t get_port() const { return get_local_endpoint(socket_).port; }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  // Adds frames to the channel's pending train, and sends the train whenever it is full.
  void send_frames(std::span<const Frame> frames, DataChannel& channel, const DataHeader& header);
  // Returns how many frames since the previous flush were refused. They are the last ones.
  std::size_t flush_frames(DataChannel& channel, const DataHeader& header);
  // Sends a probe or its answer, at the size that PathMeter gives its sequence number. Adds
  // count_host_faults() to host_fault_count.
  void send_probe(DataChannel& channel, DataHeader header, DataProbe probe) const;
  // Any thread. The kernel's count of dropped datagrams includes those with a wrong checksum, which are a
  // fault of the path. So this is its value when the socket was last found with a backlog.
  [[nodiscard]] std::uint32_t count_drops() const { return drop_count_.get(); }
  // Those drops, and each 50 ms of a continuous backlog, which delays the probes as a throttled path would.
  [[nodiscard]] std::uint32_t count_host_faults() const { return count_drops() + backlog_period_count_; }

  // Makes at most one system call.
  std::size_t receive_frames(std::span<Frame> frames);
  // Whether receive_frames() has more to do even if the socket is not readable.
  [[nodiscard]] bool has_buffered_input() const { return decoder_.has_input() || slot_index_ < slot_count_; }
  // See PortQueue::measure_backlog().
  [[nodiscard]] double get_backlog() const { return backlog_; }
  [[nodiscard]] std::uint64_t get_incomplete_frame_count() const {
    return decoder_.get_dropped_frame_count();
  }

 private:
  // Receives one datagram, or a train that the kernel has kept together.
  struct Slot {
    iovec vector;
    alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control;
  };

  void send_train(DataChannel& channel, const DataHeader& header);
  void fill_slots();
  void record_backlog(bool has_backlog);
  void start_next_datagram();

  FileDescriptor socket_;
  DatagramFilter filter_;
  MonotonicNs next_log_ns_ = 0;
  FrameDecoder decoder_;
  MemoryRegion slot_memory_;
  std::array<Slot, kSlotCount> slots_{};
  std::array<mmsghdr, kSlotCount> messages_{};
  std::size_t slot_count_ = 0;
  std::size_t slot_index_ = 0;
  std::size_t slot_offset_ = 0;
  double backlog_ = 0;
  std::optional<MonotonicNs> backlog_period_start_ns_;
  std::uint32_t backlog_period_count_ = 0;
  std::size_t receive_buffer_bytes_ = 0;  // 0 until it has been read.
  Relaxed<std::uint32_t> drop_count_;
};

// Empty unless the opened `datagram` is a probe or its answer.
std::optional<DataProbe> parse_data_probe(const DataHeader& header, Bytes datagram);

// The MTU of the route to `destination`, at most max_mtu. 1500 stands in for a missing route's.
std::uint16_t find_route_mtu(const Endpoint& destination, std::uint16_t max_mtu);

}  // namespace ftnat::port

// One worker's end of the tunnel: a data socket for each gateway, and the probes of those sockets.
#pragma once

#include <deque>
#include <mutex>

#include "base/poll_waker.h"
#include "base/threads.h"
#include "base/watched_mutex.h"
#include "port/path_meter.h"
#include "port/silence_timer.h"
#include "port/suspension_detector.h"
#include "port/tunnel/data_socket.h"

namespace ftnat::port {

// A lower bound of a gateway's clock, from the times in its datagrams.
class GatewayClock {
 public:
  // The gateway's clock had reached gateway_ns by local_ns.
  void add_sample(MonotonicNs gateway_ns, MonotonicNs local_ns);
  [[nodiscard]] bool has_sample() const { return has_sample_; }
  // Needs a sample, which may be later than local_ns.
  [[nodiscard]] MonotonicNs convert_time(MonotonicNs local_ns) const;

 private:
  bool has_sample_ = false;
  MonotonicNs gateway_ns_ = 0;
  MonotonicNs local_ns_ = 0;
};

// Joins one queue to one gateway. A probe is a datagram without frames, which the gateway answers. Any
// datagram that acknowledges a new sequence number ends the silence, so a congested path is at most impaired.
class QueueConnection {
 public:
  static constexpr MonotonicNs kNeverAnsweredNs = std::numeric_limits<MonotonicNs>::max();

  QueueConnection(const HostPort& gateway, const TunnelOptions& options, NodeIndex self, PortQueue& buffers);

  // The link thread's methods.
  [[nodiscard]] std::uint16_t get_port() const { return socket_.get_port(); }
  void set_path(const DataPath& path);
  // For how long the worker has probed without an answer. It does not grow while the worker does not run.
  [[nodiscard]] MonotonicNs get_silence_ns() const { return silence_ns_.get(); }
  [[nodiscard]] PathMeasurement get_measurement() const { return measurement_.get(); }
  [[nodiscard]] bool was_suspended() const { return was_suspended_.get(); }
  // Whether a new session has just begun with a jump of the gateway's clock, which may hide a suspension.
  [[nodiscard]] bool has_new_clock() const { return has_new_clock_.get(); }
  // Any thread. Those that found the socket full, or waited there too long.
  [[nodiscard]] std::uint64_t count_overflow_datagrams() const {
    return socket_.count_drops() + expired_datagram_count_.get();
  }

  // The worker's methods.
  std::size_t receive_frames(std::span<Frame> frames) { return socket_.receive_frames(frames); }
  void run_probe(MonotonicNs now_ns);
  // Returns how many of `frames`, from the first on, were sent. token_ns is a local time.
  std::size_t send_frames(std::span<const Frame> frames, MonotonicNs token_ns);
  [[nodiscard]] bool can_send() const { return clock_.has_sample() && !was_suspended() && !has_new_clock(); }
  [[nodiscard]] const DataSocket& get_socket() const { return socket_; }

 private:
  void update_channel();
  void compare_clocks(MonotonicNs gateway_ns, MonotonicNs now_ns);
  bool accept_datagram(const DataHeader& header, MutableBytes datagram);

  const std::uint16_t self_;
  const bool encrypt_frames_;
  const std::size_t queue_count_;  // The queues share the probes of the path.
  DataSocket socket_;
  std::unique_ptr<DataChannel> channel_;
  GatewayClock clock_;
  GatewayClock previous_clock_;  // Of the last session, until this one's first datagram.
  MonotonicNs new_clock_end_ns_ = 0;
  Relaxed<bool> has_new_clock_;
  SuspensionDetector suspension_;
  Relaxed<bool> was_suspended_;
  std::uint32_t acknowledged_sequence_ = 0;
  bool was_answered_ = false;
  bool is_probe_pending_ = false;
  PathMeter meter_{0};
  Relaxed<PathMeasurement> measurement_;
  SilenceTimer silence_;
  Relaxed<MonotonicNs> silence_ns_;
  Counter expired_datagram_count_;
  std::uint64_t logged_incomplete_count_ = 0;
  MonotonicNs next_log_ns_ = 0;
  WatchedMutex mutex_;
  std::unique_ptr<DataChannel> next_channel_ GUARDED_BY(mutex_);
  // Sequentially consistent: a worker that receives a new session's datagram also sees its channel.
  std::atomic<bool> has_next_channel_{false};
};

class TunnelQueue final : public PortQueue {
 public:
  TunnelQueue(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes);

  [[nodiscard]] QueueConnection& get_connection(std::size_t gateway_index) {
    return connections_.at(gateway_index);
  }

  std::size_t receive(std::span<Frame> frames) override;
  // transmit() converts the token to the clock of each frame's gateway.
  FenceToken take_fence_token(MonotonicNs now_ns) override {
    return static_cast<FenceToken>(now_ns.get_value());
  }
  std::size_t transmit(std::span<const Frame> frames, FenceToken token) override;
  void release(std::span<const Frame> frames) override;
  std::optional<Frame> allocate() override;
  void inherit_path(Frame& buffer, std::uint32_t received_handle) override;
  void wait_for_frames(std::uint32_t timeout_us) override;
  void wake() override { waker_.wake(); }
  [[nodiscard]] double measure_backlog() const override;
  [[nodiscard]] std::size_t get_buffer_count() const override { return kBufferCount; }
  [[nodiscard]] std::size_t get_error_buffer_count() const override { return kErrorBufferCount; }
  // A dropped datagram counts as one frame.
  [[nodiscard]] std::uint64_t count_overflow_frames() const override;

 private:
  static constexpr std::size_t kBufferCount = 8192;

  // A handle has the frame's gateway too, since a copy of the frame outlives its buffer.
  static std::size_t get_gateway_index(std::uint32_t handle) { return handle / kBufferCount; }
  static std::uint32_t get_buffer_index(std::uint32_t handle) { return handle % kBufferCount; }
  static std::uint32_t make_handle(std::size_t gateway_index, std::uint32_t handle) {
    return gateway_index * kBufferCount + get_buffer_index(handle);
  }
  // The connection to that gateway if it answers, otherwise the next one that does.
  QueueConnection& select_connection(std::size_t gateway_index);

  const MonotonicNs silence_timeout_ns_;
  const std::uint16_t max_frame_bytes_;
  const std::size_t buffer_bytes_;
  MemoryRegion memory_;
  std::vector<std::uint32_t> free_handles_;
  std::uint8_t last_gateway_index_ = 0;  // Of the last received frame, and so of a generated one.
  std::size_t receive_count_ = 0;
  std::deque<QueueConnection> connections_;
  PollWaker waker_;
  std::vector<pollfd> descriptors_;
};

}  // namespace ftnat::port

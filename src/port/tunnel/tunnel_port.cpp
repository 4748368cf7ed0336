#include "port/tunnel/tunnel_port.h"

#include <atomic>
#include <deque>
#include <mutex>
#include <numeric>

#include "base/clock.h"
#include "base/errors.h"
#include "base/logging.h"
#include "port/tunnel/data_socket.h"
#include "port/tunnel/gateway_dialer.h"

namespace ftnat::port {
namespace {

constexpr std::size_t kBufferCount = 8192;
// Frames that waited longer in the socket, as a deposed primary's do, are dropped.
constexpr std::int32_t kMaxFrameAgeMs = 1000;
constexpr MonotonicNs kReplyWaitNs = 500 * kMicrosecondNs;
// A gateway that leaves a report unanswered for this long may have restarted, and is asked for a session.
constexpr MonotonicNs kRedialSilenceNs = 5 * kMillisecondNs;
constexpr MonotonicNs kSilenceWarningNs = kSecondNs;

class TunnelQueue final : public PortQueue {
 public:
  TunnelQueue(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes,
              const Relaxed<std::uint32_t>& gateway_time_ms)
      : self_(self),
        encrypt_frames_(options.encrypt_frames),
        max_frame_bytes_(max_frame_bytes),
        // An odd number of lines spreads the frames' headers over all cache sets.
        buffer_bytes_(((max_frame_bytes / kCacheLineBytes + 1) | 1) * kCacheLineBytes),
        gateway_time_ms_(gateway_time_ms),
        memory_(kBufferCount * buffer_bytes_),
        free_handles_(kBufferCount),
        socket_(options, *this, std::bind_front(&TunnelQueue::accept_datagram, this)) {
    memory_.prefault(memory_.size());
    std::iota(free_handles_.begin(), free_handles_.end(), 0);
  }

  // The control thread calls these two.
  [[nodiscard]] std::uint16_t get_port() const { return socket_.get_port(); }
  void set_path(const DataPath& path) {
    auto channel = std::make_unique<DataChannel>(path, encrypt_frames_);
    const std::lock_guard lock(mutex_);
    next_channel_ = std::move(channel);
    has_next_channel_ = true;
  }

  std::size_t receive(std::span<Frame> frames) override { return socket_.receive_frames(frames); }

  std::size_t transmit(std::span<const Frame> frames, Epoch epoch) override {
    update_channel();
    std::size_t sent_count = 0;
    if (channel_) {
      const DataHeader header{.epoch = epoch, .node = self_};
      socket_.send_frames(frames, *channel_, header);
      sent_count = frames.size() - socket_.flush_frames(*channel_, header);
    }
    release(frames);
    return sent_count;
  }

  void release(std::span<const Frame> frames) override {
    for (const Frame& frame : frames) free_handles_.push_back(frame.handle);
  }

  std::optional<Frame> allocate() override {
    if (free_handles_.empty()) return std::nullopt;
    const std::uint32_t handle = free_handles_.back();
    free_handles_.pop_back();
    return Frame{memory_.data() + handle * buffer_bytes_, handle, max_frame_bytes_};
  }

  void wait_for_frames(std::uint32_t timeout_us) override {
    pollfd descriptor{socket_.get_descriptor(), POLLIN};
    if (!socket_.has_buffered_input()) wait_for_events({&descriptor, 1}, convert_us_to_ns(timeout_us));
  }

  [[nodiscard]] bool is_congested() const override { return socket_.is_congested(); }
  [[nodiscard]] std::size_t get_buffer_count() const override { return kBufferCount; }

 private:
  void update_channel() {
    if (!has_next_channel_) return;
    const std::lock_guard lock(mutex_);
    has_next_channel_ = false;
    channel_ = std::move(next_channel_);
  }

  bool accept_datagram(const DataHeader& header, MutableBytes datagram) {
    update_channel();
    return channel_ && channel_->cipher.open_datagram(datagram) &&
           static_cast<std::int32_t>(gateway_time_ms_.get() - header.time_ms) <= kMaxFrameAgeMs;
  }

  const NodeIndex self_;
  const bool encrypt_frames_;
  const std::uint16_t max_frame_bytes_;
  const std::size_t buffer_bytes_;
  const Relaxed<std::uint32_t>& gateway_time_ms_;
  MemoryRegion memory_;
  std::vector<std::uint32_t> free_handles_;
  DataSocket socket_;
  std::unique_ptr<DataChannel> channel_;
  std::mutex mutex_;
  std::unique_ptr<DataChannel> next_channel_ GUARDED_BY(mutex_);
  // Sequentially consistent: a worker that may emit under a new session's fence also sees its channel.
  std::atomic<bool> has_next_channel_{false};
};

Endpoint resolve_gateway(const HostPort& address) {
  if (const auto endpoint = resolve_endpoint(address)) return *endpoint;
  throw InputError(fmt::format("tunnel.gateway: cannot resolve the host name {}", address.host));
}

class TunnelPort final : public QueueSet, public Steering, public Fence {
 public:
  TunnelPort(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes)
      : options_(options),
        self_(self),
        gateway_(resolve_gateway(options.gateway)),
        socket_(create_bound_socket(SOCK_DGRAM, {get_listen_endpoint(options.gateway).address, 0})),
        dialer_(options, self, gateway_, create_queues(max_frame_bytes)) {}

  PortQueue& get_queue(std::size_t worker_index) override { return queues_.at(worker_index); }

  bool raise_fence(Epoch epoch) override {
    held_epoch_ = epoch;
    return request_steering(Request::kRaise, epoch, [&] { return status_.forwarded_epoch == epoch; });
  }

  bool advertise_next_hop(Epoch epoch) override {
    return request_steering(Request::kAttract, epoch, [&] { return status_.fence_epoch <= epoch; });
  }

  void withdraw() override { held_epoch_ = 0; }

  void maintain(Epoch adopted_epoch) override {
    report_.adopted_epoch = adopted_epoch;
    receive_statuses();
    send_report(held_epoch_ == 0 ? Request::kNone : Request::kHold, held_epoch_);
    const MonotonicNs now_ns = get_monotonic_ns();
    if (unanswered_since_ns_ == 0) unanswered_since_ns_ = now_ns;
    dialer_.set_gateway_silent(!session_ ||
                               now_ns - std::max(unanswered_since_ns_, session_start_ns_) > kRedialSilenceNs);
    if (now_ns - unanswered_since_ns_ > kSilenceWarningNs && now_ns >= next_log_ns_) {
      next_log_ns_ = now_ns + kSocketLogIntervalNs;
      log_warning("tunnel: the gateway at {} does not answer: {}", to_string(options_.gateway),
                  session_ ? "it has stopped, is unreachable, or no longer accepts this node"
                           : "it is not running, its TCP port is unreachable, or the handshake fails");
    }
  }

  Epoch get_fence_epoch() override {
    receive_statuses();
    return status_.fence_epoch;
  }

  // A node cannot tell its own broken path from a dead gateway. So only the primary that the gateway was
  // steering to steps down: its successor stays, and a group without a gateway still has a primary.
  bool has_carrier() override {
    receive_statuses();
    return unanswered_since_ns_ == 0 || status_.steered_node != self_ || options_.nodes.size() == 1 ||
           get_monotonic_ns() - unanswered_since_ns_ < convert_ms_to_ns(options_.silence_timeout_ms);
  }

  MonotonicNs get_diversion_time() override {
    const std::uint64_t counter = status_.counter;
    const bool is_known = status_.steered_node != self_ && report_.counter - counter < send_times_ns_.size();
    return is_known ? send_times_ns_[counter % send_times_ns_.size()] : 0;
  }

 private:
  // Returns what the gateway needs to know to reach the queues.
  TunnelParameters create_queues(std::size_t max_frame_bytes) {
    TunnelParameters parameters{.control_port = get_local_endpoint(socket_).port,
                                .mtu = find_route_mtu(gateway_, options_.max_mtu)};
    for (std::size_t index = 0; index < options_.queue_count; ++index) {
      parameters.data_ports.at(index) =
          queues_.emplace_back(options_, self_, max_frame_bytes, gateway_time_ms_).get_port();
    }
    return parameters;
  }

  template <class Condition>
  bool request_steering(Request request, Epoch epoch, Condition is_epoch_confirmed) {
    const auto is_confirmed = [&] { return status_.steered_node == self_ && is_epoch_confirmed(); };
    receive_statuses();
    send_report(request, epoch);
    if (!is_confirmed()) {
      pollfd descriptor{socket_.get(), POLLIN};
      wait_for_events({&descriptor, 1}, kReplyWaitNs);
      receive_statuses();
    }
    return is_confirmed();
  }

  void send_report(Request request, Epoch epoch) {
    report_.request = request;
    report_.epoch = epoch;
    send_times_ns_[++report_.counter % send_times_ns_.size()] = get_monotonic_ns();
    if (session_) session_->send_message(socket_, self_, get_object_bytes(report_));
  }

  void update_session() {
    std::optional<TunnelSession> session = dialer_.take_session();
    if (!session) return;
    for (std::size_t index = 0; index < queues_.size(); ++index)
      queues_[index].set_path(session->paths[index]);
    session_ = std::move(session);
    session_start_ns_ = get_monotonic_ns();
  }

  void receive_statuses() {
    update_session();
    constexpr int kMaxStatusCount = 64;
    std::array<std::uint8_t, kControlDatagramBytes + 1> buffer;
    for (int index = 0; index < kMaxStatusCount && session_; ++index) {
      const auto datagram = receive_datagram(socket_, buffer);
      if (!datagram) return;
      const auto status =
          session_->open_message<GatewayStatus>(MutableBytes(buffer).first(datagram->bytes.size()));
      if (!status) continue;
      gateway_time_ms_.set(status->time_ms);
      if (status->counter < status_.counter) continue;
      unanswered_since_ns_ = 0;
      status_ = *status;
    }
  }

  const TunnelOptions options_;
  const NodeIndex self_;
  const Endpoint gateway_;
  const FileDescriptor socket_;
  std::optional<TunnelSession> session_;
  MonotonicNs session_start_ns_ = 0;
  NodeReport report_;
  GatewayStatus status_;                           // The latest.
  std::array<MonotonicNs, 1024> send_times_ns_{};  // Of the last reports, by counter.
  Epoch held_epoch_ = 0;
  MonotonicNs unanswered_since_ns_ = 0;
  MonotonicNs next_log_ns_ = 0;
  Relaxed<std::uint32_t> gateway_time_ms_;
  std::deque<TunnelQueue> queues_;
  GatewayDialer dialer_;  // After queues_, whose ports it announces.
};

}  // namespace

TrafficPort create_tunnel_port(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes) {
  const auto port = std::make_shared<TunnelPort>(options, self, max_frame_bytes);
  return {port, port, port};
}

}  // namespace ftnat::port

#include "port/tunnel/tunnel_port.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <numeric>

#include "base/clock.h"
#include "base/errors.h"
#include "port/tunnel/data_socket.h"

namespace ftnat::port {
namespace {

constexpr std::size_t kBufferCount = 8192;
// Frames that waited longer in the socket, as a deposed primary's do, are dropped.
constexpr std::int32_t kMaxFrameAgeMs = 1000;
constexpr MonotonicNs kReplyWaitNs = 500'000;
constexpr MonotonicNs kSilenceWarningNs = 1'000'000'000;

class TunnelQueue final : public PortQueue {
 public:
  TunnelQueue(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes,
              const std::atomic<std::uint32_t>& gateway_time_ms)
      : self_(self),
        max_frame_bytes_(max_frame_bytes),
        // An odd number of lines spreads the frames' headers over all cache sets.
        buffer_bytes_(((max_frame_bytes / kCacheLineBytes + 1) | 1) * kCacheLineBytes),
        gateway_time_ms_(gateway_time_ms),
        memory_(kBufferCount * buffer_bytes_),
        free_handles_(kBufferCount),
        socket_(options, *this, [this](const DataHeader& header) { return accept_header(header); }) {
    memory_.prefault(memory_.size());
    std::iota(free_handles_.begin(), free_handles_.end(), 0);
  }

  // The control thread calls these two.
  [[nodiscard]] std::uint16_t get_port() const { return socket_.get_port(); }
  void set_path(const DataPath& path) {
    const std::lock_guard lock(mutex_);
    next_path_ = path;
    has_next_path_ = true;
  }

  std::size_t receive(std::span<Frame> frames) override { return socket_.receive_frames(frames); }

  std::size_t transmit(std::span<const Frame> frames, Epoch epoch) override {
    update_path();
    std::size_t sent_count = 0;
    if (path_) {
      const DataHeader header{.epoch = epoch, .node = self_};
      socket_.send_frames(frames, *path_, header);
      sent_count = frames.size() - socket_.flush_frames(*path_, header);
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
    if (!socket_.has_buffered_input()) wait_for_events({&descriptor, 1}, MonotonicNs{timeout_us} * 1000);
  }

  [[nodiscard]] bool is_congested() const override { return socket_.is_congested(); }
  [[nodiscard]] std::size_t get_buffer_count() const override { return kBufferCount; }

 private:
  void update_path() {
    if (!has_next_path_) return;
    const std::lock_guard lock(mutex_);
    has_next_path_ = false;
    if (!path_ || path_->receive_key != next_path_.receive_key) window_ = {};
    path_ = next_path_;
  }

  bool accept_header(const DataHeader& header) {
    update_path();
    return path_ && header.tag == compute_message_tag(path_->receive_key, header) &&
           window_.accept_sequence(header.sequence) &&
           static_cast<std::int32_t>(gateway_time_ms_ - header.time_ms) <= kMaxFrameAgeMs;
  }

  const NodeIndex self_;
  const std::uint16_t max_frame_bytes_;
  const std::size_t buffer_bytes_;
  const std::atomic<std::uint32_t>& gateway_time_ms_;
  MemoryRegion memory_;
  std::vector<std::uint32_t> free_handles_;
  DataSocket socket_;
  std::optional<DataPath> path_;
  peer::ReplayWindow window_;
  std::mutex mutex_;  // Guards next_path_.
  DataPath next_path_;
  std::atomic<bool> has_next_path_{false};
};

Endpoint resolve_gateway(const HostPort& address) {
  if (const auto endpoint = resolve_endpoint(address)) return *endpoint;
  throw InputError(fmt::format("tunnel.gateway: cannot resolve the host name {}", address.host));
}

class TunnelPort final : public QueueSet, public Steering, public Fence {
 public:
  TunnelPort(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes)
      : options_(options),
        gateway_(resolve_gateway(options.gateway)),
        report_key_(derive_control_key(options.key, Direction::kToGateway)),
        status_key_(derive_control_key(options.key, Direction::kToNode)),
        socket_(create_bound_socket(SOCK_DGRAM, {get_listen_endpoint(options.gateway).address, 0})),
        report_{.header = {.session = generate_nonce()},
                .address_digest = compute_address_digest(options.nodes.at(self)),
                .mtu = find_route_mtu(gateway_, options.max_mtu),
                .queue_count = static_cast<std::uint16_t>(options.queue_count),
                .node = static_cast<std::uint16_t>(self)} {
    for (std::size_t index = 0; index < options.queue_count; ++index) {
      report_.header.ports.at(index) =
          queues_.emplace_back(options, self, max_frame_bytes, gateway_time_ms_).get_port();
    }
  }

  PortQueue& get_queue(std::size_t worker_index) override { return queues_.at(worker_index); }

  bool raise_fence(Epoch epoch) override {
    held_epoch_ = epoch;
    return request_steering(Request::kRaise, epoch, [&] { return status_.forwarded_epoch == epoch; });
  }

  bool advertise_next_hop(Epoch epoch) override {
    return request_steering(Request::kAttract, epoch, [&] { return status_.fence_epoch <= epoch; });
  }

  void withdraw() override { held_epoch_ = 0; }

  void maintain(Epoch promised_epoch) override {
    report_.promised_epoch = promised_epoch;
    receive_statuses();
    send_report(held_epoch_ == 0 ? Request::kNone : Request::kHold, held_epoch_);
    const MonotonicNs now_ns = get_monotonic_ns();
    if (unanswered_since_ns_ == 0) unanswered_since_ns_ = now_ns;
    if (now_ns - unanswered_since_ns_ > kSilenceWarningNs) {
      log_problem("does not answer: it is not running, is unreachable, or has another key_file or version");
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
    return unanswered_since_ns_ == 0 || status_.steered_node != report_.node || options_.nodes.size() == 1 ||
           get_monotonic_ns() - unanswered_since_ns_ < MonotonicNs{options_.silence_timeout_ms} * 1'000'000;
  }

  MonotonicNs get_diversion_time() override {
    const std::uint64_t counter = status_.header.counter;
    const bool is_known =
        status_.steered_node != report_.node && report_.header.counter - counter < send_times_ns_.size();
    return is_known ? send_times_ns_[counter % send_times_ns_.size()] : 0;
  }

 private:
  template <class Condition>
  bool request_steering(Request request, Epoch epoch, Condition is_epoch_confirmed) {
    const auto is_confirmed = [&] { return status_.steered_node == report_.node && is_epoch_confirmed(); };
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
    send_times_ns_[++report_.header.counter % send_times_ns_.size()] = get_monotonic_ns();
    report_.header.tag = compute_message_tag(report_key_, report_);
    send_datagram_to(socket_, get_object_bytes(report_), gateway_);
  }

  void receive_statuses() {
    constexpr int kMaxStatusCount = 64;
    std::array<std::uint8_t, sizeof(GatewayStatus) + 1> buffer;
    for (int index = 0; index < kMaxStatusCount; ++index) {
      const auto datagram = receive_datagram(socket_, buffer);
      if (!datagram) return;
      const auto status = decode_control_message<GatewayStatus>(status_key_, datagram->bytes);
      if (status && status->header.session == report_.header.session &&
          status->header.counter >= status_.header.counter) {
        handle_status(*status);
      }
    }
  }

  void handle_status(const GatewayStatus& status) {
    unanswered_since_ns_ = 0;
    if (status.refusal != Refusal::kNone) {
      log_problem(status.refusal == Refusal::kAddress
                      ? "refuses this node: it has another address for it"
                      : "refuses this node: its datapath.worker_count differs");
    } else if (status.header.ticket != report_.header.ticket) {
      report_.header.ticket = status.header.ticket;
      for (std::size_t index = 0; index < queues_.size(); ++index) {
        queues_[index].set_path(create_data_path(options_.key, Direction::kToGateway, status.header,
                                                 gateway_.address, index, status.mtu));
      }
    }
    gateway_time_ms_ = status.time_ms;
    status_ = status;
  }

  void log_problem(std::string_view problem) {
    if (get_monotonic_ns() < next_log_ns_) return;
    next_log_ns_ = get_monotonic_ns() + kSocketLogIntervalNs;
    spdlog::warn("tunnel: the gateway at {} {}", to_string(options_.gateway), problem);
  }

  const TunnelOptions options_;
  const Endpoint gateway_;
  const peer::SharedKey report_key_;
  const peer::SharedKey status_key_;
  const FileDescriptor socket_;
  NodeReport report_;
  GatewayStatus status_;                           // The latest.
  std::array<MonotonicNs, 1024> send_times_ns_{};  // Of the last reports, by counter.
  Epoch held_epoch_ = 0;
  MonotonicNs unanswered_since_ns_ = 0;
  MonotonicNs next_log_ns_ = 0;
  std::atomic<std::uint32_t> gateway_time_ms_{0};
  std::deque<TunnelQueue> queues_;
};

}  // namespace

TrafficPort create_tunnel_port(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes) {
  const auto port = std::make_shared<TunnelPort>(options, self, max_frame_bytes);
  return {port, port, port};
}

}  // namespace ftnat::port

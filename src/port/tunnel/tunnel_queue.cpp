#include "port/tunnel/tunnel_queue.h"

#include <numeric>

#include "base/clock.h"
#include "base/hash.h"
#include "base/logging.h"

namespace ftnat::port {
namespace {

// Frames that waited longer in the socket, as a paused node's do, are dropped.
constexpr MonotonicNs kMaxFrameAgeNs = kSecondNs;

}  // namespace

void GatewayClock::add_sample(MonotonicNs gateway_ns, MonotonicNs local_ns) {
  if (has_sample_ && gateway_ns < convert_time(local_ns)) return;
  has_sample_ = true;
  gateway_ns_ = gateway_ns;
  local_ns_ = local_ns;
}

MonotonicNs GatewayClock::convert_time(MonotonicNs local_ns) const {
  const MonotonicNs elapsed_ns = local_ns - local_ns_;
  const MonotonicNs max_drift_ns =
      std::max(elapsed_ns, -elapsed_ns) / 100 * (100 - ForwardingLimits::kUsablePercent);
  return gateway_ns_ + elapsed_ns - max_drift_ns;
}

QueueConnection::QueueConnection(const HostPort& gateway, const TunnelOptions& options, NodeIndex self,
                                 PortQueue& buffers)
    : self_(self),
      encrypt_frames_(options.encrypt_frames),
      queue_count_(options.queue_count),
      socket_(gateway, buffers, std::bind_front(&QueueConnection::accept_datagram, this)) {}

void QueueConnection::set_path(const DataPath& path) {
  auto channel = std::make_unique<DataChannel>(path, encrypt_frames_);
  const std::lock_guard lock(mutex_);
  next_channel_ = std::move(channel);
  has_next_channel_ = true;
}

void QueueConnection::run_probe(MonotonicNs now_ns) {
  update_channel();
  if (!channel_ || now_ns < meter_.get_next_probe_ns()) return;
  if (!std::exchange(is_probe_pending_, true)) silence_.restart(now_ns);
  silence_ns_.set(was_answered_ ? silence_.advance_to(now_ns, 2 * ProbePacer::kIntervalNs)
                                : kNeverAnsweredNs);
  was_suspended_.set(suspension_.was_suspended(now_ns));
  has_new_clock_.set(now_ns < new_clock_end_ns_);
  const PathMeasurement measurement = meter_.measure_path();
  measurement_.set(measurement);
  if (socket_.get_incomplete_frame_count() != logged_incomplete_count_ && now_ns >= next_log_ns_) {
    logged_incomplete_count_ = socket_.get_incomplete_frame_count();
    next_log_ns_ = now_ns + kSocketLogIntervalNs;
    log_warning("tunnel: {} frames from {} were incomplete so far", logged_incomplete_count_,
                to_string(channel_->path.destination));
  }
  channel_->select_mtu(measurement.passes_only_small_probes != 0);
  while (const std::optional<std::uint64_t> sequence = meter_.take_due_probe(now_ns)) {
    socket_.send_probe(*channel_, {.node = self_, .requests_min_mtu = channel_->uses_min_mtu},
                       {*sequence, now_ns});
  }
}

std::size_t QueueConnection::send_frames(std::span<const Frame> frames, MonotonicNs token_ns) {
  if (!can_send()) return 0;
  const DataHeader header{.time_ns = clock_.convert_time(token_ns), .node = self_};
  socket_.send_frames(frames, *channel_, header);
  return frames.size() - socket_.flush_frames(*channel_, header);
}

void QueueConnection::update_channel() {
  if (!has_next_channel_) return;
  const std::lock_guard lock(mutex_);
  has_next_channel_ = false;
  channel_ = std::move(next_channel_);
  if (clock_.has_sample()) previous_clock_ = std::exchange(clock_, {});
  acknowledged_sequence_ = 0;
  meter_ = PathMeter(generate_random_word());
  meter_.get_pacer().set_stream_count(queue_count_);
}

// A gateway's new or rebooted machine looks like this node's suspension. Every node sees it, so it must not
// withdraw them from the other gateways.
void QueueConnection::compare_clocks(MonotonicNs gateway_ns, MonotonicNs now_ns) {
  const bool is_behind =
      std::exchange(previous_clock_, {}).convert_time(now_ns) - gateway_ns > kMaxFrameAgeNs;
  if (!is_behind && !suspension_.is_fence_ahead(gateway_ns, now_ns)) return;
  suspension_.discard_upper_bound();
  new_clock_end_ns_ = now_ns + SuspensionDetector::kDistrustNs;
  has_new_clock_.set(true);
}

bool QueueConnection::accept_datagram(const DataHeader& header, MutableBytes datagram) {
  update_channel();
  if (!channel_ || !channel_->cipher.open_datagram(datagram)) return false;
  const MonotonicNs now_ns = get_monotonic_ns();  // After the arrival, or the sample would be no lower bound.
  if (previous_clock_.has_sample()) compare_clocks(header.time_ns, now_ns);
  suspension_.check_lower_bound(header.time_ns, now_ns);
  if (suspension_.was_suspended(now_ns)) was_suspended_.set(true);
  const std::optional<DataProbe> answer = parse_data_probe(header, datagram);
  if (answer && clock_.convert_time(answer->sent_ns) > header.time_ns)
    clock_ = {};  // The gateway's clock has stopped.
  clock_.add_sample(header.time_ns, now_ns);
  if (std::exchange(acknowledged_sequence_, header.acknowledged_sequence) != header.acknowledged_sequence) {
    was_answered_ = true;
    is_probe_pending_ = false;
    silence_ns_.set(0);
  }
  if (answer) {
    suspension_.add_upper_bound(header.time_ns, answer->sent_ns);
    // A backlog of this socket counts as a delay: unlike the gateway's, it does not affect the other nodes.
    meter_.handle_answer(answer->sequence, answer->host_fault_count + socket_.count_drops(), now_ns);
    return false;
  }
  if (clock_.convert_time(now_ns) - header.time_ns <= kMaxFrameAgeNs) return true;
  expired_datagram_count_.add();
  return false;
}

TunnelQueue::TunnelQueue(const TunnelOptions& options, NodeIndex self, std::size_t max_frame_bytes)
    : silence_timeout_ns_(convert_ms_to_ns(options.silence_timeout_ms)),
      max_frame_bytes_(max_frame_bytes),
      // An odd number of lines spreads the frames' headers over all cache sets.
      buffer_bytes_(((max_frame_bytes / kCacheLineBytes + 1) | 1) * kCacheLineBytes),
      memory_(kBufferCount * buffer_bytes_),
      free_handles_(kBufferCount) {
  memory_.prefault(memory_.size());
  std::iota(free_handles_.begin(), free_handles_.end(), 0);
  for (const HostPort& gateway : options.gateways) {
    connections_.emplace_back(gateway, options, self, *this);
    descriptors_.push_back({connections_.back().get_socket().get_descriptor(), POLLIN});
  }
  descriptors_.push_back(waker_.create_poll_entry());
}

std::size_t TunnelQueue::receive(std::span<Frame> frames) {
  const MonotonicNs now_ns = get_monotonic_ns();
  std::size_t frame_count = 0;
  ++receive_count_;  // Rotates the first gateway, so that none starves.
  for (std::size_t offset = 0; offset < connections_.size(); ++offset) {
    const std::size_t gateway_index = (receive_count_ + offset) % connections_.size();
    QueueConnection& connection = connections_[gateway_index];
    const std::size_t count = connection.receive_frames(frames.subspan(frame_count));
    for (Frame& frame : frames.subspan(frame_count, count))
      frame.handle = make_handle(gateway_index, frame.handle);
    if (count != 0) last_gateway_index_ = gateway_index;
    frame_count += count;
    connection.run_probe(now_ns);
  }
  return frame_count;
}

std::size_t TunnelQueue::transmit(std::span<const Frame> frames, FenceToken token) {
  const MonotonicNs token_ns{static_cast<std::uint64_t>(token)};
  std::size_t sent_count = 0;
  // Each iteration takes a run of frames of one gateway.
  for (std::size_t end = 0; end < frames.size() && sent_count == end;) {
    const std::size_t gateway_index = get_gateway_index(frames[end].handle);
    while (end < frames.size() && get_gateway_index(frames[end].handle) == gateway_index) ++end;
    sent_count +=
        select_connection(gateway_index).send_frames(frames.first(end).subspan(sent_count), token_ns);
  }
  release(frames);
  return sent_count;
}

QueueConnection& TunnelQueue::select_connection(std::size_t gateway_index) {
  for (std::size_t offset = 0; offset < connections_.size(); ++offset) {
    QueueConnection& connection = connections_[(gateway_index + offset) % connections_.size()];
    if (connection.can_send() && connection.get_silence_ns() < silence_timeout_ns_) return connection;
  }
  return connections_[gateway_index];
}

void TunnelQueue::release(std::span<const Frame> frames) {
  for (const Frame& frame : frames) free_handles_.push_back(get_buffer_index(frame.handle));
}

std::optional<Frame> TunnelQueue::allocate() {
  if (free_handles_.empty()) return std::nullopt;
  const std::uint32_t handle = free_handles_.back();
  free_handles_.pop_back();
  return Frame{memory_.data() + handle * buffer_bytes_, make_handle(last_gateway_index_, handle),
               max_frame_bytes_};
}

void TunnelQueue::inherit_path(Frame& buffer, std::uint32_t received_handle) {
  buffer.handle = make_handle(get_gateway_index(received_handle), buffer.handle);
}

void TunnelQueue::wait_for_frames(std::uint32_t timeout_us) {
  if (std::ranges::none_of(connections_, &DataSocket::has_buffered_input, &QueueConnection::get_socket))
    waker_.wait(descriptors_, convert_us_to_ns(timeout_us));
}

std::uint64_t TunnelQueue::count_overflow_frames() const {
  std::uint64_t count = 0;
  for (const QueueConnection& connection : connections_) count += connection.count_overflow_datagrams();
  return count;
}

double TunnelQueue::measure_backlog() const {
  double backlog = 0;
  for (const QueueConnection& connection : connections_)
    backlog = std::max(backlog, connection.get_socket().get_backlog());
  return backlog;
}

}  // namespace ftnat::port

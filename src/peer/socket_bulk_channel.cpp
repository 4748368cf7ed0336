#include "peer/socket_bulk_channel.h"

#include <fmt/format.h>

#include "base/background_yield.h"
#include "base/clock.h"
#include "group/peer_network.h"
#include "peer/bulk_window.h"
#include "peer/segment_counts.h"

namespace ftnat::peer {

void SocketBulkChannel::open_stream(Session session) {
  if (!session.is_loopback) delay_control_ = &limits_->delay_controls.at(session.peer);
  // A wake-up for each segment took a fifth of both ends' CPU time.
  if (is_background_)
    set_socket_option(session.socket, SOL_SOCKET, SO_RCVLOWAT, MessageStream::kMaxReadBytes);
  stream_.open(std::move(session));
  connector_ = nullptr;
  apply_window();
}

void SocketBulkChannel::apply_window() {
  if (stream_.is_open())
    window_bytes_ = limit_bulk_sender(stream_.get_socket(), limits_->rate_bytes_per_s, share_, window_scale_);
}

void SocketBulkChannel::flush_output() {
  constexpr MonotonicNs kSampleIntervalNs = kMillisecondNs;
  constexpr std::size_t kMinWritesPerWindow = 4;
  // A receiver acknowledges a single segment late.
  constexpr std::size_t kMinWriteSegmentCount = 2;
  if (!stream_.has_queued_output()) return;
  if (const MonotonicNs now_ns = get_monotonic_ns(); delay_control_ != nullptr && now_ns >= next_sample_ns_) {
    next_sample_ns_ = now_ns + kSampleIntervalNs;
    const PathMeasurement path = read_path_measurement(stream_.get_descriptor());
    segment_bytes_ = path.segment_bytes;
    const double scale = delay_control_->record_round_trip(path.smoothed_round_trip_ns, now_ns);
    if (std::exchange(window_scale_, scale) != scale) apply_window();
  }
  if (window_scale_ == 1 || segment_bytes_ == 0) return stream_.flush_output();
  stream_.flush_in_parts(
      segment_bytes_ * std::max(kMinWriteSegmentCount, window_bytes_ / kMinWritesPerWindow / segment_bytes_));
}

bool SocketBulkChannel::try_connect() {
  if (connector_ == nullptr) return true;
  std::optional<Session> session = connector_->advance_bulk_dial(peer_, handshakes_);
  if (session) open_stream(std::move(*session));
  return session.has_value();
}

void SocketBulkChannel::set_share(double share) {
  share_ = share;
  apply_window();
}

void SocketBulkChannel::check_open() const {
  if (!stream_.is_open()) throw std::runtime_error("the bulk connection with the peer was closed");
}

bool SocketBulkChannel::try_send(Bytes message) {
  if (message.size() > group::kMaxMessageBytes) {
    throw std::runtime_error(fmt::format("a message of {} bytes exceeds the limit of {}", message.size(),
                                         group::kMaxMessageBytes));
  }
  if (!try_flush() || !stream_.queue_message({}, message)) return false;
  flush_output();
  return true;
}

bool SocketBulkChannel::try_flush() {
  is_awaiting_input_ = false;
  if (!try_connect()) return false;
  flush_output();
  check_open();
  return !stream_.has_queued_output();
}

std::optional<Bytes> SocketBulkChannel::try_receive() {
  is_awaiting_input_ = true;
  if (!try_connect()) return std::nullopt;
  constexpr std::size_t kBytesPerYield = std::size_t{64} << 10;
  do {
    if (is_background_) yield_to_foreground();
    if (const auto message = stream_.take_message()) return message;
  } while (stream_.read_input(is_background_ ? kBytesPerYield : MessageStream::kMaxReadBytes));
  flush_output();
  check_open();
  return std::nullopt;
}

void SocketBulkChannel::wait_until_ready(MonotonicNs timeout_ns) {
  constexpr MonotonicNs kResolvePollIntervalNs = kMillisecondNs;
  if (connector_ != nullptr) {
    handshakes_.wait_for_sockets(handshakes_.is_empty() ? std::min(timeout_ns, kResolvePollIntervalNs)
                                                        : timeout_ns);
  } else if (stream_.is_open()) {
    const short events = (is_awaiting_input_ ? POLLIN : 0) | (stream_.has_queued_output() ? POLLOUT : 0);
    pollfd descriptor{stream_.get_descriptor(), events};
    wait_for_events({&descriptor, 1}, timeout_ns);
  }
}

}  // namespace ftnat::peer

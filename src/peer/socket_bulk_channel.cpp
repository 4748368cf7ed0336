#include "peer/socket_bulk_channel.h"

#include <fmt/format.h>

#include "base/background_yield.h"
#include "group/peer_network.h"
#include "peer/bulk_window.h"

namespace ftnat::peer {

void SocketBulkChannel::open_stream(Session session) {
  limit_bulk_sender(session.socket, rate_bytes_per_s_);
  // A wake-up for each segment took a fifth of both ends' CPU time.
  if (is_background_)
    set_socket_option(session.socket, SOL_SOCKET, SO_RCVLOWAT, MessageStream::kMaxReadBytes);
  stream_.open(std::move(session));
  connector_ = nullptr;
}

bool SocketBulkChannel::try_connect() {
  if (connector_ == nullptr) return true;
  std::optional<Session> session = connector_->advance_bulk_dial(peer_, handshakes_);
  if (session) open_stream(std::move(*session));
  return session.has_value();
}

void SocketBulkChannel::set_share(double share) {
  if (stream_.is_open()) limit_bulk_sender(stream_.get_socket(), rate_bytes_per_s_, share);
}

void SocketBulkChannel::check_open() const {
  if (!stream_.is_open()) throw std::runtime_error("the bulk connection with the peer was closed");
}

bool SocketBulkChannel::try_send(Bytes message) {
  if (message.size() > group::kMaxMessageBytes) {
    throw std::runtime_error(fmt::format("a message of {} bytes exceeds the limit of {}", message.size(),
                                         group::kMaxMessageBytes));
  }
  return try_flush() && stream_.send_message({}, message);
}

bool SocketBulkChannel::try_flush() {
  is_awaiting_input_ = false;
  if (!try_connect()) return false;
  stream_.flush_output();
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
  stream_.flush_output();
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

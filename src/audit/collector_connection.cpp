#include "audit/collector_connection.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>

#include "audit/ipfix_encoder.h"
#include "audit/syslog_encoder.h"
#include "base/errors.h"
#include "base/name_resolution.h"
#include "base/socket.h"

namespace ftnat::audit {
namespace {

constexpr MonotonicNs kWritablePollIntervalNs = 50 * kMillisecondNs;
constexpr std::chrono::milliseconds kAcknowledgmentPollInterval(5);
// UDP has no flow control. This pause after kMaxEventCount events limits it to 160,000 events a second.
constexpr std::chrono::microseconds kDatagramInterval(200);
constexpr int kKeepaliveIntervalS = 10;

bool wait_until_writable(const FileDescriptor& socket, MonotonicNs timeout_ns) {
  pollfd descriptor{.fd = socket.get(), .events = POLLOUT};
  return wait_for_events({&descriptor, 1}, timeout_ns);
}

}  // namespace

std::vector<Collector> list_collectors(const config::TelemetryConfig& config) {
  std::vector<Collector> collectors;
  const auto add_collector = [&](Collector collector) {
    if (std::ranges::count(collectors, collector.get_name(), &Collector::get_name) == 0)
      collectors.push_back(std::move(collector));
  };
  for (const std::string& address : config.ipfix_collectors) {
    add_collector({"IPFIX", address, config.ipfix_transport, [config] {
                     return std::make_unique<IpfixEncoder>(config.ipfix_transport,
                                                           config.ipfix_observation_domain);
                   }});
  }
  for (const std::string& address : config.syslog_collectors) {
    add_collector({"syslog", address, config.syslog_transport, [transport = config.syslog_transport] {
                     return std::make_unique<SyslogEncoder>(transport);
                   }});
  }
  return collectors;
}

CollectorConnection::CollectorConnection(const Collector& collector,
                                         const std::function<bool()>& should_abandon)
    : uses_tcp_(collector.uses_tcp()), socket_(create_socket(uses_tcp_ ? SOCK_STREAM : SOCK_DGRAM)) {
  const auto [host, port] = parse_host_port(collector.address).value();
  const std::optional<Endpoint> endpoint = resolve_endpoint({host, port}, should_abandon);
  if (!endpoint) throw std::runtime_error("cannot resolve " + host);
  if (uses_tcp_) {
    set_socket_option(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT,
                      static_cast<int>(convert_to_whole_ms(kAcknowledgmentTimeoutNs)));
    set_socket_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalS);
    set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalS);
  }
  const sockaddr_in address = to_socket_address(*endpoint);
  const int result = connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  if (errno != EINPROGRESS) check_system_call(result, "connect");
  for (MonotonicNs remaining_ns = kConnectTimeoutNs;
       !wait_until_writable(socket_, kWritablePollIntervalNs);) {
    remaining_ns -= kWritablePollIntervalNs;
    if (remaining_ns <= 0) throw std::runtime_error("connect timed out");
    if (should_abandon()) throw std::runtime_error("connect was abandoned");
  }
  encoder_ = collector.create_encoder();
}

void CollectorConnection::send_events(std::span<const PositionedEvent> events,
                                      const std::function<void()>& check_deadline) {
  for (std::vector<ExportedEvent> message_events; !events.empty();
       events = events.subspan(message_events.size())) {
    message_events.clear();
    for (const PositionedEvent& entry : events.first(std::min(events.size(), EventEncoder::kMaxEventCount)))
      message_events.push_back(entry.event);
    encoder_->encode_events(message_events, [&](Bytes message) { send_message(message, check_deadline); });
    if (!uses_tcp_) std::this_thread::sleep_for(kDatagramInterval);
  }
  wait_for_acknowledgment(check_deadline);
}

void CollectorConnection::send_connections(std::span<const nat::ConnectionEvent> events,
                                           ClockError clock_error,
                                           const std::function<void()>& check_deadline) {
  constexpr std::size_t kWriteBytes = std::size_t{64} << 10;
  std::vector<std::uint8_t> stream;
  const EventEncoder::MessageSink add_message = [&](Bytes message) {
    if (!uses_tcp_) return send_message(message, check_deadline);
    stream.insert(stream.end(), message.begin(), message.end());
  };
  while (!events.empty()) {
    const std::size_t count = std::min(events.size(), EventEncoder::kMaxEventCount);
    encoder_->encode_connections(std::exchange(events, events.subspan(count)).first(count), clock_error,
                                 add_message);
    if (!uses_tcp_) std::this_thread::sleep_for(kDatagramInterval);
    if (stream.size() < kWriteBytes && !events.empty()) continue;
    send_message(stream, check_deadline);
    stream.clear();
  }
  wait_for_acknowledgment(check_deadline);
}

void CollectorConnection::wait_for_acknowledgment(const std::function<void()>& check_deadline) {
  check_open();
  for (; uses_tcp_; std::this_thread::sleep_for(kAcknowledgmentPollInterval)) {
    int unacknowledged_bytes = 0;
    check_system_call(ioctl(socket_.get(), SIOCOUTQ, &unacknowledged_bytes), "ioctl SIOCOUTQ");
    if (unacknowledged_bytes == 0) return;
    check_open();
    check_deadline();
  }
}

// A collector that is slow is waited for, until kAcknowledgmentTimeoutNs passes without progress.
void CollectorConnection::send_message(Bytes message, const std::function<void()>& check_deadline) {
  while (!message.empty()) {
    check_deadline();
    const ssize_t length = send(socket_.get(), message.data(), message.size(), MSG_NOSIGNAL);
    if (length < 0 && is_transient_error()) {
      wait_until_writable(socket_, kWritablePollIntervalNs);
    } else {
      message = message.subspan(check_system_call(length, "send"));
    }
  }
}

// A collector sends nothing, so a readable socket means that it has closed or refused the connection.
void CollectorConnection::check_open() const {
  char byte = 0;
  const ssize_t length = recv(socket_.get(), &byte, 1, MSG_DONTWAIT);
  if (length < 0 && !is_transient_error()) check_system_call(length, "recv");
  if (length == 0) throw std::runtime_error("the collector closed the connection");
}

FileDescriptor CollectorConnection::shut_down() && {
  check_system_call(shutdown(socket_.get(), SHUT_WR), "shutdown");
  return std::move(socket_);
}

void CollectorConnection::close_after_reading() && {
  if (!uses_tcp_) return;
  const FileDescriptor socket = std::move(*this).shut_down();
  pollfd descriptor{.fd = socket.get(), .events = POLLRDHUP};
  if (!wait_for_events({&descriptor, 1}, kAcknowledgmentTimeoutNs) || (descriptor.revents & POLLERR) != 0)
    throw std::runtime_error(
        "the collector has not closed the connection in order, and may not have read it");
}

}  // namespace ftnat::audit

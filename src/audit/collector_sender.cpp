#include "audit/collector_sender.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/clock.h"
#include "base/errors.h"
#include "base/logging.h"
#include "base/socket.h"

namespace ftnat::audit {
namespace {

constexpr std::chrono::milliseconds kPollInterval(50);
constexpr std::chrono::milliseconds kRetryInterval(500);
// UDP has no flow control. This pause after kMaxEventCount events limits it to 160,000 events a second.
constexpr std::chrono::microseconds kDatagramInterval(200);
constexpr MonotonicNs kSocketTimeoutNs = 2 * kSecondNs;
// By default TCP retransmits to a dead collector for about 15 minutes. By then the events that it never
// acknowledged would have left the window, and the next connection could not send them again.
constexpr int kAcknowledgmentTimeoutMs = (CollectorSender::kWindowMs / 2).get_value();

bool wait_until_writable(const FileDescriptor& connection) {
  pollfd descriptor{.fd = connection.get(), .events = POLLOUT};
  return wait_for_events({&descriptor, 1}, kSocketTimeoutNs);
}

// The first send reports a refused connection.
FileDescriptor connect_to_collector(const std::string& collector, config::ExportTransport transport) {
  const auto [host, port] = parse_host_port(collector).value();
  const std::optional<Endpoint> endpoint = resolve_endpoint({host, port});
  if (!endpoint) throw std::runtime_error("cannot resolve " + host);
  const bool is_tcp = transport == config::ExportTransport::kTcp;
  FileDescriptor connection = create_socket(is_tcp ? SOCK_STREAM : SOCK_DGRAM);
  if (is_tcp) set_socket_option(connection, IPPROTO_TCP, TCP_USER_TIMEOUT, kAcknowledgmentTimeoutMs);
  const sockaddr_in address = to_socket_address(*endpoint);
  const int result = connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  if (errno != EINPROGRESS) check_system_call(result, "connect");
  if (!wait_until_writable(connection)) throw std::runtime_error("connect timed out");
  return connection;
}

// A collector that is slow is waited for, until the node stops or kAcknowledgmentTimeoutMs passes.
void send_message(const FileDescriptor& connection, Bytes message, const std::stop_token& stop_token) {
  while (!message.empty()) {
    const ssize_t length = send(connection.get(), message.data(), message.size(), MSG_NOSIGNAL);
    if (length < 0 && is_transient_error() &&
        (wait_until_writable(connection) || !stop_token.stop_requested()))
      continue;
    message = message.subspan(check_system_call(length, "send"));
  }
}

// A collector sends nothing, so a readable socket means that it has closed or refused the connection.
void check_connection(const FileDescriptor& connection) {
  char byte = 0;
  const ssize_t length = recv(connection.get(), &byte, 1, MSG_DONTWAIT);
  if (length == 0) throw std::runtime_error("the collector closed the connection");
  if (length < 0 && !is_transient_error()) check_system_call(length, "recv");
}

}  // namespace

CollectorSender::CollectorSender(std::string collector, ExportFormat format, ExportStatistics& statistics)
    : collector_(std::move(collector)),
      format_(std::move(format)),
      statistics_(statistics),
      thread_([this](const std::stop_token& stop_token) { run_sender(stop_token); }) {}

void CollectorSender::append(GroupTimeMs time_ms, std::span<const nat::NatEvent> events,
                             const QuotaLimits& limits) {
  const std::scoped_lock lock(mutex_);
  for (const nat::NatEvent& event : events) {
    if (!nat::is_reservation_event(event.kind))
      window_.push_back({time_ms, {event, limits.get_limit(event.kind)}});
  }
  for (; !window_.empty(); window_.pop_front(), ++first_number_) {
    const bool is_due = first_number_ >= next_number_ && first_number_ < end_number_;
    if (window_.size() <= kMaxWindowEventCount && (is_due || window_.front().time_ms + kWindowMs > time_ms))
      break;
    if (is_due) ++statistics_.dropped_event_count;
  }
}

void CollectorSender::set_primary(bool is_primary) {
  const std::scoped_lock lock(mutex_);
  end_number_ = is_primary ? UINT64_MAX : std::min(end_number_, first_number_ + window_.size());
}

bool CollectorSender::has_due_events() {
  const std::scoped_lock lock(mutex_);
  return std::max(next_number_, first_number_) < std::min(end_number_, first_number_ + window_.size());
}

std::vector<ExportedEvent> CollectorSender::take_events() {
  const std::scoped_lock lock(mutex_);
  std::vector<ExportedEvent> events;
  const std::uint64_t end = std::min(end_number_, first_number_ + window_.size());
  next_number_ = std::max(next_number_, first_number_);
  for (; next_number_ < end && events.size() < EventEncoder::kMaxEventCount; ++next_number_) {
    events.push_back(window_[next_number_ - first_number_].event);
  }
  return events;
}

void CollectorSender::run_sender(const std::stop_token& stop_token) {
  configure_thread("export", {});
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kPollInterval);
    try {
      if (has_due_events()) run_session(stop_token);
    } catch (const std::runtime_error& error) {
      log_warning("{} export to {} failed: {}", format_.name, collector_, error.what());
      ++statistics_.error_count;
      {
        const std::scoped_lock lock(mutex_);
        next_number_ = 0;
      }
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
}

// At a stop it goes on for one socket timeout, to send what is due.
void CollectorSender::run_session(const std::stop_token& stop_token) {
  const FileDescriptor connection = connect_to_collector(collector_, format_.transport);
  const std::unique_ptr<EventEncoder> encoder = format_.create_encoder();
  MonotonicNs deadline_ns{INT64_MAX};
  for (MonotonicNs now_ns = get_monotonic_ns(); now_ns < deadline_ns; now_ns = get_monotonic_ns()) {
    const bool is_stopping = stop_token.stop_requested();
    if (is_stopping) deadline_ns = std::min(deadline_ns, now_ns + kSocketTimeoutNs);
    const std::vector<ExportedEvent> events = take_events();
    if (events.empty()) {
      if (is_stopping) return;
      std::this_thread::sleep_for(kPollInterval);
      check_connection(connection);
      continue;
    }
    encoder->encode_events(events, [&](Bytes message) { send_message(connection, message, stop_token); });
    statistics_.sent_event_count += events.size();
    if (format_.transport == config::ExportTransport::kUdp) std::this_thread::sleep_for(kDatagramInterval);
  }
}

}  // namespace ftnat::audit

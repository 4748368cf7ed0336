#include "audit/ipfix_exporter.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include "audit/ipfix_encoder.h"
#include "base/clock.h"
#include "base/errors.h"
#include "base/logging.h"
#include "base/socket.h"

namespace ftnat::audit {
namespace {

constexpr std::chrono::milliseconds kPollInterval(50);
constexpr std::chrono::milliseconds kRetryInterval(500);
// UDP has no flow control. This pause after each message limits it to 160,000 events a second.
constexpr std::chrono::microseconds kDatagramInterval(200);
constexpr MonotonicNs kUdpTemplateIntervalNs = 10 * kSecondNs;
constexpr MonotonicNs kSocketTimeoutNs = 2 * kSecondNs;
// By default TCP retransmits to a dead collector for about 15 minutes. By then the events that it never
// acknowledged would have left the window, and the next connection could not send them again.
constexpr int kAcknowledgmentTimeoutMs = (IpfixExporter::kWindowMs / 2).get_value();

bool wait_until_writable(const FileDescriptor& connection) {
  pollfd descriptor{.fd = connection.get(), .events = POLLOUT};
  return wait_for_events({&descriptor, 1}, kSocketTimeoutNs);
}

// The first send reports a refused connection.
FileDescriptor connect_to_collector(const config::TelemetryConfig& config) {
  const auto [host, port] = parse_host_port(config.ipfix_collector).value();
  const std::optional<Endpoint> endpoint = resolve_endpoint({host, port});
  if (!endpoint) throw std::runtime_error("cannot resolve " + host);
  const bool is_tcp = config.ipfix_transport == config::IpfixTransport::kTcp;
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

IpfixExporter::IpfixExporter(config::TelemetryConfig config)
    : config_(std::move(config)),
      thread_([this](const std::stop_token& stop_token) { run_sender(stop_token); }) {}

void IpfixExporter::append(GroupTimeMs time_ms, std::span<const nat::NatEvent> events,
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
    if (is_due) statistics_.dropped_event_count.add();
  }
}

void IpfixExporter::set_primary(bool is_primary) {
  const std::scoped_lock lock(mutex_);
  end_number_ = is_primary ? UINT64_MAX : std::min(end_number_, first_number_ + window_.size());
}

bool IpfixExporter::has_due_events() {
  const std::scoped_lock lock(mutex_);
  return std::max(next_number_, first_number_) < std::min(end_number_, first_number_ + window_.size());
}

std::vector<ExportedEvent> IpfixExporter::take_events() {
  const std::scoped_lock lock(mutex_);
  std::vector<ExportedEvent> events;
  const std::uint64_t end = std::min(end_number_, first_number_ + window_.size());
  next_number_ = std::max(next_number_, first_number_);
  for (; next_number_ < end && events.size() < IpfixEncoder::kMaxEventCount; ++next_number_) {
    events.push_back(window_[next_number_ - first_number_].event);
  }
  return events;
}

void IpfixExporter::run_sender(const std::stop_token& stop_token) {
  configure_thread("ipfix", {});
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kPollInterval);
    try {
      if (has_due_events()) run_session(stop_token);
    } catch (const std::runtime_error& error) {
      log_warning("IPFIX export to {} failed: {}", config_.ipfix_collector, error.what());
      statistics_.error_count.add();
      {
        const std::scoped_lock lock(mutex_);
        next_number_ = 0;
      }
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
}

// At a stop it goes on for one socket timeout, to send what is due.
void IpfixExporter::run_session(const std::stop_token& stop_token) {
  const FileDescriptor connection = connect_to_collector(config_);
  IpfixEncoder encoder(config_.ipfix_observation_domain);
  const bool is_udp = config_.ipfix_transport == config::IpfixTransport::kUdp;
  MonotonicNs template_time_ns = 0;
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
    if (now_ns >= template_time_ns) {
      send_message(connection, encoder.encode_templates(), stop_token);
      template_time_ns = is_udp ? now_ns + kUdpTemplateIntervalNs : MonotonicNs{INT64_MAX};
    }
    send_message(connection, encoder.encode_events(events), stop_token);
    statistics_.sent_event_count.add(events.size());
    if (is_udp) std::this_thread::sleep_for(kDatagramInterval);
  }
}

std::unique_ptr<IpfixExporter> create_ipfix_exporter(const config::TelemetryConfig& config) {
  return config.ipfix_collector.empty() ? nullptr : std::make_unique<IpfixExporter>(config);
}

}  // namespace ftnat::audit

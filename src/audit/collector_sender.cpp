#include "audit/collector_sender.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/errors.h"
#include "base/logging.h"
#include "base/socket.h"

namespace ftnat::audit {
namespace {

constexpr std::chrono::milliseconds kPollInterval(50);
constexpr std::chrono::milliseconds kAcknowledgmentPollInterval(5);
constexpr std::chrono::milliseconds kRetryInterval(500);
// UDP has no flow control. This pause after kMaxEventCount events limits it to 160,000 events a second.
constexpr std::chrono::microseconds kDatagramInterval(200);
constexpr MonotonicNs kSocketTimeoutNs = 2 * kSecondNs;
// By default TCP retransmits to a dead collector for about 15 minutes, and never notices one while it is
// idle.
constexpr int kAcknowledgmentTimeoutMs = convert_to_whole_ms(ExportQueue::kRepetitionNs / 2);
// Some servers answer the end of a stream with a RST, within this time. A restarted host does so only once.
constexpr MonotonicNs kMaxAbortiveCloseNs = 500 * kMillisecondNs;
// A connection that fails sooner counts as refused.
constexpr MonotonicNs kMinConnectionAgeNs = 500 * kMillisecondNs;
constexpr MonotonicNs kAgeLimitDurationNs = 600 * kSecondNs;
constexpr MonotonicNs kMaxPromptCloseNs = 5 * kSecondNs;
// A close that the collector has not answered counts as an error at this interval.
constexpr MonotonicNs kCloseWarningIntervalNs = 30 * kSecondNs;
// A collector that the new events keep 85% busy then has the time to read the repeated ones too.
constexpr int kAgeExtensionFactor = 8;
constexpr MonotonicNs kMaxExtendedAgeNs = 3600 * kSecondNs;
constexpr int kKeepaliveIntervalS = 10;
// More than a socket's receive buffer takes, so that a collector that does not read completes no full round.
constexpr std::size_t kMaxRoundEventCount = std::size_t{1} << 16;
// A deposed primary's last batches are delivered after its demotion, and at a stop it has no successor.
constexpr MonotonicNs kExportAfterDemotionNs = kSecondNs;

bool wait_until_writable(const FileDescriptor& connection, MonotonicNs timeout_ns) {
  pollfd descriptor{.fd = connection.get(), .events = POLLOUT};
  return wait_for_events({&descriptor, 1}, timeout_ns);
}

// The first send reports a refused connection.
FileDescriptor connect_to_collector(const std::string& collector, config::ExportTransport transport) {
  const auto [host, port] = parse_host_port(collector).value();
  const std::optional<Endpoint> endpoint = resolve_endpoint({host, port});
  if (!endpoint) throw std::runtime_error("cannot resolve " + host);
  const bool is_tcp = transport == config::ExportTransport::kTcp;
  FileDescriptor connection = create_socket(is_tcp ? SOCK_STREAM : SOCK_DGRAM);
  if (is_tcp) {
    set_socket_option(connection, IPPROTO_TCP, TCP_USER_TIMEOUT, kAcknowledgmentTimeoutMs);
    set_socket_option(connection, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_socket_option(connection, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalS);
    set_socket_option(connection, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalS);
  }
  const sockaddr_in address = to_socket_address(*endpoint);
  const int result = connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  if (errno != EINPROGRESS) check_system_call(result, "connect");
  if (!wait_until_writable(connection, kSocketTimeoutNs)) throw std::runtime_error("connect timed out");
  return connection;
}

}  // namespace

CollectorSender::CollectorSender(std::string collector, ExportFormat format, ExportQueue& queue,
                                 ExportStatistics& statistics, const Clock& clock)
    : collector_(std::move(collector)),
      format_(std::move(format)),
      queue_(queue),
      statistics_(statistics),
      clock_(clock) {}

void CollectorSender::start_thread() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_sender(stop_token); });
}

void CollectorSender::set_primary(bool is_primary) {
  if (is_primary) {
    export_end_ns_.set(MonotonicNs{INT64_MAX});
  } else if (export_end_ns_.get() == INT64_MAX) {
    export_end_ns_.set(clock_.get_monotonic_ns() + kExportAfterDemotionNs);
  }
}

void CollectorSender::run_sender(const std::stop_token& stop_token) {
  configure_thread("export", {});
  while (true) {
    const bool is_stopping = stop_token.stop_requested();
    const StepResult result = run_step(stop_token);
    if (result == StepResult::kSent) continue;
    if (result == StepResult::kIdle ? is_stopping : stop_token.stop_requested()) return;
    std::this_thread::sleep_for(result == StepResult::kFailed ? kRetryInterval
                                : is_replacing_               ? kAcknowledgmentPollInterval
                                                              : kPollInterval);
  }
}

CollectorSender::StepResult CollectorSender::run_step(const std::stop_token& stop_token) try {
  return run_round(stop_token) ? StepResult::kSent : StepResult::kIdle;
} catch (const std::runtime_error& error) {
  log_warning("{} export to {} failed: {}", format_.name, collector_, error.what());
  handle_failure();
  return StepResult::kFailed;
}

void CollectorSender::handle_failure() {
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  if (const MonotonicNs age_ns = now_ns - connection_start_ns_;
      format_.transport == config::ExportTransport::kTcp && connection_.is_open() &&
      age_ns >= kMinConnectionAgeNs) {
    max_connection_age_ns_ = std::max(std::exchange(failed_connection_age_ns_, age_ns), age_ns) / 2;
    age_limit_end_ns_ = now_ns + kAgeLimitDurationNs;
  }
  close_connections();
  queue_.reset_connection();
  ++statistics_.error_count;
}

void CollectorSender::close_connections() {
  connection_ = {};
  connection_batches_ = {};
  closing_.reset();
  is_replacing_ = false;
}

bool CollectorSender::run_round(const std::stop_token& stop_token) {
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  const bool is_exporting = now_ns < export_end_ns_.get();
  if (!is_exporting && queue_.are_sent_batches_settled()) close_connections();
  poll_closing_connection();
  if (connection_.is_open()) check_connection();
  if (is_replacement_due(now_ns, is_exporting)) shut_down_connection();
  if (is_replacing_) {
    // A short wait keeps the events of the two connections in order.
    if (closing_ && now_ns - closing_->start_ns < kMaxAbortiveCloseNs && !stop_token.stop_requested())
      return false;
    // Even if nothing is due, so that a later crash of the collector shows.
    is_replacing_ = false;
    open_connection();
  }
  if (!is_exporting) return false;
  const ExportBatches round = queue_.copy_due_batches(kMaxRoundEventCount);
  if (!round.events.empty()) send_events(round.events, stop_token);
  if (const MonotonicNs end_ns = clock_.get_monotonic_ns(); end_ns - now_ns > kMaxPromptCloseNs)
    backlog_end_ns_ = end_ns;
  queue_.mark_sent(round.batches,
                   /*is_read=*/round.events.empty() || format_.transport != config::ExportTransport::kTcp);
  connection_batches_ |= round.batches;
  statistics_.sent_event_count += round.events.size();
  return !round.events.empty();
}

void CollectorSender::open_connection() {
  connection_ = connect_to_collector(collector_, format_.transport);
  connection_start_ns_ = clock_.get_monotonic_ns();
  encoder_ = format_.create_encoder();
}

// A collector sends nothing, so a readable socket means that it has closed or refused the connection.
void CollectorSender::check_connection() {
  char byte = 0;
  const ssize_t length = recv(connection_.get(), &byte, 1, MSG_DONTWAIT);
  if (length < 0 && !is_transient_error()) check_system_call(length, "recv");
  if (length == 0) throw std::runtime_error("the collector closed the connection");
}

bool CollectorSender::is_replacement_due(MonotonicNs now_ns, bool is_exporting) {
  const MonotonicNs age_ns = now_ns - connection_start_ns_;
  const bool has_unread_batches = queue_.settle_batches(now_ns);
  if (!connection_.is_open() || closing_) return false;
  if (!is_exporting && format_.transport == config::ExportTransport::kTcp && !connection_batches_.is_empty())
    return true;
  return (has_unread_batches && std::min(age_ns, now_ns - backlog_end_ns_) >= min_connection_age_ns_) ||
         (now_ns < age_limit_end_ns_ && age_ns >= max_connection_age_ns_);
}

void CollectorSender::shut_down_connection() {
  const MonotonicNs start_ns = clock_.get_monotonic_ns();
  check_system_call(shutdown(connection_.get(), SHUT_WR), "shutdown");
  closing_ = {std::exchange(connection_, {}), std::exchange(connection_batches_, {}), connection_start_ns_,
              start_ns, start_ns + kCloseWarningIntervalNs};
  is_replacing_ = true;
}

void CollectorSender::poll_closing_connection() {
  if (!closing_) return;
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  char byte = 0;
  const ssize_t length = recv(closing_->socket.get(), &byte, 1, MSG_DONTWAIT);
  const bool is_abortive =
      length < 0 && errno == ECONNRESET && now_ns - closing_->start_ns < kMaxAbortiveCloseNs;
  if (length == 0 && now_ns - closing_->start_ns > kMaxPromptCloseNs) {
    min_connection_age_ns_ = std::min(kAgeExtensionFactor * (now_ns - closing_->open_ns), kMaxExtendedAgeNs);
    // This failure is no sign of an age limit.
    age_limit_end_ns_ = 0;
    connection_ = {};
    throw std::runtime_error("the collector closed a connection late, and may not have read it");
  }
  if (length == 0 || (is_abortive && std::exchange(was_last_close_abortive_, true))) {
    was_last_close_abortive_ = is_abortive;
    min_connection_age_ns_ = 0;
    queue_.mark_read(closing_->batches);
    return closing_.reset();
  }
  if (length < 0 && !is_transient_error()) check_system_call(length, "recv");
  if (now_ns < closing_->next_warning_ns) return;
  closing_->next_warning_ns = now_ns + kCloseWarningIntervalNs;
  log_warning("the {} collector {} has not read a connection to its end, or has not closed it", format_.name,
              collector_);
  ++statistics_.error_count;
}

void CollectorSender::send_events(std::span<const QueuedEvent> events, const std::stop_token& stop_token) {
  if (!connection_.is_open()) open_connection();
  const bool is_tcp = format_.transport == config::ExportTransport::kTcp;
  for (std::vector<ExportedEvent> message_events; !events.empty();
       events = events.subspan(message_events.size())) {
    message_events.clear();
    for (const QueuedEvent& queued : events.first(std::min(events.size(), EventEncoder::kMaxEventCount)))
      message_events.push_back(queued.event);
    encoder_->encode_events(message_events, [&](Bytes message) { send_message(message, stop_token); });
    if (!is_tcp) std::this_thread::sleep_for(kDatagramInterval);
  }
  check_connection();
  if (is_tcp) wait_for_acknowledgment(stop_token);
}

// A collector that is slow is waited for, until the node stops or kAcknowledgmentTimeoutMs passes.
void CollectorSender::send_message(Bytes message, const std::stop_token& stop_token) {
  while (!message.empty()) {
    check_stop_deadline(stop_token);
    const ssize_t length = send(connection_.get(), message.data(), message.size(), MSG_NOSIGNAL);
    if (length < 0 && is_transient_error()) {
      wait_until_writable(connection_, convert_ms_to_ns(kPollInterval.count()));
    } else {
      message = message.subspan(check_system_call(length, "send"));
    }
  }
}

void CollectorSender::wait_for_acknowledgment(const std::stop_token& stop_token) {
  for (;; std::this_thread::sleep_for(kAcknowledgmentPollInterval)) {
    int unacknowledged_bytes = 0;
    check_system_call(ioctl(connection_.get(), SIOCOUTQ, &unacknowledged_bytes), "ioctl SIOCOUTQ");
    if (unacknowledged_bytes == 0) return;
    check_connection();
    check_stop_deadline(stop_token);
  }
}

void CollectorSender::check_stop_deadline(const std::stop_token& stop_token) {
  if (!stop_token.stop_requested()) return;
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  stop_deadline_ns_ = std::min(stop_deadline_ns_, now_ns + kSocketTimeoutNs);
  if (now_ns >= stop_deadline_ns_) throw std::runtime_error("the node is stopping, and events are still due");
}

}  // namespace ftnat::audit

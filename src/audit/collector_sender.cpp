#include "audit/collector_sender.h"

#include <sys/socket.h>

#include <condition_variable>
#include <mutex>

#include "base/errors.h"
#include "base/logging.h"
#include "base/socket.h"

namespace ftnat::audit {
namespace {

constexpr std::chrono::milliseconds kPollInterval(50);
constexpr std::chrono::milliseconds kClosePollInterval(5);
constexpr std::chrono::milliseconds kRetryInterval(500);
// Half of the 2 s in which a node stops. It includes the connection's setup.
constexpr MonotonicNs kStopTimeoutNs = kSecondNs;
constexpr MonotonicNs kResolutionStopTimeoutNs = 500 * kMillisecondNs;  // With the TCP handshake.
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
// More than a socket's receive buffer takes, so that a collector that does not read completes no full round.
constexpr std::size_t kMaxRoundEventCount = std::size_t{1} << 16;
// A deposed primary's last batches are delivered after its demotion, and at a stop it has no successor.
constexpr MonotonicNs kExportAfterDemotionNs = kSecondNs;

}  // namespace

CollectorSender::CollectorSender(Collector collector, ExportSource& source, ExportCursor& cursor,
                                 ExportStatistics& statistics, const Clock& clock)
    : collector_(std::move(collector)),
      source_(source),
      cursor_(cursor),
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
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never_notified;
  while (true) {
    const bool is_stopping = stop_token.stop_requested();
    const StepResult result = run_step(stop_token);
    if (result == StepResult::kSent) continue;
    if (result == StepResult::kIdle ? is_stopping : stop_token.stop_requested()) return;
    const std::chrono::milliseconds interval = result == StepResult::kFailed ? kRetryInterval
                                               : is_replacing_               ? kClosePollInterval
                                                                             : kPollInterval;
    never_notified.wait_for(lock, stop_token, interval, [] { return false; });
  }
}

CollectorSender::StepResult CollectorSender::run_step(const std::stop_token& stop_token) try {
  return run_round(stop_token) ? StepResult::kSent : StepResult::kIdle;
} catch (const std::runtime_error& error) {
  log_warning("{} export to {} failed: {}", collector_.format_name, collector_.address, error.what());
  handle_failure();
  return StepResult::kFailed;
}

void CollectorSender::handle_failure() {
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  if (const MonotonicNs age_ns = now_ns - connection_start_ns_;
      collector_.uses_tcp() && connection_ && age_ns >= kMinConnectionAgeNs) {
    max_connection_age_ns_ = std::max(std::exchange(failed_connection_age_ns_, age_ns), age_ns) / 2;
    age_limit_end_ns_ = now_ns + kAgeLimitDurationNs;
  }
  close_connections();
  cursor_.reset_connection();
  ++statistics_.error_count;
}

void CollectorSender::close_connections() {
  connection_.reset();
  connection_batches_ = {};
  closing_.reset();
  is_replacing_ = false;
}

bool CollectorSender::run_round(const std::stop_token& stop_token) {
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  const bool is_exporting = now_ns < export_end_ns_.get();
  if (!is_exporting && cursor_.are_sent_batches_settled()) close_connections();
  poll_closing_connection();
  if (connection_) connection_->check_open();
  if (is_replacement_due(now_ns, is_exporting)) shut_down_connection();
  if (is_replacing_) {
    // A short wait keeps the events of the two connections in order.
    if (closing_ && now_ns - closing_->start_ns < kMaxAbortiveCloseNs && !stop_token.stop_requested())
      return false;
    // Even if nothing is due, so that a later crash of the collector shows.
    is_replacing_ = false;
    open_connection(stop_token);
  }
  if (!is_exporting) backlog_ = {};
  ExportBatches round =
      is_exporting ? source_.read_due_batches(cursor_, backlog_, kMaxRoundEventCount) : ExportBatches();
  if (connection_feed_ != nullptr)
    connection_feed_->add_due_batches(is_exporting, kMaxRoundEventCount, round);
  const std::size_t event_count = round.events.size() + round.connections.size();
  if (!is_exporting && event_count == 0) {
    cursor_.mark_sent(round.batches);
    return false;
  }
  if (event_count != 0) {
    const auto check_deadline = [&] { check_stop_deadline(stop_token); };
    if (!connection_) open_connection(stop_token);
    if (!round.events.empty()) connection_->send_events(round.events, check_deadline);
    if (!round.connections.empty())
      connection_->send_connections(round.connections, round.connection_clock_error, check_deadline);
  }
  if (const MonotonicNs end_ns = clock_.get_monotonic_ns(); end_ns - now_ns > kMaxPromptCloseNs)
    backlog_end_ns_ = end_ns;
  cursor_.mark_sent(round.batches,
                    /*is_read=*/event_count == 0 || !collector_.uses_tcp());
  connection_batches_ |= round.batches;
  statistics_.sent_event_count += event_count;
  return event_count != 0;
}

void CollectorSender::open_connection(const std::stop_token& stop_token) {
  connection_.emplace(collector_, [&, start_ns = get_monotonic_ns()] {
    check_stop_deadline(stop_token);
    return stop_token.stop_requested() && get_monotonic_ns() - start_ns >= kResolutionStopTimeoutNs;
  });
  connection_start_ns_ = clock_.get_monotonic_ns();
}

bool CollectorSender::is_replacement_due(MonotonicNs now_ns, bool is_exporting) {
  const MonotonicNs age_ns = now_ns - connection_start_ns_;
  const bool has_unread_batches = cursor_.settle_batches(now_ns);
  if (!connection_ || closing_) return false;
  if (!is_exporting && collector_.uses_tcp() && !connection_batches_.is_empty()) return true;
  return (has_unread_batches && std::min(age_ns, now_ns - backlog_end_ns_) >= min_connection_age_ns_) ||
         (now_ns < age_limit_end_ns_ && age_ns >= max_connection_age_ns_);
}

void CollectorSender::shut_down_connection() {
  const MonotonicNs start_ns = clock_.get_monotonic_ns();
  closing_ = {std::move(*connection_).shut_down(), std::exchange(connection_batches_, {}),
              connection_start_ns_, start_ns, start_ns + kCloseWarningIntervalNs};
  connection_.reset();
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
    connection_.reset();
    throw std::runtime_error("the collector closed a connection late, and may not have read it");
  }
  if (length == 0 || (is_abortive && std::exchange(was_last_close_abortive_, true))) {
    was_last_close_abortive_ = is_abortive;
    min_connection_age_ns_ = 0;
    cursor_.mark_read(closing_->batches);
    return closing_.reset();
  }
  if (length < 0 && !is_transient_error()) check_system_call(length, "recv");
  if (now_ns < closing_->next_warning_ns) return;
  closing_->next_warning_ns = now_ns + kCloseWarningIntervalNs;
  log_warning("the {} collector {} has not read a connection to its end, or has not closed it",
              collector_.format_name, collector_.address);
  ++statistics_.error_count;
}

void CollectorSender::check_stop_deadline(const std::stop_token& stop_token) {
  if (!stop_token.stop_requested()) return;
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  stop_deadline_ns_ = std::min(stop_deadline_ns_, now_ns + kStopTimeoutNs);
  if (now_ns >= stop_deadline_ns_) throw std::runtime_error("the node is stopping, and events are still due");
}

}  // namespace ftnat::audit

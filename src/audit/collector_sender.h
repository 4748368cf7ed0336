// Sends the batches that are due at an ExportCursor to its collector while the node is the primary.
//
// It works in rounds: it writes the due batches, and marks them as sent only once the collector's TCP has
// acknowledged every byte. A collector that hangs acknowledges too, so the sender replaces its
// connection before they are settled.
//
// Only a prompt close shows that the collector has read a connection: a hung one may close it later, unread.
// After a late close the next connection lasts much longer, counted from the end of its backlog, so that a
// slow collector catches up.
//
// A collector that limits a connection's age or idle time looks like one that keeps crashing. After two short
// connections the sender therefore replaces each in half that time, which only the first kind survives.
//
// A collector may read one connection at a time. So a former primary ends the connection that carried its
// events at once, and closes the replacement when they are settled.
#pragma once

#include <atomic>

#include "audit/collector_connection.h"
#include "audit/connection_feed.h"
#include "audit/export_source.h"
#include "base/threads.h"

namespace ftnat::audit {

// Several collectors add to these.
struct ExportStatistics {
  std::atomic<std::uint64_t> sent_event_count;
  std::atomic<std::uint64_t> dropped_event_count;  // They were due, and neither memory nor a file has them.
  std::atomic<std::uint64_t> error_count;
};

class CollectorSender {
 public:
  CollectorSender(Collector collector, ExportSource& source, ExportCursor& cursor,
                  ExportStatistics& statistics, const Clock& clock = kSystemClock);

  enum class StepResult { kSent, kIdle, kFailed };

  // Precedes the first step. `feed` outlives the sender.
  void set_connection_feed(ConnectionFeed& feed) { connection_feed_ = &feed; }
  // The thread calls run_step() until the stop.
  void start_thread();
  StepResult run_step(const std::stop_token& stop_token = {});
  // Whether the collector has yet to answer a shutdown. For the caller of run_step().
  [[nodiscard]] bool is_closing() const { return closing_.has_value(); }

  void set_primary(bool is_primary);
  // The thread goes on for about 1 s at most, to send what is due.
  void request_stop() { thread_.request_stop(); }
  void wait_until_stopped() { thread_.join(); }

 private:
  // This end has shut it down.
  struct ClosingConnection {
    FileDescriptor socket;
    BatchSet batches;
    MonotonicNs open_ns = 0;
    MonotonicNs start_ns = 0;
    MonotonicNs next_warning_ns = 0;
  };

  void run_sender(const std::stop_token& stop_token);
  // Returns whether it sent any event.
  bool run_round(const std::stop_token& stop_token);
  void handle_failure();
  void close_connections();
  void open_connection(const std::stop_token& stop_token);
  [[nodiscard]] bool is_replacement_due(MonotonicNs now_ns, bool is_exporting);
  void shut_down_connection();
  void poll_closing_connection();
  void check_stop_deadline(const std::stop_token& stop_token);

  const Collector collector_;
  ExportSource& source_;
  ExportCursor& cursor_;
  ExportStatistics& statistics_;
  const Clock& clock_;
  Relaxed<MonotonicNs> export_end_ns_;  // INT64_MAX on the primary.

  // Owned by the thread.
  ConnectionFeed* connection_feed_ = nullptr;
  EventBuffer backlog_;
  std::optional<CollectorConnection> connection_;
  BatchSet connection_batches_;  // Those that connection_ has carried.
  MonotonicNs connection_start_ns_ = 0;
  MonotonicNs failed_connection_age_ns_{INT64_MAX};  // Of the last one that the collector had accepted.
  MonotonicNs max_connection_age_ns_{INT64_MAX};
  MonotonicNs age_limit_end_ns_ = 0;
  MonotonicNs min_connection_age_ns_ = 0;  // From a late close until a prompt one.
  MonotonicNs backlog_end_ns_ = 0;         // Of the last round that had to wait long for the collector.
  std::optional<ClosingConnection> closing_;
  bool is_replacing_ = false;  // From a shutdown until the next connection opens.
  bool was_last_close_abortive_ = false;
  MonotonicNs stop_deadline_ns_{INT64_MAX};

  std::jthread thread_;
};

}  // namespace ftnat::audit

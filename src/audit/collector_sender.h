// Sends the committed events to one collector, at least once across a takeover.
//
// Every node keeps a window of recent events. The primary sends them; a node that becomes primary, or whose
// connection fails, sends its whole window again, since it cannot know what has arrived.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "audit/event_encoder.h"
#include "base/threads.h"
#include "config/config.h"

namespace ftnat::audit {

// Several senders add to these.
struct ExportStatistics {
  std::atomic<std::uint64_t> sent_event_count;
  std::atomic<std::uint64_t> dropped_event_count;  // Left the primary's full window before they were sent.
  std::atomic<std::uint64_t> error_count;
};

struct ExportFormat {
  std::string name;  // For log messages.
  config::ExportTransport transport;
  std::function<std::unique_ptr<EventEncoder>()> create_encoder;  // Called for each connection.
};

class CollectorSender {
 public:
  static constexpr std::size_t kMaxWindowEventCount = std::size_t{1} << 22;
  static constexpr GroupTimeMs kWindowMs = 60'000;

  // Starts a thread. `collector` is "host:port".
  CollectorSender(std::string collector, ExportFormat format, ExportStatistics& statistics);

  void set_primary(bool is_primary);
  void append(GroupTimeMs time_ms, std::span<const nat::NatEvent> events, const QuotaLimits& limits);
  void request_stop() { thread_.request_stop(); }

 private:
  struct Entry {
    GroupTimeMs time_ms;
    ExportedEvent event;
  };

  void run_sender(const std::stop_token& stop_token);
  void run_session(const std::stop_token& stop_token);
  bool has_due_events();
  std::vector<ExportedEvent> take_events();

  const std::string collector_;
  const ExportFormat format_;
  ExportStatistics& statistics_;

  std::mutex mutex_;
  std::deque<Entry> window_;
  // Events are numbered from 0. Those from next_number_ to before end_number_ are due.
  std::uint64_t first_number_ = 0;  // Of window_.front().
  std::uint64_t next_number_ = 0;
  std::uint64_t end_number_ = 0;  // UINT64_MAX on the primary. A deposed primary finishes what it had.

  std::jthread thread_;
};

}  // namespace ftnat::audit
